package origin

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

var (
	playlistType = []string{"application/vnd.apple.mpegurl"}
	// playlistVary keeps the playlists for Chromium's native player apart in a shared cache.
	playlistVary = []string{"Accept-Encoding"}
)

func (o *Origin) serveMultivariant(listsGaps func() bool) channelHandler {
	return func(w http.ResponseWriter, r *http.Request, target channel.Channel) error {
		view := timeline.ViewFilled
		if listsGaps != nil && listsGaps() {
			view = timeline.ViewGaps
		}
		query := shard.Query{Channel: target.ID, Rendition: timeline.MultivariantIndex, View: view, BanEndRevision: target.BanEndRevision}
		if isForChromium(r, view) {
			query.View = timeline.ViewAligned
		}
		return o.servePlaylist(w, r, query, -1)
	}
}

func (o *Origin) serveMedia(w http.ResponseWriter, r *http.Request, target channel.Channel) error {
	if strings.HasPrefix(r.PathValue("rendition"), hls.RecordingPrefix) {
		return o.serveArchive(w, r, target)
	} else if strings.HasSuffix(r.PathValue("playlist"), hls.PartSuffix) {
		return o.servePart(w, r, target)
	}
	query, err := o.parseQuery(r, target)
	if err != nil {
		return err
	}
	var minSequence int64
	if minSequence, query.MinPartCount, err = parseBlockingReload(r); err != nil {
		return err
	}
	if minSequence < 0 && isForChromium(r, query.View) {
		return o.serveChromiumMedia(w, r, query)
	}
	return o.servePlaylist(w, r, query, minSequence)
}

func (o *Origin) servePlaylist(w http.ResponseWriter, r *http.Request, query shard.Query, minSequence int64) error {
	text, err := o.readPlaylist(r, query, minSequence)
	switch {
	case err != nil:
		return err
	case minSequence >= 0 && r.Header.Get("If-None-Match") == "*":
		// The nginx edge only waits here, and then updates its cache once for each ETag.
		setPlaylistTag(w, text)
		w.WriteHeader(http.StatusNotModified)
	case query.View > timeline.ViewFilled:
		o.writePlaylist(w, text, privateRule)
	default:
		o.writePlaylist(w, text, shortLivedRule)
	}
	return nil
}

// readPlaylist returns a playlist once it is ready. Unless minSequence is -1, it also waits for that entry.
func (o *Origin) readPlaylist(r *http.Request, query shard.Query, minSequence int64) (text []byte, err error) {
	startTime := monotonic.Now()
	if err := o.waitWhileOffline(r.Context(), query.Channel); err != nil {
		return nil, cmp.Or(o.waitAfterDelay(r, startTime), err)
	}
	defer func() { o.offline.recordAnswer(query.Channel, err) }()
	if minSequence < 0 {
		if text, err := o.options.Playlists.ReadPlaylist(r.Context(), query); err != nil || len(text) > 0 {
			return text, cmp.Or(o.waitAfterDelay(r, startTime), err)
		}
		// The multivariant playlist is ready first. A single wait could exceed the limit of a blocking reload.
		first := shard.Query{Channel: query.Channel, Rendition: timeline.MultivariantIndex}
		if _, err := o.options.Playlists.WaitForPlaylist(r.Context(), first, 0); err != nil {
			return nil, cmp.Or(o.waitAfterReload(r), err)
		}
	}
	text, err = o.options.Playlists.WaitForPlaylist(r.Context(), query, max(0, minSequence))
	err = cmp.Or(o.waitAfterReload(r), err) // A failure wakes as many requests as a listing.
	// The channel may have been banned or deleted during the wait, which may also be why that failed.
	if _, lookupErr := o.findChannel(r); err == nil || errors.Is(lookupErr, channel.ErrGone) {
		err = lookupErr
	}
	return text, err
}

// parseRendition returns the Rendition and Name of a shard.Query.
func (o *Origin) parseRendition(r *http.Request) (index int, name string, err error) {
	name = r.PathValue("rendition")
	switch index = o.options.Ladder.FindIndex(name); {
	case name == media.SourceName:
		return timeline.SourceIndex, "", nil
	case index >= 0:
		return index, "", nil
	case media.IsRenditionName(name) && o.options.Format.GetVersion() >= 4:
		return 0, name, nil
	}
	return 0, "", fmt.Errorf("%w: rendition %.64q is not in the ladder", errNotFound, name)
}

func (o *Origin) parseQuery(r *http.Request, target channel.Channel) (shard.Query, error) {
	rendition, renditionName, err := o.parseRendition(r)
	query := shard.Query{Channel: target.ID, Rendition: rendition, Name: renditionName, BanEndRevision: target.BanEndRevision}
	if err != nil {
		return query, err
	}
	name := r.PathValue("playlist")
	var isValid bool
	switch query.Window, query.View, isValid = hls.ParseFileName(name); {
	case !isValid:
		return query, fmt.Errorf("%w: playlist %.64q, expected index.m3u8 or filled.m3u8", errNotFound, name)
	case query.Window != 0 && o.options.Format.GetVersion() < 4:
		return query, fmt.Errorf("playlist %q needs format version 4, which this server does not write yet", name)
	}
	return query, nil
}

// parseBlockingReload returns the _HLS_msn parameter, or -1, and the _HLS_part parameter plus 1, or 0.
func parseBlockingReload(r *http.Request) (minSequence int64, minPartCount int, err error) {
	if r.URL.RawQuery == "" {
		return -1, 0, nil
	}
	query := r.URL.Query()
	hasSequence, hasPart := query.Has("_HLS_msn"), query.Has("_HLS_part")
	if !hasSequence && hasPart {
		return 0, 0, fmt.Errorf("%w: _HLS_part requires _HLS_msn", errInvalidRequest)
	} else if !hasSequence {
		return -1, 0, nil
	}
	sequence, err := strconv.ParseUint(query.Get("_HLS_msn"), 10, 62)
	if err != nil {
		return 0, 0, fmt.Errorf("%w: _HLS_msn is %.32q, expected a sequence number", errInvalidRequest, query.Get("_HLS_msn"))
	} else if !hasPart {
		return int64(sequence), 0, nil
	}
	index, err := strconv.ParseUint(query.Get("_HLS_part"), 10, 30)
	if err != nil {
		return 0, 0, fmt.Errorf("%w: _HLS_part is %.32q, expected a part index", errInvalidRequest, query.Get("_HLS_part"))
	}
	return int64(sequence), int(index) + 1, nil
}

func setPlaylistTag(w http.ResponseWriter, text []byte) {
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, object.ComputeChecksum(text)))
}

func (o *Origin) writePlaylist(w http.ResponseWriter, text []byte, cacheRule []string) {
	header := w.Header()
	header["Content-Type"], header["Cache-Control"], header["Vary"] = playlistType, cacheRule, playlistVary
	header["Content-Length"] = []string{strconv.Itoa(len(text))}
	_, _ = w.Write(text) // A failure means that the client has disconnected.
	o.playlistCount.Inc()
}
