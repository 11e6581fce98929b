package ffmpeg

import (
	"fmt"
	"math"
	"strconv"

	"github.com/pocket-arena/sparecast/internal/media"
)

// journal/bundled-encoding.md has the measurements behind each value.
const (
	// rateParameters apply to every preset. With stitchable, the parameter sets do not depend on the pictures.
	rateParameters = "stitchable=1:scenecut=0:aq-mode=2:qcomp=0.5"
	// tunedParameters turn the preset superfast into one with the picture of veryfast.
	tunedParameters = "mbtree=1:b-adapt=0:weightp=0:weightb=0:direct=temporal:deadzone-inter=14:deadzone-intra=14:deblock=-1,-1"
	// lowDelayParameters cost 1 to 2% of the bitrate. Frame threads would each hold back a frame.
	lowDelayParameters = "rc-lookahead=4:sync-lookahead=0:sliced-threads=1"
	// A wider search costs almost nothing in a small picture, and gains least in a large one.
	smallOutputPixels, largeOutputPixels = 320 * 180, 960 * 540

	// constantRateFactor is the quality at which an output stays while that needs less than its bitrate.
	// A still picture has most of its bitrate to spare, and viewers have time to read its text.
	constantRateFactor, stillRateFactor = 23, 19
	minBufferSeconds                    = 0.6
	// A keyframe gets the credit that it needs beyond refillSeconds, which x264 lends it from the next
	// frames anyway. All are seconds of the bitrate.
	refillSeconds, minCreditSeconds, maxCreditSeconds = 0.08, 0.03, 1
	// maxExcessShare is how far a keyframe's credit may take a slice above its bitrate. The BANDWIDTH of
	// a multivariant playlist allows 25% for this and MPEG-TS.
	maxExcessShare = 0.1
	// Above quantizer 51, x264 drops coefficients. That keeps noise within the ladder's bitrates, and turns
	// a slate or a flash gray at a bitrate below lowBitrate, or lowPixelBitrate per pixel.
	lowBitrate, lowPixelBitrate = 100_000, 1
	// A fixed pattern puts B-frames on flashes, for which rate control then chooses a quantizer above 51.
	// So x264 places the B-frames itself below adaptivePixelBitrate per pixel and 30 fps.
	adaptivePixelBitrate = 1.84
	// Below flashBitrate it also stops at maxVisibleQuantizer, above which it drops the mean of a block too,
	// and has the reference frames to predict a flash from the previous one.
	flashBitrate, maxVisibleQuantizer = 250_000, 63

	// Runs of three B-frames cost a fifth more CPU than single ones. They gain nothing in fast motion,
	// and up to 20% of the bitrate in calm pictures. Those have a keyframe of more than
	// calmKeyframeSeconds, or a share of B-frames above calmBFrameShare in the source.
	calmKeyframeSeconds, calmBFrameShare = 0.25, 0.73
)

// contentHints are what the source's own encoding says about its pictures. They replace a first pass.
type contentHints struct {
	// keyframeSeconds is how many seconds of the bitrate the first frame is expected to need.
	keyframeSeconds float64
	// keyframeShare is that as a share of the slice.
	keyframeShare float64
	bFrameShare   float64
	// motionBitrate is the video bitrate of the source segment without one keyframe, or math.MaxInt32 if it is unknown.
	motionBitrate int
}

func (t *track) measureContent(info media.SegmentInfo, frames media.FrameRange) contentHints {
	keyframeSize, otherSize := measurePictureSize(t.frames[t.findKeyframe(frames.Start)]), 0
	for _, frame := range t.listPresented(frames)[1:] {
		if !frame.IsKeyframe {
			otherSize += measurePictureSize(frame)
		}
	}
	bFrameCount, latestPTS := 0, t.stream.Video[0].PTS
	for _, frame := range t.stream.Video {
		if latestPTS = max(latestPTS, frame.PTS); frame.PTS < latestPTS {
			bFrameCount++
		}
	}
	keyframeShare := float64(keyframeSize) / float64(max(1, keyframeSize+otherSize))
	motionBitrate := math.MaxInt32
	if info.VideoSize > 0 {
		motionBitrate = int(8 * float64(max(0, info.VideoSize-keyframeSize)) / info.Duration.Seconds())
	}
	return contentHints{
		motionBitrate:   motionBitrate,
		keyframeSeconds: keyframeShare * media.ConvertToDuration(t.stepTicks*int64(frames.Count())).Seconds(),
		keyframeShare:   keyframeShare,
		bFrameShare:     float64(bFrameCount) / float64(len(t.stream.Video)),
	}
}

// estimateContent returns the hints for a segment of which only the first frame has arrived. sourceBitrate may be 0.
func estimateContent(first media.Sample, sourceBitrate int) contentHints {
	if sourceBitrate <= 0 {
		return contentHints{motionBitrate: math.MaxInt32}
	}
	keyframeShare := min(1, 8*float64(measurePictureSize(first))/float64(sourceBitrate)/media.TargetDuration.Seconds())
	return contentHints{
		keyframeShare: keyframeShare, keyframeSeconds: keyframeShare * media.TargetDuration.Seconds(), motionBitrate: int((1 - keyframeShare) * float64(sourceBitrate)),
	}
}

// buildX264Arguments caps a constant quality, because an average bitrate starts each segment with a
// guess, which shows as a pulse.
//
// x264 steers its buffer toward half full, so the first frames may spend what it holds above that.
// More than the keyframe needs would make them better than the rest, and less would make them worse.
func buildX264Arguments(preset string, plan outputPlan, pass pass) []string {
	creditSeconds, maxRate := min(max(minCreditSeconds, plan.keyframeSeconds-refillSeconds), maxCreditSeconds), float64(plan.Bitrate)
	if creditSeconds > minCreditSeconds { // The other frames pay for it.
		maxRate *= min(1, 1+maxExcessShare-plan.keyframeShare*creditSeconds/plan.keyframeSeconds)
	}
	bufferSeconds := max(minBufferSeconds, 2.5*creditSeconds)
	parameters := fmt.Sprintf("%s:vbv-init=%.3f", rateParameters, 0.5+creditSeconds/bufferSeconds)
	isReference := pass == passReference
	if !isReference && needsQuantizerLimit(plan) {
		parameters += fmt.Sprint(":qpmax=", maxQuantizer)
	} else if (pass == passFirst || pass == passBlurred) && mayLoseFlashes(plan) {
		parameters += fmt.Sprint(":qpmax=", maxVisibleQuantizer)
	}
	switch {
	case preset == DefaultPreset || (plan.IsEconomy && preset != presets[0]):
		preset, parameters = "superfast", parameters+":"+tunedParameters+":"+selectAnalysis(plan)
		if !isReference && needsAdaptiveBFrames(plan) {
			parameters += ":b-adapt=1"
		}
		if !isReference && mayLoseFlashes(plan) {
			parameters += ":ref=3:mixed-refs=1"
		}
	case plan.reorderDepth == 0:
		parameters += ":bframes=0"
	case plan.reorderDepth == 1:
		parameters += ":b-pyramid=none"
	}
	if plan.isLowDelay {
		parameters += fmt.Sprintf(":%s:bframes=%d", lowDelayParameters, min(plan.reorderDepth, 1))
	}
	rateFactor, rateShare := constantRateFactor, 1.0
	if isReference {
		rateShare = referenceRateShare
	}
	if plan.keyframeSeconds > calmKeyframeSeconds {
		rateFactor = stillRateFactor
	}
	return []string{
		"-preset", preset, "-crf", strconv.Itoa(rateFactor), "-bufsize", strconv.Itoa(int(rateShare * float64(plan.Bitrate) * bufferSeconds)),
		"-maxrate", strconv.Itoa(int(rateShare * maxRate)), "-a53cc", "0", "-x264-params", parameters,
	}
}

// needsQuantizerLimit reports whether an output's bitrate is low, and the source's, scaled to the output, is too.
// If only the ladder's bitrate is low, the source may have noise, which the limit would take far above that bitrate.
func needsQuantizerLimit(plan outputPlan) bool {
	uncapped := plan.Output
	uncapped.Bitrate = math.MaxInt32
	scaledBitrate := uncapped.LimitBitrate(plan.source, plan.motionBitrate).Bitrate
	return plan.Bitrate < getLowBitrate(plan.Output) && float64(scaledBitrate) <= max(lowBitrate, (1+maxExcessShare)*float64(plan.Bitrate))
}

// needsAdaptiveBFrames reports whether an output without a quantizer limit would lose the B-frames of flashes.
func needsAdaptiveBFrames(plan outputPlan) bool {
	rateFactor := max(1, plan.GetFrameRate(plan.source.FrameRate)/30)
	return !needsQuantizerLimit(plan) && float64(plan.Bitrate) < adaptivePixelBitrate*rateFactor*float64(plan.Width*plan.Height)
}

// mayLoseFlashes reports whether an output without a quantizer limit would lose flashes of a detailed picture.
func mayLoseFlashes(plan outputPlan) bool {
	return needsAdaptiveBFrames(plan) && plan.Bitrate < flashBitrate
}

func getLowBitrate(output media.Output) int {
	return max(lowBitrate, lowPixelBitrate*output.Width*output.Height)
}

func selectAnalysis(plan outputPlan) string {
	analysis, bFrameCount, calmBFrameCount := "rc-lookahead=10:subme=2:me=hex:partitions=i8x8", 1, 3
	isCalm := plan.keyframeSeconds > calmKeyframeSeconds || plan.bFrameShare > calmBFrameShare
	switch pixelCount := plan.Width * plan.Height; {
	case plan.IsEconomy && pixelCount > smallOutputPixels:
		analysis, bFrameCount, calmBFrameCount = "rc-lookahead=4:subme=1:partitions=i8x8", 0, 1
	case plan.IsEconomy:
	case pixelCount <= smallOutputPixels:
		analysis, bFrameCount = "rc-lookahead=10:subme=3:me=hex:partitions=p8x8,i8x8,i4x4", 2
	case isCalm && pixelCount >= largeOutputPixels: // This pays for the B-frames.
		analysis = "rc-lookahead=10:subme=1:me=hex:partitions=i8x8,i4x4"
	}
	if isCalm {
		bFrameCount = calmBFrameCount
	}
	if plan.reorderDepth < maxOutputReorderDepth {
		bFrameCount = min(bFrameCount, plan.reorderDepth)
	}
	return fmt.Sprintf("%s:bframes=%d", analysis, bFrameCount)
}
