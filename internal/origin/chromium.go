package origin

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"github.com/pocket-arena/sparecast/internal/object"
	"github.com/pocket-arena/sparecast/internal/playlist"
	"github.com/pocket-arena/sparecast/internal/shard"
)

// Chromium's native HLS player queues a live playlist's last three segments, and downloads all of
// them to fill its buffer. If playback starts with that queue empty, it reloads the playlist and
// fails unless there is a new entry. So the first media playlist that it gets lacks the newest
// entries, and all later ones are complete. See journal/players.md.

const (
	// chromiumAcceptEncoding is sent by that player's playlist loader; a script cannot set the header.
	// A cache that replaces it gets the ordinary playlists.
	chromiumAcceptEncoding = "gzip, identity;q=1, *;q=0"
	queuedEntryCount       = 3
	// withheldEntryCount is how many segments the player discards if it starts with an empty queue.
	// It then plays three segments from the end, as other players do.
	withheldEntryCount = 2
	// completeQuery is a blocking reload that any playlist with an entry satisfies.
	completeQuery = "?_HLS_msn=0"
)

var (
	// revalidationRule makes the browser's cache send If-None-Match with every later request.
	revalidationRule = []string{"private, no-cache"}
	entryEnd         = []byte(".ts\n")

	firstSequencePattern = regexp.MustCompile(`#EXT-X-MEDIA-SEQUENCE:(\d+)\n`)
	lowestVariantPattern = regexp.MustCompile(`#EXT-X-STREAM-INF:BANDWIDTH=\d+(.*\n.*)\n$`)
)

func isForChromium(r *http.Request, view playlist.View) bool {
	return view == playlist.ViewFilled && r.Header.Get("Accept-Encoding") == chromiumAcceptEncoding
}

// addStartVariant lists the lowest variant twice. The player starts on the least BANDWIDTH, whose
// URI is in no browser's cache. After one segment it switches, at any link speed, to a complete
// playlist, which refills its queue. It never returns, which would drop queued segments.
func addStartVariant(text []byte) []byte {
	match := lowestVariantPattern.FindSubmatchIndex(text)
	formatLowest := func(bandwidth int, query string) []byte {
		return fmt.Appendf(nil, "#EXT-X-STREAM-INF:BANDWIDTH=%d%s%s\n", bandwidth, text[match[2]:match[3]], query)
	}
	higherVariants := bytes.ReplaceAll(text[:match[0]], []byte(".m3u8\n"), []byte(".m3u8"+completeQuery+"\n"))
	return slices.Concat(higherVariants, formatLowest(2, completeQuery), formatLowest(1, "?join="+rand.Text()))
}

// serveChromiumStart answers the player's first request for a media playlist. A later one is
// conditional, and is redirected: any playlist as the answer would delete the browser's cache entry,
// and the request after it would look like a first one.
func (o *Origin) serveChromiumStart(w http.ResponseWriter, r *http.Request, query shard.Query) error {
	if r.Header.Get("If-None-Match") != "" {
		w.Header()["Cache-Control"], w.Header()["Vary"] = revalidationRule, playlistVary
		w.Header().Set("Location", query.View.GetFileName()+completeQuery)
		w.WriteHeader(http.StatusTemporaryRedirect)
		return nil
	}
	text, err := o.readMedia(r, query, -1)
	// At the start of a broadcast, even the complete playlist would not outlast the queue.
	for err == nil && isLive(text) && bytes.Count(text, entryTag) <= queuedEntryCount {
		text, err = o.readMedia(r, query, findNextSequence(text))
	}
	if err != nil {
		return err
	}
	text = withholdEntries(text)
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, object.ComputeChecksum(text)))
	o.writePlaylist(w, text, revalidationRule)
	return nil
}

func isLive(text []byte) bool { return bytes.HasSuffix(text, entryEnd) }

func findNextSequence(text []byte) int64 {
	firstSequence, _ := strconv.ParseInt(string(firstSequencePattern.FindSubmatch(text)[1]), 10, 64)
	return firstSequence + int64(bytes.Count(text, entryTag))
}

// withholdEntries removes a live playlist's newest entries. Fewer remaining ones than the player
// queues never fill its buffer and are all discarded, so only one is left then.
func withholdEntries(text []byte) []byte {
	if !isLive(text) {
		return text
	}
	removalCount := withheldEntryCount
	if entryCount := bytes.Count(text, entryTag); entryCount-removalCount < queuedEntryCount {
		removalCount = entryCount - 1
	}
	for range removalCount {
		text = text[:bytes.LastIndex(text[:len(text)-1], entryEnd)+len(entryEnd)]
	}
	return text
}
