package scheduler

import (
	"github.com/pocket-arena/sparecast/internal/media"
)

// The indexes of Costs and usage.
const (
	decodeIndex  = iota // Per source pixel.
	sliceIndex          // Per countSlicePixels.
	encodeIndex         // Per output pixel of the lowest rendition, followed by the others.
	economyIndex = encodeIndex + media.MaxRenditionCount
	slowIndex    = economyIndex + media.MaxRenditionCount // What media.EffortSlow adds per output pixel. Release 0.3 lacks it.
	costCount    = slowIndex + 1
)

// countSlicePixels returns the amount that one slice uses of its cost. It follows the picture size, so
// that the initial costs give a slice the same share of any source's work.
func countSlicePixels(info *media.SegmentInfo) float64 {
	return 1.2 * float64(info.Width) * float64(info.Height)
}

// Costs are the work per unit of each thing that an encode uses. Only their ratios are observable,
// since a common factor belongs to the workers' speeds. They are scaled so that the default ladder of
// a 1080p60 source has as much work as output pixels, which gives all servers the same unit.
type Costs [costCount]float64

// usage is the amount of each cost that one encode incurs.
type usage [costCount]float64

// NewPixelCosts returns the costs of an encoder whose work is proportional to its output pixels.
func NewPixelCosts() (costs Costs) {
	costs[sliceIndex], costs[slowIndex] = 1, initialSlowCost
	for rendition := range media.MaxRenditionCount {
		costs.setEncodeCost(rendition, 1)
	}
	return costs
}

// NewCodecCosts returns the costs of x264 behind FFmpeg's decoder, for the default ladder.
func NewCodecCosts() (costs Costs) {
	costs[decodeIndex], costs[sliceIndex], costs[slowIndex] = 0.135, 2.2, initialSlowCost
	for rendition, cost := range [media.MaxRenditionCount]float64{1.25, 0.82, 0.82, 0.69, 0.69, 0.69, 0.69, 0.69} {
		costs.setEncodeCost(rendition, cost)
	}
	return costs
}

func (c *Costs) setEncodeCost(rendition int, cost float64) {
	const economyShare = 0.63
	c[encodeIndex+rendition], c[economyIndex+rendition] = cost, economyShare*cost
}

// EstimateWork appends the work that each output adds to one segment, lowest first. The first includes the decode.
func (c *Costs) EstimateWork(works []float64, info media.SegmentInfo, outputs []media.Output) []float64 {
	for rendition, output := range outputs {
		works = append(works, c.estimateJobWork(&info, rendition, output))
	}
	return works
}

func (c *Costs) estimateJobWork(info *media.SegmentInfo, rendition int, output media.Output) float64 {
	cost := c[findEncodeIndex(rendition, output)]
	if output.Effort == media.EffortSlow {
		cost += c[slowIndex]
	}
	work := cost * float64(output.CountPixels(info.FrameCount))
	if rendition == 0 {
		work += c[decodeIndex] * countSourcePixels(info) * info.ComputeDecodeShare(wholeSegment)
	}
	return work
}

func (c *Costs) computeWork(u *usage) (work float64) {
	for index, amount := range u {
		work += c[index] * amount
	}
	return max(work, 1)
}

func findEncodeIndex(rendition int, output media.Output) int {
	if output.Effort == media.EffortEconomy {
		return economyIndex + rendition
	}
	return encodeIndex + rendition
}

func countSourcePixels(info *media.SegmentInfo) float64 {
	return float64(info.Width) * float64(info.Height) * float64(info.FrameCount)
}

// addSlice adds what a slice uses regardless of its outputs.
func (u *usage) addSlice(info *media.SegmentInfo, slice media.Slice) {
	u[decodeIndex] += countSourcePixels(info) * info.ComputeDecodeShare(slice)
	if !slice.IsWhole() {
		u[sliceIndex] += countSlicePixels(info)
	}
}

func (u *usage) addOutput(rendition int, output media.Output, frames media.FrameRange) {
	pixelCount := float64(output.Width) * float64(output.Height) * float64(output.SelectFrames(frames).Count())
	if u[findEncodeIndex(rendition, output)] += pixelCount; output.Effort == media.EffortSlow {
		u[slowIndex] += pixelCount
	}
}

// unitUsage and unitWork fix the scale of Costs.
var unitUsage, unitWork = func() (u usage, pixelCount float64) {
	info := media.SegmentInfo{Format: media.Format{Width: 1920, Height: 1080, FrameRate: 60}, FrameCount: 240}
	u.addSlice(&info, wholeSegment)
	for rendition, output := range media.NewDefaultLadder().Fit(info.Format) {
		u.addOutput(rendition, output, info.FindFrames(wholeSegment))
		pixelCount += float64(output.CountPixels(info.FrameCount))
	}
	return u, pixelCount
}()

func (c *Costs) normalize() {
	factor := unitWork / c.computeWork(&unitUsage)
	for index := range c {
		c[index] *= factor
	}
}
