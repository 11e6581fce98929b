package media

import (
	"fmt"
	"math"
	"regexp"
)

const (
	// maxSourceShare leaves room below the source's bitrate for an encoder's buffer and for MPEG-TS.
	maxSourceShare = 0.75
	// pixelRateExponent keeps the limited outputs in order, and the default ladder unlimited for a
	// 1080p60 source at 6 Mbit/s.
	pixelRateExponent = 0.25
	minBitrate        = 10_000
)

var sizeAndRatePattern = regexp.MustCompile(`^([0-9]+)p[0-9]+$`)

// LimitBitrate returns the output with a bitrate below sourceBitrate, the source's video bits per
// second. Players rank variants by bitrate, and more bits than the source has add no detail.
func (o Output) LimitBitrate(source Format, sourceBitrate int) Output {
	pixelShare := float64(o.Width*o.Height) / float64(source.Width*source.Height*o.FrameDivisor)
	o.Bitrate = min(o.Bitrate, max(minBitrate, int(float64(sourceBitrate)*maxSourceShare*math.Pow(pixelShare, pixelRateExponent))))
	return o
}

// FormatLabel returns the name under which viewers see the rendition. A name such as 720p60 is an upper
// bound; its label has the output's real frame rate and, if that is the source's, its real size.
func (r Rendition) FormatLabel(output Output, source Format) string {
	match := sizeAndRatePattern.FindStringSubmatch(r.Name)
	if match == nil {
		return r.Name
	}
	if output.Width == source.Width&^1 && output.Height == source.Height&^1 {
		match[1] = fmt.Sprint(min(output.Width, output.Height))
	}
	return fmt.Sprintf("%sp%.0f", match[1], output.GetFrameRate(source.FrameRate))
}
