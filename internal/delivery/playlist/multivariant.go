package playlist

import (
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
)

// maxAudioBitrate allows for the source's audio, which every rendition copies.
const maxAudioBitrate = 192_000

type variant struct {
	name                        string
	format                      media.Format
	bandwidth, averageBandwidth int
}

// RenderMultivariant returns the multivariant playlist over a view, highest variant first. It lists
// every rendition that applies to the newest segment, shed or not.
func (c *Channel) RenderMultivariant(view View) []byte {
	variants := c.listRenditionVariants()
	// Players freeze when they switch to a segment that starts inside a GOP, and video.js on each
	// such segment. So viewers are not offered a source that has them.
	isIndependent := !c.hasDependentSegment() || (view != ViewGaps && len(variants) > 0)
	if !c.hasDependentSegment() || !isIndependent {
		peak := c.broadcast.peakBitrates[0]
		variants = slices.Insert(variants, 0, variant{media.SourceName, c.broadcast.lastInfo.Format, peak, peak})
	}
	text := []byte("#EXTM3U\n#EXT-X-VERSION:3\n")
	if isIndependent {
		text = append(text, "#EXT-X-INDEPENDENT-SEGMENTS\n"...)
	}
	if view == ViewAligned {
		// Chromium starts on the least BANDWIDTH. After one segment it switches for good, at any link speed, which refills its queue.
		lowest := &variants[len(variants)-1]
		lowest.bandwidth, lowest.averageBandwidth = 2, 2
	}
	for _, v := range variants {
		text = v.appendTag(text, view)
	}
	if view == ViewAligned {
		start := variants[len(variants)-1]
		start.bandwidth, start.averageBandwidth = 1, 1
		text = start.appendTag(text, ViewStart)
	}
	return text
}

// listRenditionVariants bounds the bit rates of the segments that are yet to come: a player reads them
// only once, possibly while the picture is still.
func (c *Channel) listRenditionVariants() (variants []variant) {
	info := &c.broadcast.lastInfo
	for rendition, output := range slices.Backward(c.fitLadder(info)) {
		v := variant{
			name:      c.settings.Ladder[rendition].Name,
			format:    media.Format{Width: output.Width, Height: output.Height, FrameRate: output.GetFrameRate(info.FrameRate)},
			bandwidth: c.broadcast.peakBitrates[rendition+1], averageBandwidth: output.Bitrate,
		}
		switch {
		case !info.Opaque:
			v.format.VideoCodec, v.format.AudioCodec = output.FormatVideoCodec(info.FrameRate), info.AudioCodec
			if info.AudioCodec != "" {
				v.averageBandwidth += maxAudioBitrate
			}
			v.bandwidth = max(v.bandwidth, v.averageBandwidth*5/4+50_000) // For the encoder's buffer and MPEG-TS.
		case v.bandwidth > 0:
			v.averageBandwidth = v.bandwidth // Synthetic segments have one size, which may be scaled.
		default:
			v.bandwidth = v.averageBandwidth
		}
		variants = append(variants, v)
	}
	return variants
}

func (v *variant) appendTag(text []byte, view View) []byte {
	format := &v.format
	text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%dx%d,FRAME-RATE=%.3f", v.bandwidth, format.Width, format.Height, format.FrameRate)
	if format.VideoCodec != "" && format.AudioCodec != "" {
		text = fmt.Appendf(text, `,CODECS="%s,%s"`, format.VideoCodec, format.AudioCodec)
	} else if format.VideoCodec != "" {
		text = fmt.Appendf(text, `,CODECS="%s"`, format.VideoCodec)
	}
	return fmt.Appendf(text, ",AVERAGE-BANDWIDTH=%d\n%s/%s\n", v.averageBandwidth, v.name, view.GetFileName())
}
