// Package hls writes a channel's timeline as HLS playlists, and defines their URLs.
package hls

import (
	"fmt"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
)

var mediaHeader = fmt.Sprintf("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:%.0f\n", media.TargetDuration.Seconds())

// RenderPlaylist returns a media playlist, with parts if it has them.
func RenderPlaylist(p timeline.PartPlaylist) []byte {
	if p.HasParts() {
		return RenderParts(p, p.View)
	}
	return renderSegments(p)
}

// RenderMedia returns all that a rendition, or timeline.SourceIndex, lists in a view, without parts.
func RenderMedia(c *timeline.Channel, rendition int, view timeline.View) []byte {
	return renderSegments(timeline.PartPlaylist{Channel: c, Rendition: rendition, View: view})
}

func renderSegments(p timeline.PartPlaylist) []byte {
	view, position := p.View, p.GetPosition()
	text := append(make([]byte, 0, 192+(position.NextSequence-position.FirstSequence)*148), mediaHeader...)
	if view <= timeline.ViewFilled {
		// With HOLD-BACK, Media3 would adjust its speed to the dates, which lag after a reconnect.
		text = append(text, "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES"...)
		if p.HadParts() { // Shaka requires the attribute in every reload once it has seen a part. The value is the default of HOLD-BACK.
			text = appendDuration(append(text, ",PART-HOLD-BACK="...), 3*media.TargetDuration)
		}
		text = append(text, '\n')
	}
	text = appendSequenceTags(text, p, position)
	for sequence := position.FirstSequence; sequence < position.NextSequence; sequence++ {
		entry := p.GetListedEntry(sequence)
		// Chromium continues with the entry whose date is within 1 s of its buffer's end. It would repeat a shorter last entry, and fail.
		if view > timeline.ViewFilled {
			entry.Date = 0
		}
		text = appendSegment(appendEntryTags(text, &entry), &entry, view)
	}
	if position.IsEnded {
		text = append(text, "#EXT-X-ENDLIST\n"...)
	}
	return text
}

func appendSequenceTags(text []byte, p timeline.PartPlaylist, position timeline.Position) []byte {
	text = strconv.AppendInt(append(text, "#EXT-X-MEDIA-SEQUENCE:"...), position.FirstSequence, 10)
	text = strconv.AppendInt(append(text, "\n#EXT-X-DISCONTINUITY-SEQUENCE:"...), p.GetDiscontinuitySequence(), 10)
	return append(text, '\n')
}

// appendEntryTags appends the tags that precede a segment's parts.
func appendEntryTags(text []byte, entry *timeline.ListedEntry) []byte {
	if entry.Discontinuity {
		text = append(text, "#EXT-X-DISCONTINUITY\n"...)
	}
	if entry.Date != 0 {
		text = time.Unix(0, entry.Date).UTC().AppendFormat(append(text, "#EXT-X-PROGRAM-DATE-TIME:"...), "2006-01-02T15:04:05.000Z\n")
	}
	return text
}

func appendDuration(text []byte, duration time.Duration) []byte {
	decimalCount := 3
	if duration%time.Millisecond != 0 {
		decimalCount = 6 // Players add up the durations, and with them the rounding errors.
	}
	return strconv.AppendFloat(text, duration.Seconds(), 'f', decimalCount, 64)
}

func appendSegment(text []byte, entry *timeline.ListedEntry, view timeline.View) []byte {
	if entry.Gap != timeline.NoGap {
		if view == timeline.ViewGaps {
			text = append(text, "#EXT-X-GAP\n"...)
		}
		text = append(append(text, "#EXT-X-SPARECAST-GAP:REASON="...), entry.Gap.String()...)
		text = append(text, '\n')
	}
	text = appendDuration(append(text, "#EXTINF:"...), entry.Duration)
	text = append(text, ",\n../"+SegmentDirectory+"/"...)
	return append(appendSegmentName(text, entry), '\n')
}

func appendSegmentName(text []byte, entry *timeline.ListedEntry) []byte {
	if entry.Pieces != nil {
		return appendPieces(text, entry.Pieces)
	}
	if entry.NeedsIDR {
		text = append(text, IDRPrefix...)
	}
	return append(entry.Object.AppendToken(appendPreroll(text, entry.Preroll)), ".ts"...)
}
