package origin

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"github.com/pocket-arena/sparecast/internal/cluster/shard"
	"github.com/pocket-arena/sparecast/internal/delivery/playlist"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// Chromium's native HLS player queues a live playlist's last three entries, and downloads all of them
// to fill its buffer. Each of these is a fatal error for it (see journal/players.md):
//
//   - Playback starts with the queue empty, and a reload has no new entry. So its first playlist
//     lacks one entry.
//   - It switches to a variant that lacks an entry which it has queued. So its variants end together.
//   - A reload adds more than three entries to the empty queue, as when renditions catch up after a
//     missed deadline. So they stay one entry behind the source, which evens out their progress.

const (
	// chromiumAcceptEncoding is sent by that player's playlist loader; a script cannot set the header.
	// A cache that replaces it gets the ordinary playlists.
	chromiumAcceptEncoding = "gzip, identity;q=1, *;q=0"
	// startEntryCount is the three entries that the player queues, and the one that it gets later.
	startEntryCount = 4

	// alignedFileName is the filled view up to the newest segment that every rendition lists and,
	// after a broadcast's first entries, that is not the source's newest. startFileName lacks its last entry.
	alignedFileName, startFileName = "aligned.m3u8", "start.m3u8"
)

var (
	// revalidationRule makes the browser's cache send If-None-Match with every later request.
	revalidationRule = []string{"private, no-cache"}
	entryEnd         = []byte(".ts\n")
	// blockingReloadTag is removed, because these playlists ignore _HLS_msn.
	blockingReloadTag = []byte("#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n")

	firstSequencePattern = regexp.MustCompile(`#EXT-X-MEDIA-SEQUENCE:(\d+)\n`)
	lowestVariantPattern = regexp.MustCompile(`#EXT-X-STREAM-INF:BANDWIDTH=\d+(.*\n.*/).*\n$`)
)

func isForChromium(r *http.Request, view playlist.View) bool {
	return view == playlist.ViewFilled && r.Header.Get("Accept-Encoding") == chromiumAcceptEncoding
}

// addStartVariant lists the aligned playlists, and the lowest variant once more. The player starts on
// the least BANDWIDTH. After one segment it switches for good, at any link speed, which refills its queue.
func addStartVariant(text []byte) []byte {
	match := lowestVariantPattern.FindSubmatchIndex(text)
	formatLowest := func(bandwidth int, fileName string) []byte {
		return fmt.Appendf(nil, "#EXT-X-STREAM-INF:BANDWIDTH=%d%s%s\n", bandwidth, text[match[2]:match[3]], fileName)
	}
	higherVariants := bytes.ReplaceAll(text[:match[0]], []byte("/"+playlist.ViewFilled.GetFileName()), []byte("/"+alignedFileName))
	return slices.Concat(higherVariants, formatLowest(2, alignedFileName), formatLowest(1, startFileName))
}

// serveChromiumMedia serves a filled playlist that the player was given directly. Every request but
// its first is conditional, and is redirected. A playlist as the answer would delete the browser's
// cache entry, and the next request would look like a first one.
func (o *Origin) serveChromiumMedia(w http.ResponseWriter, r *http.Request, query shard.Query) error {
	if r.Header.Get("If-None-Match") != "" {
		w.Header()["Cache-Control"], w.Header()["Vary"] = revalidationRule, playlistVary
		w.Header().Set("Location", alignedFileName)
		w.WriteHeader(http.StatusTemporaryRedirect)
		return nil
	}
	text, err := o.readAligned(r, query, true)
	if err == nil {
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, object.ComputeChecksum(text)))
		o.writePlaylist(w, text, revalidationRule)
	}
	return err
}

// readAligned returns the content of alignedFileName or startFileName.
func (o *Origin) readAligned(r *http.Request, query shard.Query, isStart bool) ([]byte, error) {
	minEntryCount := 1
	if isStart {
		minEntryCount = startEntryCount
	}
	// This playlist is read first, so its window starts no later than the others'.
	text, err := o.readEntries(r, query, minEntryCount)
	if err != nil {
		return nil, err
	}
	nextSequence, requested := findNextSequence(text), query.Rendition
	for query.Rendition = playlist.SourceIndex; query.Rendition < len(o.options.Ladder); query.Rendition++ {
		other := text
		if query.Rendition != requested {
			if other, err = o.readEntries(r, query, minEntryCount); err != nil {
				return nil, err
			}
		}
		otherSequence := findNextSequence(other)
		if query.Rendition == playlist.SourceIndex && isLive(other) && bytes.Count(other, entryEnd) > startEntryCount {
			otherSequence--
		}
		nextSequence = min(nextSequence, otherSequence)
	}
	// The entry is withheld after the end too, or the next broadcast would make this playlist shorter.
	if isStart && bytes.Count(text, entryEnd) >= startEntryCount {
		nextSequence--
	}
	return bytes.Replace(truncateEntries(text, nextSequence), blockingReloadTag, nil, 1), nil
}

// readEntries returns a media playlist once it has minCount entries or has ended.
func (o *Origin) readEntries(r *http.Request, query shard.Query, minCount int) ([]byte, error) {
	text, err := o.readMedia(r, query, -1)
	for err == nil && isLive(text) && bytes.Count(text, entryEnd) < minCount {
		text, err = o.readMedia(r, query, findNextSequence(text))
	}
	return text, err
}

// isLive reports whether a playlist with entries lacks EXT-X-ENDLIST.
func isLive(text []byte) bool { return bytes.HasSuffix(text, entryEnd) }

func findNextSequence(text []byte) int64 {
	firstSequence, _ := strconv.ParseInt(string(firstSequencePattern.FindSubmatch(text)[1]), 10, 64)
	return firstSequence + int64(bytes.Count(text, entryEnd))
}

// truncateEntries removes the entry nextSequence, if there is one, and everything after it.
func truncateEntries(text []byte, nextSequence int64) []byte {
	for range findNextSequence(text) - nextSequence {
		text = text[:bytes.LastIndex(text, entryEnd)]
		text = text[:bytes.LastIndex(text, entryEnd)+len(entryEnd)]
	}
	return text
}
