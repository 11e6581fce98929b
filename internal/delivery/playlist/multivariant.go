package playlist

import (
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// maxAudioBitrate allows for the source's audio, which every rendition copies.
const maxAudioBitrate = 192_000

type variant struct {
	name, label                 string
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
		variants = slices.Insert(variants, 0, variant{media.SourceName, media.SourceName, c.broadcast.lastInfo.Format, peak, peak})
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
	otherBitrate, isMeasured := c.measureOtherBitrate()
	isNearSource := false
	for rendition, output := range slices.Backward(c.fitLadder(info)) {
		output = c.limitBitrate(output, info)
		v := variant{
			label:     c.settings.Ladder[rendition].FormatLabel(output, info.Format),
			name:      c.settings.Ladder[rendition].Name,
			format:    media.Format{Width: output.Width, Height: output.Height, FrameRate: output.GetFrameRate(info.FrameRate), Transfer: info.Transfer},
			bandwidth: c.broadcast.peakBitrates[rendition+1], averageBandwidth: output.Bitrate,
		}
		switch {
		case !info.Opaque:
			v.format.VideoCodec, v.format.AudioCodec = output.FormatVideoCodec(info.FrameRate), info.AudioCodec
			if info.AudioCodec != "" {
				v.averageBandwidth += maxAudioBitrate
			}
			estimate := v.averageBandwidth*5/4 + 50_000 // For the encoder's buffer and MPEG-TS.
			// Where these allowances would rank the renditions above the source, its measured share replaces them.
			if isNearSource = isNearSource || isMeasured && estimate >= c.broadcast.peakBitrates[0]; isNearSource {
				estimate, v.averageBandwidth = output.Bitrate*5/4+otherBitrate, output.Bitrate+otherBitrate
			}
			v.bandwidth = max(v.bandwidth, estimate)
		case v.bandwidth > 0:
			v.averageBandwidth = v.bandwidth // Synthetic segments have one size, which may be scaled.
		default:
			v.bandwidth = v.averageBandwidth
		}
		variants = append(variants, v)
	}
	return variants
}

// limitBitrate keeps an output below the peak bitrate of the source's video. The peak, unlike the bitrate
// of one segment, leaves room for a keyframe where the source has none.
func (c *Channel) limitBitrate(output media.Output, info *media.SegmentInfo) media.Output {
	if otherBitrate, isMeasured := c.measureOtherBitrate(); isMeasured && !hasNewFormat(info, &c.broadcast.lastInfo) {
		return output.LimitBitrate(info.Format, c.broadcast.peakBitrates[0]-otherBitrate)
	}
	return output
}

// measureOtherBitrate returns the mean bits per second of the source's audio and MPEG-TS overhead.
func (c *Channel) measureOtherBitrate() (bitrate int, isMeasured bool) {
	var size int
	var duration time.Duration
	for _, s := range slices.Backward(c.segments) {
		if s.Info.VideoSize == 0 {
			break
		}
		if size, duration = size+s.Object.Size-s.Info.VideoSize, duration+s.Info.Duration; s.Discontinuity {
			break
		}
	}
	return int(float64(size) * 8 / max(duration, media.TargetDuration/2).Seconds()), duration > 0
}

func (v *variant) appendTag(text []byte, view View) []byte {
	format := &v.format
	text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%dx%d,FRAME-RATE=%.3f", v.bandwidth, format.Width, format.Height, format.FrameRate)
	if format.VideoCodec != "" && format.AudioCodec != "" {
		text = fmt.Appendf(text, `,CODECS="%s,%s"`, format.VideoCodec, format.AudioCodec)
	} else if format.VideoCodec != "" {
		text = fmt.Appendf(text, `,CODECS="%s"`, format.VideoCodec)
	}
	if videoRange := format.GetVideoRange(); videoRange != "SDR" {
		text = append(append(text, ",VIDEO-RANGE="...), videoRange...)
	}
	if v.label != v.name {
		text = fmt.Appendf(text, `,NAME="%s"`, v.label) // Not in RFC 8216; hls.js reads it.
	}
	return fmt.Appendf(text, ",AVERAGE-BANDWIDTH=%d\n%s/%s\n", v.averageBandwidth, v.name, view.GetFileName())
}
