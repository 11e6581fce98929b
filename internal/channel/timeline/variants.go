package timeline

import (
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

// A player reads the declared bit rates once, possibly while the picture is still. So they bound the segments that
// are yet to come: measurements raise them, and never lower them.
const (
	// minOtherBitrate allows for the audio, which every rendition copies, and for MPEG-TS headers.
	minOtherBitrate = 192_000
	// usualSourceBitrate is the least that a source declares while it has under 1/stillRatio of the nominal bitrate
	// of its size. Such a picture says nothing about the encoder's limit.
	usualSourceBitrate, stillRatio = 6_000_000, 10
	// nominalExponent relates bitrate to pixel rate, as between the default ladder's 720p60 and a source of 6 Mbit/s.
	nominalExponent = 0.7
	// packetPayloadSize and packetHeaderSize are those of MPEG-TS.
	packetPayloadSize, packetHeaderSize = 184, 4
)

// Variant is one stream of the multivariant playlist.
type Variant struct {
	Name, Label                 string
	Format                      media.Format
	Bandwidth, AverageBandwidth int // Bits per second.
}

// ListVariants returns the variants of a view, highest first: every rendition that applies to the newest
// segment, shed or not. isIndependent reports whether each of their segments starts with a keyframe.
func (c *Channel) ListVariants(view View) (variants []Variant, isIndependent bool) {
	outputs := c.fitLadder(c.GetLadder(), &c.broadcast.lastInfo)
	for rendition, output := range slices.Backward(outputs) {
		variants = append(variants, c.describeRendition(rendition, output))
	}
	// Players freeze when they switch to a segment that starts inside a GOP, and video.js on each
	// such segment. So viewers are not offered a source that has them.
	isIndependent = !c.hasDependentSegment() || (view != ViewGaps && len(variants) > 0)
	if !c.hasDependentSegment() || !isIndependent {
		bandwidth := c.broadcast.peakBitrates[0]
		if len(outputs) > 0 && !c.broadcast.lastInfo.Opaque {
			// Players rank variants by BANDWIDTH, and some by AVERAGE-BANDWIDTH.
			bandwidth = max(bandwidth, c.estimateSourceBitrate(outputs[len(outputs)-1]), variants[0].Bandwidth*11/10)
		}
		variants = slices.Insert(variants, 0, Variant{media.SourceName, media.SourceName, c.broadcast.lastInfo.Format, bandwidth, bandwidth})
	}
	return variants, isIndependent
}

// DescribeAudio returns the audio-only variant, if the ladder has one and the newest segment has audio.
func (c *Channel) DescribeAudio() (variant Variant, exists bool) {
	otherBitrate, videoBitrate := c.measureSource()
	bitrate := max(minOtherBitrate, otherBitrate-videoBitrate*packetHeaderSize/packetPayloadSize)
	name, info := c.GetAudioName(), &c.broadcast.lastInfo
	return Variant{name, name, media.Format{AudioCodec: info.AudioCodec}, bitrate * 5 / 4, bitrate}, name != "" && info.AudioCodec != "" && !info.Opaque
}

func (c *Channel) describeRendition(rendition int, output media.Output) Variant {
	info := &c.broadcast.lastInfo
	v := Variant{
		Label:     c.GetLadder()[rendition].FormatLabel(output, info.Format),
		Name:      c.GetLadder()[rendition].Name,
		Format:    media.Format{Width: output.Width, Height: output.Height, FrameRate: output.GetFrameRate(info.FrameRate), Transfer: info.Transfer},
		Bandwidth: c.broadcast.peakBitrates[rendition+1], AverageBandwidth: output.Bitrate,
	}
	switch {
	case !info.Opaque:
		v.Format.VideoCodec, v.Format.AudioCodec = output.FormatVideoCodec(info.FrameRate), info.AudioCodec
		if info.AudioCodec != "" {
			otherBitrate, videoBitrate := c.measureSource()
			v.AverageBandwidth += max(minOtherBitrate, otherBitrate+(output.Bitrate-videoBitrate)*packetHeaderSize/packetPayloadSize)
		}
		v.Bandwidth = max(v.Bandwidth, v.AverageBandwidth*5/4+50_000) // For the encoder's buffer and MPEG-TS.
	case v.Bandwidth > 0:
		v.AverageBandwidth = v.Bandwidth // Synthetic segments have one size, which may be scaled.
	case c.hasVariantParts(): // It is offered before its first result, which will be proportional to the source.
		v.Bandwidth = max(1, int(int64(output.Bitrate)*int64(c.broadcast.peakBitrates[0])/usualSourceBitrate))
		v.AverageBandwidth = v.Bandwidth
	default:
		v.Bandwidth = v.AverageBandwidth
	}
	return v
}

// estimateSourceBitrate extrapolates the highest output to the source's size.
func (c *Channel) estimateSourceBitrate(highest media.Output) int {
	info := &c.broadcast.lastInfo
	pixelRateRatio := float64(info.Width*info.Height*highest.FrameDivisor) / float64(highest.Width*highest.Height)
	nominal := int(float64(highest.Bitrate) * math.Pow(pixelRateRatio, nominalExponent))
	if otherBitrate, _ := c.measureSource(); c.broadcast.peakBitrates[0]-otherBitrate < nominal/stillRatio {
		return max(nominal, usualSourceBitrate)
	}
	return nominal
}

// limitBitrate keeps an output below the peak bitrate of the source's video. The peak, unlike the bitrate
// of one segment, leaves room for a keyframe where the source has none.
func (c *Channel) limitBitrate(output media.Output, info *media.SegmentInfo) media.Output {
	if otherBitrate, videoBitrate := c.measureSource(); videoBitrate > 0 && !hasNewFormat(info, &c.broadcast.lastInfo) {
		return output.LimitBitrate(info.Format, c.broadcast.peakBitrates[0]-otherBitrate)
	}
	return output
}

// measureSource returns the mean bits per second of the source's audio with all MPEG-TS overhead, and of its
// video. Both are 0 if the newest segment does not state its video size.
func (c *Channel) measureSource() (otherBitrate, videoBitrate int) {
	var size, videoSize int
	var duration time.Duration
	for _, s := range slices.Backward(c.segments) {
		if s.Info.VideoSize == 0 {
			break
		}
		if size, videoSize, duration = size+s.Object.Size, videoSize+s.Info.VideoSize, duration+s.Info.Duration; s.Discontinuity {
			break
		}
	}
	seconds := max(duration, media.TargetDuration/2).Seconds()
	return int(float64(size-videoSize) * 8 / seconds), int(float64(videoSize) * 8 / seconds)
}
