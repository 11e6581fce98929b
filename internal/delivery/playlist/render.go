package playlist

import (
	"fmt"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// SegmentDirectory is the path element between a channel's name and an object token in a segment URI.
const SegmentDirectory = "segments"

var mediaHeader = fmt.Sprintf("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:%.0f\n", media.TargetDuration.Seconds())

// RenderMedia returns the playlist of a rendition, or of SourceIndex. It is rendered once per
// change; the caller must not modify it.
func (c *Channel) RenderMedia(rendition int, view View) []byte {
	if c.rendered == nil {
		c.rendered = make([][ViewCount][]byte, len(c.settings.Ladder)+1)
	}
	cached := &c.rendered[rendition+1][view]
	if *cached != nil {
		return *cached
	}
	position := c.GetPosition(rendition, view)
	segments := c.segments[:position.NextSequence-position.FirstSequence]
	text := append(make([]byte, 0, 192+len(segments)*148), mediaHeader...)
	if view <= ViewFilled {
		// With HOLD-BACK, Media3 would adjust its speed to the dates, which lag after a reconnect.
		text = append(text, "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"...)
	}
	text = strconv.AppendInt(append(text, "#EXT-X-MEDIA-SEQUENCE:"...), c.firstSequence, 10)
	text = strconv.AppendInt(append(text, "\n#EXT-X-DISCONTINUITY-SEQUENCE:"...), c.discontinuitySequence, 10)
	text = append(text, '\n')
	for _, s := range segments {
		text = c.appendEntry(text, s, rendition, view)
	}
	if position.IsEnded {
		text = append(text, "#EXT-X-ENDLIST\n"...)
	}
	*cached = text
	return text
}

func (c *Channel) appendEntry(text []byte, s *segment, rendition int, view View) []byte {
	if s.Discontinuity {
		text = append(text, "#EXT-X-DISCONTINUITY\n"...)
	}
	// Chromium continues with the entry whose date is within 1 s of its buffer's end. It would repeat a shorter last entry, and fail.
	if s.date != 0 && view <= ViewFilled {
		text = time.Unix(0, s.date).UTC().AppendFormat(append(text, "#EXT-X-PROGRAM-DATE-TIME:"...), "2006-01-02T15:04:05.000Z\n")
	}
	if rendition != SourceIndex && s.entries[rendition].gap != NoGap {
		if view == ViewGaps {
			text = append(text, "#EXT-X-GAP\n"...)
		}
		text = append(append(text, "#EXT-X-SPARECAST-GAP:REASON="...), s.entries[rendition].gap.String()...)
		text = append(text, '\n')
	}
	decimalCount := 3
	if s.Info.Duration%time.Millisecond != 0 {
		decimalCount = 6 // Players add up the durations, and with them the rounding errors.
	}
	text = strconv.AppendFloat(append(text, "#EXTINF:"...), s.Info.Duration.Seconds(), 'f', decimalCount, 64)
	text = append(text, ",\n../"+SegmentDirectory+"/"...)
	ref := s.getObject(rendition)
	if rendition != SourceIndex && ref == &s.Object {
		for _, earlier := range c.findListedPreroll(s) {
			text = append(earlier.Object.AppendToken(text), PrerollSeparator...)
		}
	}
	return append(ref.AppendToken(text), ".ts\n"...)
}
