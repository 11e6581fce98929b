package h264

import (
	"math"
	"slices"

	"github.com/pocket-arena/sparecast/internal/media"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// UnwrapOrderCounts makes the picture order count increase across lost frames, and reports whether it replaced the
// Data of any frame. A slice header holds only the low bits of that count, so a loss can make it appear to go back.
// A decoder then returns the pictures before the loss too late, and discards some after it.
//
// All frames from the loss to the next IDR picture get the same offset, so those that are intact decode as before.
func UnwrapOrderCounts(frames []media.Sample, frameRate float64) (hasChanged bool) {
	var parser PictureParser
	var previous frameRun
	var offset int64
	start, maxRank, hasReference := 0, 0, false
	for index, rank := range RankByPTS(frames) {
		hasReference = hasReference || !IsDisposable(frames[index])
		if maxRank = max(maxRank, rank); maxRank > index || !hasReference && index < len(frames)-1 {
			continue
		}
		runFrames, parserBeforeRun := frames[start:index+1], parser
		start, hasReference, parserBeforeRun.Parameters.pps = index+1, false, slices.Clone(parser.Parameters.pps)
		hasIDR := slices.ContainsFunc(runFrames, func(frame media.Sample) bool { return frame.IsKeyframe })
		if hasIDR {
			offset = 0
		}
		shiftOrderCounts(runFrames, parser.sps, offset)
		run := parser.parseRun(runFrames)
		if !hasIDR && run.isWrappedAfter(previous, frameRate) {
			// A reference picture is placed relative to the previous one, so the least step is the safest.
			step := previous.last.order + 2 - run.first.order
			shiftOrderCounts(runFrames, parser.sps, step)
			parser, offset, hasChanged = parserBeforeRun, offset+step, true
			run = parser.parseRun(runFrames)
		}
		previous = run
	}
	return hasChanged
}

// frameRun describes frames that are consecutive in both decode and presentation order. It includes a
// reference picture, because the order counts up to that one are all relative to the previous run.
type frameRun struct {
	first, last       Picture // In presentation order.
	firstPTS, lastPTS int64
	minOrder          int64
	// firstFrameNumber is the frame_num of the first frame in decode order, and nextFrameNumber that of the following run.
	firstFrameNumber, nextFrameNumber int
}

func (p *PictureParser) parseRun(frames []media.Sample) (run frameRun) {
	for index, frame := range frames {
		picture := p.Parse(frame.Data)
		if !picture.hasOrder || picture.orderMask == 0 {
			run.firstPTS, run.lastPTS, run.first, run.last = math.MinInt64, math.MaxInt64, Picture{}, Picture{}
			continue
		}
		if index == 0 {
			run.firstFrameNumber, run.minOrder = p.previous.frameNumber, picture.order
		}
		run.minOrder = min(run.minOrder, picture.order)
		if index == 0 || frame.PTS < run.firstPTS {
			run.first, run.firstPTS = picture, frame.PTS
		}
		if index == 0 || frame.PTS > run.lastPTS {
			run.last, run.lastPTS = picture, frame.PTS
		}
		if run.nextFrameNumber = p.previous.frameNumber; picture.isReference {
			run.nextFrameNumber = (run.nextFrameNumber + 1) & (16<<p.sps.Log2MaxFrameNumMinus4 - 1)
		}
	}
	return run
}

// isWrappedAfter reports whether the order count fails to increase because frames were lost. In a valid stream
// it goes back only after memory_management_control_operation 5, which frame_num 1 follows.
func (r frameRun) isWrappedAfter(previous frameRun, frameRate float64) bool {
	decrease := previous.last.order - r.first.order
	if !previous.last.hasOrder || !r.first.hasOrder || r.minOrder > previous.last.order {
		return false
	}
	frameCount := int64(math.Round(float64(r.firstPTS-previous.lastPTS) * frameRate / media.TicksPerSecond))
	isPredicted := frameCount > 1 && (2*frameCount+decrease)&r.first.orderMask == 0
	return isPredicted || r.firstFrameNumber != previous.nextFrameNumber && r.firstFrameNumber != 1
}

// shiftOrderCounts replaces each frame's Data with a copy in which pic_order_cnt_lsb is higher by offset.
func shiftOrderCounts(frames []media.Sample, sps *h264syntax.SPS, offset int64) {
	if offset != 0 && sps != nil && sps.PicOrderCntType == 0 {
		shiftSliceHeaders(frames, sps, 0, int(offset))
	}
}
