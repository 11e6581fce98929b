package ffmpeg

import (
	"fmt"
	"strings"

	"github.com/pocket-arena/sparecast/internal/media"
)

// journal/bundled-encoding.md and journal/encoder-effort.md have the measurements behind each value.
const (
	// tunedParameters turn the preset superfast into one with the picture of veryfast.
	tunedParameters = "mbtree=1:weightp=0:weightb=0:deadzone-inter=14:deadzone-intra=14:deblock=-1,-1:dct-decimate=0"
	// A wider search costs almost nothing in a small picture, and gains least in a large one.
	smallOutputPixels, largeOutputPixels = 320 * 180, 960 * 540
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
	a := analysis{bFrameCount: 1, subpixelLevel: 3, bFrameSubpixelLevel: 1, search: "hex", partitions: "i8x8,i4x4"}
	switch {
	case isSmall && isEconomy:
		a.subpixelLevel, a.bFrameSubpixelLevel, a.partitions = 2, 2, "i8x8"
	case isSmall:
		a.bFrameCount, a.bFrameSubpixelLevel, a.partitions = 2, 3, "p8x8,i8x8,i4x4"
	case isEconomy:
		a = analysis{subpixelLevel: 1, bFrameSubpixelLevel: 1, search: "dia", partitions: "i8x8"}
	case kind == contentStill:
		a.subpixelLevel = 1
	case kind == contentDetail:
		a.subpixelLevel = 4
	case isLarge:
		a.partitions = "i8x8"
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
	if plan.classify() == contentDetail { // Noise spoils the motion vectors from which temporal prediction starts.
		direct = "spatial"
	}
	parameters := fmt.Sprintf("%s:rc-lookahead=%d:direct=%s:me=%s:subme=%d:partitions=%s:bframes=%d",
		tunedParameters, selectLookahead(plan), direct, a.search, a.subpixelLevel, a.partitions, a.bFrameCount)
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
