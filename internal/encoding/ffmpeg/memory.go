package ffmpeg

import (
	"github.com/Eyevinn/mp4ff/avc"

	"github.com/pocket-arena/sparecast/internal/media"
)

// A lookahead of maxLookahead frames gains 2 to 8% of the bitrate for no CPU time, but its frames are most of a job's
// memory. So it takes what the decoder leaves of a slot's 256 MiB. journal/encoder-effort.md has the measurements.
const (
	minLookahead, maxLookahead = 4, 20
	// sharedMemory is what the decoder and the lookahead may take together.
	sharedMemory = 196 << 20
	// lookaheadFrameSize is the memory of one frame of lookahead in every output of a ladder up to ladderPixels.
	lookaheadFrameSize, ladderPixels = 8_000_000, 1280 * 720
	// Runs of three B-frames, and the references of a slow preset, each take the memory of that many such frames.
	longRunFrameCount, slowFrameCount = 5, 6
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
	return int(min(sharedMemory, float64(sps.Width)*float64(sps.Height)*samplesPerPixel*sampleSize*frameOverhead*frameCount))
}

// selectLookahead does not depend on the other outputs of a bundle, so a result does not either.
func selectLookahead(plan outputPlan) int {
	frameCount := (sharedMemory - plan.decoderMemory) * ladderPixels / lookaheadFrameSize / max(ladderPixels, plan.Width*plan.Height)
	switch {
	case plan.Effort == media.EffortSlow:
		frameCount = min(frameCount, maxLookahead) - slowFrameCount
	case plan.classify() != contentMotion:
		frameCount = min(frameCount, maxLookahead) - longRunFrameCount
	}
	return min(max(frameCount, minLookahead), maxLookahead)
}
