package playlist

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// View is one of the two renderings of a log.
type View uint8

// Views.
const (
	// ViewGaps marks a gap with EXT-X-GAP and with the private tag.
	ViewGaps View = iota
	// ViewFilled has only the private tag, so players fetch the fallback.
	ViewFilled
)

// GetFileName returns the last path element of a media playlist in this view.
func (v View) GetFileName() string { return [...]string{"index.m3u8", "filled.m3u8"}[v] }

// SegmentDirectory is the path element between a channel's name and an object token in a segment URI.
const SegmentDirectory = "segments"

var mediaHeader = fmt.Sprintf("#EXT-X-TARGETDURATION:%.0f\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n", media.TargetDuration.Seconds())

// Position says how far a media playlist has advanced.
type Position struct {
	FirstSequence, NextSequence int64
	IsEnded                     bool // The playlist has EXT-X-ENDLIST.
}

// IsOffline reports whether the channel has no playlists.
func (c *Channel) IsOffline() bool { return len(c.segments) == 0 }

// GetPosition returns the position of the playlist of a rendition, or of SourceIndex.
func (c *Channel) GetPosition(rendition int) Position {
	count := len(c.getListedSegments(rendition))
	return Position{c.firstSequence, c.firstSequence + int64(count), c.isEnded && count == len(c.segments)}
}

// RenderMedia returns the playlist of a rendition, or of SourceIndex. It is rendered once per
// change; the caller must not modify it.
func (c *Channel) RenderMedia(rendition int, view View) []byte {
	if c.rendered == nil {
		c.rendered = make([][2][]byte, len(c.settings.Ladder)+1)
	}
	cached := &c.rendered[rendition+1][view]
	if *cached != nil {
		return *cached
	}
	segments := c.getListedSegments(rendition)
	text := append(make([]byte, 0, 192+len(segments)*96), "#EXTM3U\n#EXT-X-VERSION:3\n"...)
	text = append(text, mediaHeader...)
	text = strconv.AppendInt(append(text, "#EXT-X-MEDIA-SEQUENCE:"...), c.firstSequence, 10)
	text = strconv.AppendInt(append(text, "\n#EXT-X-DISCONTINUITY-SEQUENCE:"...), c.discontinuitySequence, 10)
	text = append(text, '\n')
	for _, s := range segments {
		text = c.appendEntry(text, s, rendition, view)
	}
	if c.GetPosition(rendition).IsEnded {
		text = append(text, "#EXT-X-ENDLIST\n"...)
	}
	*cached = text
	return text
}

func (c *Channel) appendEntry(text []byte, s *segment, rendition int, view View) []byte {
	if s.Discontinuity {
		text = append(text, "#EXT-X-DISCONTINUITY\n"...)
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

// RenderMultivariant returns the multivariant playlist over a view, highest variant first. It lists
// every rendition that applies to the newest segment, shed or not.
func (c *Channel) RenderMultivariant(view View) []byte {
	info := &c.broadcast.lastInfo
	text := []byte("#EXTM3U\n#EXT-X-VERSION:3\n")
	appendVariant := func(name string, format media.Format, bandwidth int) {
		text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%dx%d,FRAME-RATE=%.3f", bandwidth, format.Width, format.Height, format.FrameRate)
		if format.VideoCodec != "" && format.AudioCodec != "" {
			text = fmt.Appendf(text, `,CODECS="%s,%s"`, format.VideoCodec, format.AudioCodec)
		} else if format.VideoCodec != "" {
			text = fmt.Appendf(text, `,CODECS="%s"`, format.VideoCodec)
		}
		text = fmt.Appendf(text, "\n%s/%s\n", name, view.GetFileName())
	}
	// Players freeze when they switch to a segment that starts inside a GOP, and video.js on each
	// such segment. So viewers are not offered a source that has them.
	outputs := c.fitLadder(info)
	if view == ViewGaps || len(outputs) == 0 || !c.hasDependentSegment() {
		appendVariant(media.SourceName, info.Format, c.broadcast.peakBitrates[0])
	}
	for rendition, output := range slices.Backward(outputs) {
		format := media.Format{Width: output.Width, Height: output.Height, FrameRate: output.GetFrameRate(info.FrameRate)}
		bandwidth := c.broadcast.peakBitrates[rendition+1]
		if !info.Opaque {
			format.VideoCodec, format.AudioCodec = output.FormatVideoCodec(info.FrameRate), info.AudioCodec
		}
		if !info.Opaque || bandwidth == 0 {
			bandwidth = max(bandwidth, estimatePeakBitrate(output, format))
		}
		appendVariant(c.settings.Ladder[rendition].Name, format, bandwidth)
	}
	return text
}

// estimatePeakBitrate bounds the segments that are yet to come: a player reads BANDWIDTH only once,
// possibly while the picture is still. It allows for the encoder's buffer, MPEG-TS and copied audio.
func estimatePeakBitrate(output media.Output, format media.Format) int {
	const audioBitrate = 192_000
	bitrate := output.Bitrate
	if format.AudioCodec != "" {
		bitrate += audioBitrate
	}
	if format.VideoCodec != "" {
		bitrate += bitrate/4 + 50_000
	}
	return bitrate
}
