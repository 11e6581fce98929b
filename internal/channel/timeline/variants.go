package timeline

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// maxAudioBitrate allows for the source's audio, which every rendition copies.
const maxAudioBitrate = 192_000

// Variant is one stream of the multivariant playlist.
type Variant struct {
	Name, Label                 string
	Format                      media.Format
	Bandwidth, AverageBandwidth int // Bits per second.
}

// ListVariants returns the variants of a view, highest first: every rendition that applies to the newest
// segment, shed or not. isIndependent reports whether each of their segments starts with a keyframe.
func (c *Channel) ListVariants(view View) (variants []Variant, isIndependent bool) {
	variants = c.listRenditionVariants()
	// Players freeze when they switch to a segment that starts inside a GOP, and video.js on each
	// such segment. So viewers are not offered a source that has them.
	isIndependent = !c.hasDependentSegment() || (view != ViewGaps && len(variants) > 0)
	if !c.hasDependentSegment() || !isIndependent {
		peak := c.broadcast.peakBitrates[0]
		variants = slices.Insert(variants, 0, Variant{media.SourceName, media.SourceName, c.broadcast.lastInfo.Format, peak, peak})
	}
	return variants, isIndependent
}

// listRenditionVariants bounds the bit rates of the segments that are yet to come: a player reads them
// only once, possibly while the picture is still.
func (c *Channel) listRenditionVariants() (variants []Variant) {
	info := &c.broadcast.lastInfo
	otherBitrate, isMeasured := c.measureOtherBitrate()
	isNearSource := false
	for rendition, output := range slices.Backward(c.fitLadder(info)) {
		output = c.limitBitrate(output, info)
		v := Variant{
			Label:     c.settings.Ladder[rendition].FormatLabel(output, info.Format),
			Name:      c.settings.Ladder[rendition].Name,
			Format:    media.Format{Width: output.Width, Height: output.Height, FrameRate: output.GetFrameRate(info.FrameRate), Transfer: info.Transfer},
			Bandwidth: c.broadcast.peakBitrates[rendition+1], AverageBandwidth: output.Bitrate,
		}
		switch {
		case !info.Opaque:
			v.Format.VideoCodec, v.Format.AudioCodec = output.FormatVideoCodec(info.FrameRate), info.AudioCodec
			if info.AudioCodec != "" {
				v.AverageBandwidth += maxAudioBitrate
			}
			estimate := v.AverageBandwidth*5/4 + 50_000 // For the encoder's buffer and MPEG-TS.
			// Where these allowances would rank the renditions above the source, its measured share replaces them.
			if isNearSource = isNearSource || isMeasured && estimate >= c.broadcast.peakBitrates[0]; isNearSource {
				estimate, v.AverageBandwidth = output.Bitrate*5/4+otherBitrate, output.Bitrate+otherBitrate
			}
			v.Bandwidth = max(v.Bandwidth, estimate)
		case v.Bandwidth > 0:
			v.AverageBandwidth = v.Bandwidth // Synthetic segments have one size, which may be scaled.
		default:
			v.Bandwidth = v.AverageBandwidth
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
