package scheduler

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
)

// The indexes of Costs and usage.
const (
	decodeIndex  = iota // Per source pixel.
	sliceIndex          // Per countSlicePixels.
	encodeIndex         // Per output pixel of the smallest size class, followed by the others.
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
	for sizeClass := range media.MaxRenditionCount {
		costs.setEncodeCost(sizeClass, 1)
	}
	return costs
}

// NewCodecCosts returns the costs of x264 behind FFmpeg's decoder.
func NewCodecCosts() (costs Costs) {
	costs[decodeIndex], costs[sliceIndex], costs[slowIndex] = 0.135, 2.2, initialSlowCost
	for sizeClass, cost := range [media.MaxRenditionCount]float64{1.25, 0.82, 0.82, 0.69, 0.69, 0.69, 0.69, 0.69} {
		costs.setEncodeCost(sizeClass, cost)
	}
	return costs
}

func (c *Costs) setEncodeCost(sizeClass int, cost float64) {
	const economyShare = 0.63
	c[encodeIndex+sizeClass], c[economyIndex+sizeClass] = cost, economyShare*cost
}

// EstimateWork appends the work that each output adds to one segment, lowest first. The first includes the decode.
func (c *Costs) EstimateWork(works []float64, info media.SegmentInfo, outputs []media.Output) []float64 {
	for rendition, output := range outputs {
		works = append(works, c.estimateJobWork(&info, rendition, output))
	}
	return works
}

func (c *Costs) estimateJobWork(info *media.SegmentInfo, rendition int, output media.Output) float64 {
	cost := c[findEncodeIndex(output)]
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

// sizeClassLimits are the pixels per frame between 160p, 360p, 480p, 720p, 1080p, 1440p, 2160p and above. The cost of a pixel follows
// the picture's size, whatever ladder that is in. The classes of the default ladder are its indexes, which release 0.3 reports.
var sizeClassLimits = [media.MaxRenditionCount - 1]int{100_000, 300_000, 600_000, 1_400_000, 2_800_000, 5_500_000, 9_000_000}

func findEncodeIndex(output media.Output) int {
	sizeClass, _ := slices.BinarySearch(sizeClassLimits[:], output.Width*output.Height)
	if output.Effort == media.EffortEconomy {
		return economyIndex + sizeClass
	}
	return encodeIndex + sizeClass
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

func (u *usage) addOutput(output media.Output, frames media.FrameRange) {
	pixelCount := float64(output.Width) * float64(output.Height) * float64(output.SelectFrames(frames).Count())
	if u[findEncodeIndex(output)] += pixelCount; output.Effort == media.EffortSlow {
		u[slowIndex] += pixelCount
	}
}

// unitUsage and unitWork fix the scale of Costs.
var unitUsage, unitWork = func() (u usage, pixelCount float64) {
	info := media.SegmentInfo{Format: media.Format{Width: 1920, Height: 1080, FrameRate: 60}, FrameCount: 240}
	u.addSlice(&info, wholeSegment)
	for _, output := range media.NewDefaultLadder().Fit(info.Format) {
		u.addOutput(output, info.FindFrames(wholeSegment))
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
