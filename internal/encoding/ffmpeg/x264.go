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
	// lowDelayParameters cost 1 to 2% of the bitrate. Frame threads would each hold back a frame.
	lowDelayParameters = "rc-lookahead=4:sync-lookahead=0:sliced-threads=1"
	// Without force-cfr, x264 holds a frame to learn its duration.
	noLookaheadParameters = "rc-lookahead=0:force-cfr=1"

	// constantRateFactor is the quality at which an output stays while that needs less than its bitrate.
	// A still picture has most of its bitrate to spare, and viewers have time to read its text.
	constantRateFactor, stillRateFactor = 23, 16
	// x264 gives one frame only a part of the buffer, so that holds bufferCreditRatio times the keyframe's credit, up
	// to longBufferSeconds. minCreditRatio keeps vbv-init below 1, above which x264 reads it as kilobits.
	minBufferSeconds, longBufferSeconds, bufferCreditRatio, minCreditRatio = 0.6, 2.5, 6, 2.5
	// A keyframe gets the credit that it needs beyond refillSeconds, which x264 lends it from the next
	// frames anyway. All are seconds of the bitrate.
	refillSeconds, minCreditSeconds, maxCreditSeconds = 0.08, 0.03, 1
	// maxExcessShare is how far a keyframe's credit may take a slice above its bitrate. The BANDWIDTH of
	// a multivariant playlist allows 25% for this and MPEG-TS.
	maxExcessShare = 0.1
	// Above quantizer 51, x264 drops coefficients. That keeps noise within the ladder's bitrates, and turns
	// a slate or a flash gray at a bitrate below lowBitrate, or lowPixelBitrate per pixel.
	lowBitrate, lowPixelBitrate = 100_000, 1
	// x264 charges its version SEI to the first frame, although a result omits it. At a very low bitrate that empties the
	// buffer, and the keyframe gets a quantizer that changes the brightness of a flat picture.
	versionSEIBits = 6000
	// A fixed pattern puts B-frames on flashes, for which rate control then chooses a quantizer above 51.
	// So x264 places the B-frames itself below adaptivePixelBitrate per pixel and 30 fps.
	adaptivePixelBitrate = 1.84
	// Below flashBitrate it also stops at maxVisibleQuantizer, above which it drops the mean of a block too,
	// and has the reference frames to predict a flash from the previous one.
	flashBitrate, maxVisibleQuantizer = 250_000, 63
)

// buildX264Arguments caps a constant quality, because an average bitrate starts each segment with a
// guess, which shows as a pulse.
//
// x264 steers its buffer toward half full, so the first frames may spend what it holds above that.
// More than the keyframe needs would make them better than the rest, and less would make them worse.
func buildX264Arguments(preset string, plan outputPlan, pass pass) []string {
	creditSeconds, maxRate := min(max(minCreditSeconds, plan.keyframeSeconds-refillSeconds), maxCreditSeconds), float64(plan.Bitrate)
	maxBufferSeconds := math.Inf(1)
	if plan.isLowDelay { // One part may empty the buffer, and checkVideoSize must accept it.
		maxBufferSeconds = minBurstSeconds * max(1, float64(getLowBitrate(plan.Output))/float64(plan.Bitrate))
		creditSeconds = min(creditSeconds, maxBufferSeconds/minCreditRatio)
	}
	if creditSeconds > minCreditSeconds { // The other frames pay for it.
		maxRate *= min(1, 1+maxExcessShare-plan.keyframeShare*creditSeconds/plan.keyframeSeconds)
	}
	if needsQuantizerLimit(plan) {
		creditSeconds = min(creditSeconds+versionSEIBits/float64(plan.Bitrate), maxBufferSeconds/minCreditRatio)
	}
	bufferSeconds := max(minBufferSeconds, min(bufferCreditRatio*creditSeconds, longBufferSeconds, maxBufferSeconds), minCreditRatio*creditSeconds)
	parameters := fmt.Sprintf("%s:vbv-init=%.3f", rateParameters, 0.5+creditSeconds/bufferSeconds)
	isReference := pass == passReference
	switch {
	case !isReference && needsQuantizerLimit(plan) && plan.isLowDelay && plan.classify() == contentStill:
		parameters += fmt.Sprint(":qpmax=", coarseQuantizer) // A stream's later keyframes find the buffer only half full.
	case !isReference && needsQuantizerLimit(plan):
		parameters += fmt.Sprint(":qpmax=", maxQuantizer)
	case (pass == passFirst || pass == passBlurred) && mayLoseFlashes(plan):
		parameters += fmt.Sprint(":qpmax=", maxVisibleQuantizer)
	case pass == passCoarse || pass == passCoarsest:
		parameters += fmt.Sprint(":qpmax=", maxVisibleQuantizer+int(pass-passBlurred))
	}
	switch {
	case preset == DefaultPreset || (plan.Effort == media.EffortEconomy && preset != presets[0]):
		preset, parameters = "superfast", parameters+":"+buildTunedParameters(plan, !isReference && needsAdaptiveBFrames(plan))
		if !isReference && mayLoseFlashes(plan) {
			parameters += ":ref=3:mixed-refs=1"
		}
	default:
		parameters += limitReordering(plan)
	}
	if plan.isLowDelay {
		parameters += fmt.Sprintf(":%s:bframes=%d", lowDelayParameters, min(plan.reorderDepth, selectAnalysis(plan).bFrameCount, 1))
	}
	if plan.omitsLookahead {
		parameters += ":" + noLookaheadParameters
	}
	rateFactor, rateShare := constantRateFactor, 1.0
	if isReference {
		rateShare = referenceRateShare
	}
	if plan.classify() == contentStill {
		rateFactor = stillRateFactor
	}
	return []string{
		"-preset", preset, "-crf", strconv.Itoa(rateFactor), "-bufsize", strconv.Itoa(int(rateShare * float64(plan.Bitrate) * bufferSeconds)),
		"-maxrate", strconv.Itoa(int(rateShare * maxRate)), "-a53cc", "0", "-x264-params", parameters,
	}
}

// limitReordering returns the parameters that keep a preset of x264 within the depth that the timestamps allow.
func limitReordering(plan outputPlan) string {
	return [...]string{0: ":bframes=0", 1: ":b-pyramid=none", maxOutputReorderDepth: ""}[plan.reorderDepth]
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
