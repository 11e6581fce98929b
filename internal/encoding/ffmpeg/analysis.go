package ffmpeg

import (
	"fmt"
	"strings"

	"github.com/pocket-arena/sparecast/internal/media"
)

// journal/bundled-encoding.md, journal/encoder-effort.md and journal/encoder-cycles.md have the measurements behind each value.
const (
	// tunedParameters turn the preset superfast into one with the picture of veryfast. psy-rd applies only to media.EffortSlow.
	tunedParameters = "mbtree=1:weightp=0:weightb=0:deadzone-inter=11:deadzone-intra=11:deblock=-1,-1:dct-decimate=0:psy-rd=0.4,0"
	// stillParameters move bits from scrolling text to the keyframes, which stay on the screen.
	stillParameters = "qcomp=0.3:deadzone-intra=6:ref=2"
	// A wider search costs almost nothing in a small picture, and gains least in a large one.
	smallOutputPixels, mediumOutputPixels, largeOutputPixels = 320 * 180, 640 * 360, 960 * 540
)

// analysis is how x264 searches the frames of an output.
type analysis struct {
	bFrameCount int // In each run.
	// subpixelLevel and bFrameSubpixelLevel are x264's subme. B-frames are cheap in bits and dear in time.
	subpixelLevel, bFrameSubpixelLevel int
	search, partitions                 string // x264's me and partitions.
}

func selectAnalysis(plan outputPlan) analysis {
	kind, pixelCount, isEconomy := plan.classify(), plan.Width*plan.Height, plan.Effort == media.EffortEconomy
	isSmall, isLarge := pixelCount <= smallOutputPixels, pixelCount >= largeOutputPixels
	a := analysis{bFrameCount: 1, subpixelLevel: 2, bFrameSubpixelLevel: 1, search: "dia", partitions: "i8x8,i4x4"}
	switch {
	case plan.Effort == media.EffortSlow:
		a.subpixelLevel, a.bFrameSubpixelLevel, a.search, a.partitions = 7, 7, "hex", "p8x8,i8x8,i4x4"
	case isSmall && isEconomy:
		a.bFrameSubpixelLevel, a.search, a.partitions = 2, "hex", "i8x8"
	case isSmall:
		a = analysis{bFrameCount: 2, subpixelLevel: 3, bFrameSubpixelLevel: 3, search: "hex", partitions: "p8x8,i8x8,i4x4"}
	case mayLoseFlashes(plan) && !isEconomy:
		a.subpixelLevel, a.search = 3, "hex"
	case isEconomy && isLarge && kind == contentStill:
		a.subpixelLevel, a.bFrameSubpixelLevel = 0, 0
	case isEconomy:
		if a.subpixelLevel, a.partitions = 1, "i8x8"; pixelCount > mediumOutputPixels {
			a.bFrameCount = 0
		}
	case kind == contentStill:
		a.subpixelLevel = 1
	case isLarge:
		a.subpixelLevel = 1
	case pixelCount <= mediumOutputPixels:
		a.subpixelLevel, a.search = 3, "hex"
	}
	if kind != contentMotion { // Runs of three gain up to 30% of the bitrate.
		a.bFrameCount = 3
	}
	if plan.reorderDepth < maxOutputReorderDepth {
		a.bFrameCount = min(a.bFrameCount, plan.reorderDepth)
	}
	return a
}

// buildTunedParameters returns what turns the preset superfast into the default settings. With placesBFrames, x264
// chooses the B-frames, and otherwise they have a fixed pattern.
func buildTunedParameters(plan outputPlan, placesBFrames bool) string {
	a, direct := selectAnalysis(plan), "temporal"
	if plan.classify() != contentMotion { // Noise and text spoil the motion vectors from which temporal prediction starts.
		direct = "spatial"
	}
	parameters := fmt.Sprintf("%s:rc-lookahead=%d:direct=%s:me=%s:subme=%d:partitions=%s:bframes=%d",
		tunedParameters, selectLookahead(plan), direct, a.search, a.subpixelLevel, a.partitions, a.bFrameCount)
	if plan.classify() == contentStill {
		parameters += ":" + stillParameters
	}
	if placesBFrames {
		return parameters + ":b-adapt=1"
	}
	return parameters + ":b-adapt=0" + a.buildZones(plan.frameCount)
}

// buildZones returns the parameter that gives each run of B-frames its own subpixel level. x264 repeats its text in
// the first frame's SEI, and counts that against the bitrate, so it covers only frameCount frames.
func (a analysis) buildZones(frameCount int) string {
	var zones []string
	for start := 1; a.bFrameCount > 0 && start+a.bFrameCount < frameCount; start += a.bFrameCount + 1 {
		zones = append(zones, fmt.Sprintf("%d,%d,subme=%d", start, start+a.bFrameCount-1, a.bFrameSubpixelLevel))
	}
	if len(zones) == 0 || a.bFrameSubpixelLevel == a.subpixelLevel {
		return ""
	}
	return ":zones=" + strings.Join(zones, "/")
}
