package ffmpeg

import (
	"context"
	"fmt"

	"github.com/Eyevinn/mp4ff/avc"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
)

// A lookahead of maxLookahead frames gains 2 to 8% of the bitrate for little CPU time, but its frames are most of a job's
// memory. So it takes what the decoder leaves of a slot's 256 MiB. journal/encoder-effort.md has the measurements.
const (
	minLookahead, maxLookahead = 4, 20
	// In fast motion little of a frame survives further, and the frames beyond these cost 5% of x264's time.
	motionLookahead, economyLookahead = 12, 7
	// sharedMemory is what the decoder and the lookahead may take together.
	sharedMemory = 196 << 20
	// maxDecoderMemory keeps the products of an invalid SPS from overflowing.
	maxDecoderMemory = 1 << 40
	// lookaheadFrameSize is the memory of one frame of lookahead in every output of a ladder up to ladderPixels.
	lookaheadFrameSize, ladderPixels = 8_000_000, 1280 * 720
	// With minLookahead, each pixel of a pipeline's outputs beyond the default ladder's takes outputPixelSize bytes.
	ladderTotalPixels, outputPixelSize = 1_610_000, 45
	// Runs of three B-frames take the memory of that many such frames.
	longRunFrameCount = 5
	// The decoder and the filters hold workingFrameCount frames besides the references, each with frameOverhead for motion vectors.
	workingFrameCount, frameOverhead = 5, 1.6
)

// estimateDecoderMemory returns the bytes that decoding takes for the SPS in a frame, or 0 if it has none.
func estimateDecoderMemory(frame media.Sample) int {
	unit := findSPS(frame)
	if unit == nil {
		return 0
	}
	sps, err := avc.ParseSPSNALUnit(unit, false)
	if err != nil {
		return 0
	}
	const maxChromaFormat = 3
	samplesPerPixel := [maxChromaFormat + 1]float64{1.5, 1.5, 2, 3}[min(sps.ChromaFormatIDC, maxChromaFormat)]
	sampleSize := float64(1 + min(sps.BitDepthLumaMinus8, 1))
	frameCount := float64(workingFrameCount + min(sps.NumRefFrames, maxSourceReorderDepth))
	return int(min(maxDecoderMemory, float64(sps.Width)*float64(sps.Height)*samplesPerPixel*sampleSize*frameOverhead*frameCount))
}

// selectLookahead does not depend on the other outputs of a bundle, so a result does not either.
func selectLookahead(plan outputPlan) int {
	frameCount := (sharedMemory - plan.decoderMemory) * ladderPixels / lookaheadFrameSize / max(ladderPixels, plan.Width*plan.Height)
	switch {
	case plan.classify() != contentMotion:
		frameCount = min(frameCount, maxLookahead) - longRunFrameCount
	case mayLoseFlashes(plan):
	case plan.Effort == media.EffortEconomy:
		frameCount = min(frameCount, economyLookahead)
	case plan.Effort == media.EffortFull:
		frameCount = min(frameCount, motionLookahead)
	}
	return min(max(frameCount, minLookahead), maxLookahead)
}

// reserveMemory waits until Options.SpareMemory has what a pipeline from the source of firstFrame to outputs needs beyond a slot.
// If it never will, the error is an input error: servers then try other workers, starting with the one that encoded the channel's latest segment.
func (e *Encoder) reserveMemory(ctx context.Context, firstFrame media.Sample, outputs []media.Output) (release func(), err error) {
	encoderMemory := minLookahead*lookaheadFrameSize + outputPixelSize*max(0, countFramePixels(outputs)-ladderTotalPixels)
	excess := int64(estimateDecoderMemory(firstFrame) + encoderMemory - sharedMemory)
	switch {
	case excess <= 0 || e.options.SpareMemory == 0:
		return func() {}, nil
	case excess > e.options.SpareMemory:
		return nil, fmt.Errorf("%w: its size, reference frames and renditions need %d MiB beyond a slot, and this worker has %d MiB; raise its memory limit or lower --slots",
			encoder.ErrInput, excess>>20, e.options.SpareMemory>>20)
	}
	if err := e.spareMemory.Acquire(ctx, excess); err != nil {
		return nil, fmt.Errorf("%w: wait for memory: %w", errInterrupted, err)
	}
	return func() { e.spareMemory.Release(excess) }, nil
}

func countFramePixels(outputs []media.Output) (count int) {
	for _, output := range outputs {
		count += output.Width * output.Height
	}
	return count
}
