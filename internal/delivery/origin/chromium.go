package origin

import (
	"net/http"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/shard"
)

// Chromium's native HLS player queues a live playlist's last three entries, and downloads all of them
// to fill its buffer. Each of these is a fatal error for it (see journal/players.md):
//
//   - Playback starts with the queue empty, and a reload has no new entry. So it begins with timeline.ViewStart.
//   - It switches to a variant that lacks an entry which it has queued. So it continues with timeline.ViewAligned.

// chromiumAcceptEncoding is sent by that player's playlist loader; a script cannot set the header.
// A cache that replaces it gets the ordinary playlists.
const chromiumAcceptEncoding = "gzip, identity;q=1, *;q=0"

var (
	// privateRule excludes shared caches, in which one variant can be older than another.
	privateRule = []string{"private, max-age=1"}
	// revalidationRule makes the browser's cache send If-None-Match with every later request.
	revalidationRule = []string{"private, no-cache"}
)

func isForChromium(r *http.Request, view timeline.View) bool {
	return view == timeline.ViewFilled && r.Header.Get("Accept-Encoding") == chromiumAcceptEncoding
}

// serveChromiumMedia serves a filled playlist that the player was given directly. Every request but
// its first is conditional, and is redirected. A playlist as the answer would delete the browser's
// cache entry, and the next request would look like a first one.
func (o *Origin) serveChromiumMedia(w http.ResponseWriter, r *http.Request, query shard.Query) error {
	if r.Header.Get("If-None-Match") != "" {
		w.Header()["Cache-Control"], w.Header()["Vary"] = revalidationRule, playlistVary
		w.Header().Set("Location", hls.FormatFileName(query.Window, timeline.ViewAligned))
		w.WriteHeader(http.StatusTemporaryRedirect)
		return nil
	}
	query.View = timeline.ViewStart
	text, err := o.readPlaylist(r, query, -1)
	if err == nil {
		setPlaylistTag(w, text)
		o.writePlaylist(w, text, revalidationRule)
	}
	return err
}
