package mp4

import (
	"math"
	"slices"
	"sort"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
)

// Chromium ends playback at a damaged slice or a missing reference frame. So a file omits the damaged frames, and has
// generated references at its start and after each loss. See journal/bugs/mp4-after-lost-frames.md.

// maxGeneratedRatio bounds the generated frames for each frame of the segments.
const maxGeneratedRatio = 4

// restartDecoding returns frames that decode without an error. sourceIndexes has the index in frames of each, or -1 for a generated one.
func restartDecoding(frames []media.Sample, frameTicks int64) (result []media.Sample, sourceIndexes []int) {
	var earlier []media.Sample
	highestPTS := int64(math.MinInt64)
	for _, run := range h264.SplitAtLosses(frames) {
		restarted := run.Frames
		if earlier == nil { // The first picture fills the time of damaged ones.
			firstPTS := slices.MinFunc(restarted, media.ComparePTS).PTS
			restarted[slices.IndexFunc(restarted, func(frame media.Sample) bool { return frame.PTS == firstPTS })].PTS = slices.MinFunc(frames, media.ComparePTS).PTS
		}
		switch {
		case earlier != nil && slices.MaxFunc(restarted, media.ComparePTS).PTS <= highestPTS:
			continue // B-frames that lack a reference, and whose time an intact frame has ended.
		case !restarted[0].IsKeyframe && len(result) <= maxGeneratedRatio*len(frames):
			restarted = hideRecovery(earlier, restarted, highestPTS, frameTicks)
		}
		result = append(result, restarted...)
		sourceIndexes = append(append(sourceIndexes, slices.Repeat([]int{-1}, len(restarted)-len(run.Frames))...), run.Indexes...)
		earlier, highestPTS = restarted, max(highestPTS, slices.MaxFunc(restarted, media.ComparePTS).PTS)
		frameTicks = 1 // The edit list hides only the start. A picture of one tick is too short to be displayed.
	}
	return result, sourceIndexes
}

// hideRecovery prepends the references that frames lack after earlier, whose last PTS is highestPTS. Those and the pictures
// that are still recovering move before the first later PTS, frameTicks apart. The first correct picture fills their time.
func hideRecovery(earlier, frames []media.Sample, highestPTS, frameTicks int64) []media.Sample {
	startPTS := int64(math.MaxInt64)
	for _, frame := range frames {
		if frame.PTS > highestPTS {
			startPTS = min(startPTS, frame.PTS)
		}
	}
	var parser h264.PictureParser
	var pictures []h264.Picture
	for _, frame := range frames {
		if frame.IsKeyframe {
			break
		}
		pictures = append(pictures, parser.Parse(frame.Data))
	}
	correctPTS := startPTS
	if index := sort.Search(len(pictures), func(index int) bool { return h264.IsRecovered(pictures[:index+1]) }); pictures[0].IsRecoveryPoint && index < len(frames) {
		correctPTS = max(startPTS, frames[index].PTS)
	}
	if prefix, err := h264.PrependCopies(earlier, frames); err == nil {
		for index := range prefix {
			prefix[index].DTS = frames[0].DTS
		}
		frames = slices.Concat(prefix, frames)
	}
	var moved []int
	for index, frame := range frames {
		if frame.PTS <= correctPTS {
			moved = append(moved, index)
		}
	}
	lastIndex := moved[len(moved)-1]
	slices.SortStableFunc(moved, func(a, b int) int { return media.ComparePTS(frames[a], frames[b]) })
	for rank, index := range moved {
		frames[index].PTS = startPTS - int64(len(moved)-1-rank)*frameTicks
	}
	for index, nextDTS := lastIndex, int64(math.MaxInt64); index >= 0; index-- {
		nextDTS = min(frames[index].DTS, frames[index].PTS, nextDTS-frameTicks)
		frames[index].DTS = nextDTS
	}
	return frames
}
