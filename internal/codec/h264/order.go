package h264

import (
	"cmp"
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// maxReorderDepth is the most frames that H.264 lets precede a frame in decode order and follow it
	// in presentation order.
	maxReorderDepth = 16
	// UsualReorderDepth bounds that number for the encoders in use. It also bounds the inversions of
	// DTS that are repaired.
	UsualReorderDepth = 4
)

// RankByPTS returns each frame's index in presentation order.
func RankByPTS(frames []media.Sample) []int {
	return rankIndexes(len(frames), func(index int) int64 { return frames[index].PTS })
}

func rankIndexes(count int, getKey func(index int) int64) []int {
	order := make([]int, count)
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(getKey(a), getKey(b)) })
	ranks := make([]int, count)
	for rank, index := range order {
		ranks[index] = rank
	}
	return ranks
}

// RankFrames returns each frame's index in presentation order, and the most positions by which a
// frame is decoded after that index. The order is that of the slice headers, which decoders follow.
// Where they are unreadable, exceed the stream's reorder depth or have wrapped during a loss, it is that of the PTS.
func RankFrames(frames []media.Sample, pictures []Picture) (ranks []int, depth int) {
	measureDepth := func() {
		depth = 0
		for index, rank := range ranks {
			depth = max(depth, index-rank)
		}
	}
	if !slices.ContainsFunc(pictures, func(picture Picture) bool { return !picture.hasOrder }) {
		ranks = rankIndexes(len(pictures), func(index int) int64 { return pictures[index].order })
		if measureDepth(); depth <= max(pictures[0].ReorderDepth, UsualReorderDepth) && !hasWrappedOrder(frames, pictures) {
			return ranks, depth
		}
	}
	ranks = RankByPTS(frames)
	measureDepth()
	return ranks, depth
}

// hasWrappedOrder reports whether the slice headers contradict the PTS, but only across lost frames. A header
// holds only the low bits of its order, so the loss of a few frames can make that appear to go back.
func hasWrappedOrder(frames []media.Sample, pictures []Picture) (hasWrapped bool) {
	if !MayReorderFrames(pictures) && slices.IsSortedFunc(frames, media.ComparePTS) {
		return !slices.IsSortedFunc(pictures, func(a, b Picture) int { return cmp.Compare(a.order, b.order) })
	}
	indexes, presented := make([]int, len(frames)), make([]media.Sample, len(frames))
	for index, rank := range RankByPTS(frames) {
		indexes[rank], presented[rank].DTS = index, frames[index].PTS
	}
	frameTicks := EstimateFrameTicks(presented)                      // LimitDTSSteps may have spread the gap over most DTS.
	followsLoss := indexes[0] == 0 && frames[0].PTS != frames[0].DTS // A loss may precede frames.
	for rank := 1; rank < len(frames); rank++ {
		earlier, later := indexes[rank-1], indexes[rank]
		followsLoss = followsLoss && !pictures[earlier].isReference // An order is relative to the previous reference picture.
		// A stream that reorders frames delays the last one before a gap, unless it omits its composition times.
		if frames[later].PTS-frames[earlier].PTS >= 5*frameTicks/2 && frames[earlier].PTS != frames[earlier].DTS {
			for index := earlier; index < later; index++ {
				followsLoss = followsLoss || frames[index+1].DTS-frames[index].DTS > 3*frameTicks/2
			}
		}
		decrease := pictures[earlier].order - pictures[later].order
		if isRepetition := decrease == 0 && !pictures[later].isReference; decrease >= 0 && !isRepetition {
			// A short timestamp jump inside a run of B-frames gives a small decrease too, but not the one that the PTS predict.
			gapTicks := frames[later].PTS - frames[earlier].PTS
			isPredicted := (2*((gapTicks+frameTicks/2)/frameTicks)+decrease)&pictures[later].orderMask == 0
			if !followsLoss || decrease <= 2*UsualReorderDepth && gapTicks <= media.TicksPerSecond && !isPredicted {
				return false
			}
			hasWrapped = true
		}
	}
	return hasWrapped
}

// MayReorderFrames reports whether pictures holds a B-frame, or its SPS declares a reorder depth above 0.
func MayReorderFrames(pictures []Picture) bool {
	return slices.ContainsFunc(pictures, func(picture Picture) bool { return picture.isBFrame || picture.ReorderDepth > 0 })
}

// SortLastDTS restores a strictly increasing DTS after a frame was appended. Only the timestamps move,
// and the first frame's stays.
func SortLastDTS(count int, getDTS func(index int) *int64) {
	index := count - 1
	for ; index > 1 && *getDTS(index) < *getDTS(index - 1); index-- {
		*getDTS(index), *getDTS(index - 1) = *getDTS(index - 1), *getDTS(index)
	}
	for index = max(index, 1); index < count; index++ {
		*getDTS(index) = max(*getDTS(index), *getDTS(index - 1)+1)
	}
}

// OrderRestorer corrects the PTS in consecutive segments of a stream. The zero value is ready for use.
type OrderRestorer struct {
	// missingDelay is the reorder delay of a stream that has sent B-frames without composition times.
	// It also applies to that stream's segments without B-frames.
	missingDelay int64
}

// RestoreOrder derives every PTS from the DTS, which must increase, unless the PTS already increase
// in presentation order. It reports whether it did.
func (r *OrderRestorer) RestoreOrder(frames []media.Sample, pictures []Picture) bool {
	ranks, depth := RankFrames(frames, pictures)
	delays := make([]int64, len(frames)) // First the PTS in presentation order.
	equalCount := 0
	for index, rank := range ranks {
		if delays[rank] = frames[index].PTS; frames[index].PTS == frames[index].DTS {
			equalCount++
		}
	}
	isOrdered := true
	for rank := 1; rank < len(delays); rank++ {
		isOrdered = isOrdered && delays[rank] > delays[rank-1]
	}
	lacksCompositionTimes := 10*equalCount >= 9*len(frames)
	if lacksCompositionTimes && !isOrdered && depth > 0 {
		// The encoder's DTS precede the PTS that it omitted by its whole reorder depth.
		r.missingDelay = max(r.missingDelay, int64(max(depth, pictures[0].ReorderDepth))*EstimateFrameTicks(frames))
	}
	delay := r.missingDelay
	if isOrdered && (!lacksCompositionTimes || delay == 0) {
		return false
	}
	if !lacksCompositionTimes {
		slices.Sort(delays)
		for rank := range delays {
			delays[rank] -= frames[rank].DTS
		}
		slices.Sort(delays)
		delay = delays[len(delays)/2]
	}
	// As in an encoder, a PTS is the DTS of a later frame, so a gap in the DTS stays between the same frames.
	frameTicks := EstimateFrameTicks(frames)
	shift := int(min(max(0, (delay+frameTicks/2)/frameTicks), maxReorderDepth))
	for index, rank := range ranks {
		later := min(rank+shift, len(frames)-1)
		frames[index].PTS = frames[later].DTS + delay + int64(rank-later)*frameTicks
	}
	return true
}

// EstimateFrameTicks returns the nominal duration of a frame.
func EstimateFrameTicks(frames []media.Sample) int64 {
	return int64(media.TicksPerSecond / cmp.Or(media.EstimateFrameRate(frames), media.DefaultFrameRate))
}

// MeasureDTSExcess returns the most ticks by which a frame's DTS exceeds its PTS, or 0.
func MeasureDTSExcess(frames []media.Sample) (excess int64) {
	for _, frame := range frames {
		excess = max(excess, frame.DTS-frame.PTS)
	}
	return excess
}
