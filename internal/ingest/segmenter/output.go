package segmenter

import (
	"cmp"
	"math"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// outputState is what the next segment inherits from those before it.
type outputState struct {
	index        int64
	startTicks   int64
	format       media.Format
	followsJump  bool
	lastAudioPTS int64
	stream       mpegts.Stream // Reused memory.
}

// emitReadySegments emits each cut segment whose audio has arrived or is overdue.
func (s *Segmenter) emitReadySegments(isFinal bool) error {
	for len(s.cuts) > 0 && (isFinal || s.audio.isComplete(s.cuts[0], s.clock)) {
		segment := s.buildSegment(s.cuts[0])
		s.cuts = s.cuts[1:]
		if len(segment.Data) > media.MaxSegmentSize {
			s.cuts, s.openIndex = nil, 0 // Later segments would follow a hole.
			s.video.discard(len(s.video.frames))
			return errSegmentTooLarge
		}
		if err := s.options.OnSegment(segment); err != nil {
			return err
		}
	}
	return nil
}

// buildSegment muxes the oldest cut segment and removes its frames from the queues.
func (s *Segmenter) buildSegment(c cut) Segment {
	output, stream := &s.output, &s.output.stream
	if output.index == 0 && s.options.FindStartTicks != nil {
		if ticks, exists := s.options.FindStartTicks(); exists {
			output.startTicks, output.lastAudioPTS = ticks, ticks-1
		}
	}
	first := s.video.frames[0]
	offset, durationTicks := output.startTicks-first.DTS, c.endDTS-first.DTS

	stream.Video = stream.Video[:0]
	for _, frame := range s.video.frames[:c.frameCount] {
		stream.Video = append(stream.Video, shiftFrame(frame.Frame, offset))
	}
	if !first.IsKeyframe {
		stream.Video[0].Data = first.parameters.insertInto(first.Data)
	}
	audioCount, droppedCount := s.selectAudio(first, c, offset)

	format := first.parameters.format
	format.FrameRate = chooseFrameRate(mpegts.EstimateFrameRate(stream.Video), cmp.Or(output.format.FrameRate, format.FrameRate), durationTicks)
	// The track list changes only where a discontinuity is possible, and not because a segment is too
	// short to hold an audio frame.
	if len(stream.Audio) > 0 && first.IsKeyframe {
		format.AudioCodec = mpegts.GetAudioCodec(stream.Audio[0].Data)
	} else if !first.IsKeyframe || durationTicks < second {
		format.AudioCodec = output.format.AudioCodec
	}
	stream.Layout = mpegts.NewLayout(output.index, format.AudioCodec != "")
	segment := Segment{
		Data: mpegts.Mux(s.options.GetBuffer(), *stream),
		Info: media.SegmentInfo{
			Format: format, Duration: mpegts.ConvertToDuration(durationTicks), FrameCount: c.frameCount,
			StartTicks: output.startTicks & mpegts.TimestampMask, Dependent: !first.IsKeyframe,
		},
		Discontinuity:          output.index > 0 && (output.followsJump || !isSameFormat(format, output.format)),
		KeyframeInterval:       mpegts.ConvertToDuration(max(s.previousGOPTicks, s.clock-s.keyframeClock)),
		DroppedAudioFrameCount: droppedCount,
	}
	output.index++
	output.startTicks += durationTicks
	output.format, output.followsJump = format, c.endsTimeline
	s.video.discard(c.frameCount)
	s.openIndex -= c.frameCount
	s.audio.discard(audioCount)
	return segment
}

// chooseFrameRate prefers the expected rate, if any, where a segment is too short to contradict it:
// with millisecond timestamps it takes about 2 s to tell 29.97 from 30.
func chooseFrameRate(measured, expected float64, durationTicks int64) float64 {
	if durationTicks < 2*second && math.Abs(measured-expected) < expected/10 {
		return expected
	}
	return cmp.Or(measured, expected, mpegts.DefaultFrameRate)
}

func shiftFrame(frame mpegts.Frame, offset int64) mpegts.Frame {
	frame.PTS += offset
	frame.DTS += offset
	return frame
}

func isSameFormat(a, b media.Format) bool {
	a.FrameRate = b.FrameRate
	return a == b
}
