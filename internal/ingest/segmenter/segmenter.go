// Package segmenter cuts a live H.264 and AAC stream into MPEG-TS segments. It is a state machine:
// frames in, segments out, with no clock and no I/O.
//
// Invariants of the output:
//   - No segment is longer than media.MaxSegmentDuration.
//   - A segment starts with PAT, PMT, SPS and PPS, and with a keyframe unless it is Dependent.
//   - A Dependent segment holds no keyframe and never follows a discontinuity.
//   - Each segment starts at the tick at which the previous one ends, whatever the input's
//     timestamps do, so a player that ignores discontinuity tags still sees one timeline.
package segmenter

import (
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// MaxKeyframeInterval bounds the preroll that a job must decode before a Dependent segment.
const MaxKeyframeInterval = 15 * time.Second

// Durations in ticks.
const (
	second = mpegts.TicksPerSecond
	// firstStartTicks leaves room for the PCR and for audio that precedes the first video frame.
	firstStartTicks = 10 * second
	// A DTS step outside [-maxBackwardStep, maxFrameGap] is a jump. So is a step above maxSilentGap
	// during which the audio track, if there is one, did not continue.
	maxBackwardStep = second / 20
	maxSilentGap    = second
	maxFrameGap     = 4 * second
	// maxDTSShift bounds the correction for frames whose PTS precedes their DTS.
	maxDTSShift = second / 2
)

// Segment is one finished segment.
type Segment struct {
	Data []byte // MPEG-TS, owned by the receiver.
	Info media.SegmentInfo
	// Discontinuity is set after a timestamp jump or a change of format.
	Discontinuity bool
	// KeyframeInterval is the length of the latest GOP, or of the unfinished one if that is longer.
	KeyframeInterval time.Duration
	// DroppedAudioFrameCount counts frames whose timestamps were too far from the video's.
	DroppedAudioFrameCount int
}

// Options configures a Segmenter.
type Options struct {
	// OnSegment receives the segments in order. Its error is returned by the call that caused it.
	OnSegment func(Segment) error
	// GetBuffer, if set, supplies the memory to which each Segment.Data is appended.
	GetBuffer func() []byte
	// FindStartTicks, if set, is called before the first segment. It may return the 33-bit DTS at
	// which an earlier broadcast ends, for this one to continue.
	FindStartTicks func() (ticks int64, exists bool)
}

// Segmenter implements mpegts.FrameWriter. Only the low 33 bits of a timestamp count. After an
// error, Flush still emits the frames that were accepted.
type Segmenter struct {
	options    Options
	parameters parameterSets

	// video holds the frames of the segments in cuts, then, from openIndex on, those of the open
	// segment. The open segment spans less than maxSegmentTicks. It is empty only while the
	// Segmenter waits for a keyframe.
	video     frameQueue
	cuts      []cut
	openIndex int
	audio     audioTrack

	hasVideo      bool
	inputDTS      int64 // Of the latest video frame, unwrapped and otherwise unchanged.
	dtsShift      int64
	frameTicks    int64 // The latest ordinary DTS step.
	keyframeDelay int64 // PTS minus DTS of the latest keyframe.
	// clock is the video time since the first frame; a jump counts as one frame.
	clock, keyframeClock, previousGOPTicks int64

	output outputState
}

// New returns a Segmenter for one broadcast.
func New(options Options) (*Segmenter, error) {
	if options.OnSegment == nil {
		return nil, errors.New("segmenter option OnSegment is nil")
	}
	if options.GetBuffer == nil {
		options.GetBuffer = func() []byte { return nil }
	}
	return &Segmenter{
		options:    options,
		frameTicks: second / mpegts.DefaultFrameRate,
		output:     outputState{startTicks: firstStartTicks},
	}, nil
}

// WriteVideo takes an access unit, or parameter sets alone. It ignores frame.IsKeyframe. Frames
// before the first keyframe, and between a timestamp jump and the next keyframe, are dropped.
func (s *Segmenter) WriteVideo(frame mpegts.Frame) error {
	unit, err := s.parameters.readAccessUnit(frame.Data)
	if err != nil || unit.slices == nil {
		return err
	}
	s.audio.ticksSinceVideo = 0
	pts, dts := s.advanceClock(frame)
	if interval := mpegts.ConvertToDuration(s.clock - s.keyframeClock); interval > MaxKeyframeInterval {
		return fmt.Errorf("keyframe interval is at least %.2f s; the limit is %v s, and 2 s is recommended; "+
			"only IDR frames count, so turn off open GOP and intra refresh", interval.Seconds(), MaxKeyframeInterval.Seconds())
	}
	if unit.isKeyframe {
		s.previousGOPTicks, s.keyframeClock, s.keyframeDelay = s.clock-s.keyframeClock, s.clock, max(0, pts-dts)
	}
	s.dtsShift = min(max(s.dtsShift, dts-pts), maxDTSShift)
	dts -= s.dtsShift
	if open := s.getOpenFrames(); len(open) > 0 {
		dts = max(dts, open[len(open)-1].DTS+1)
	} else if !unit.isKeyframe {
		return s.emitReadySegments(false)
	}
	if err := s.checkQueueLimits(len(frame.Data)); err != nil {
		return err
	}
	s.video.push(queuedFrame{
		Frame: mpegts.Frame{PTS: max(pts, dts), DTS: dts, IsKeyframe: unit.isKeyframe},
		clock: s.clock, parameters: s.parameters.active,
	}, unit.headers, unit.slices)
	s.planCuts()
	return s.emitReadySegments(false)
}

// advanceClock returns the unwrapped timestamps of a frame, and ends the timeline if they jumped.
func (s *Segmenter) advanceClock(frame mpegts.Frame) (pts, dts int64) {
	if !s.hasVideo {
		s.hasVideo, s.inputDTS = true, mpegts.UnwrapTimestamp(frame.DTS, s.audio.inputPTS)
	}
	dts = mpegts.UnwrapTimestamp(frame.DTS, s.inputDTS)
	pts = mpegts.UnwrapTimestamp(frame.PTS, dts)
	// An encoder with B-frames derives each DTS from an earlier PTS, so a jump in its input reaches
	// the DTS a few frames late. Those frames get a DTS on the timeline of their PTS.
	if getDistance(pts, dts) > maxFrameGap {
		dts = s.inputDTS + s.frameTicks
		if getDistance(pts, dts) > maxFrameGap {
			dts = pts - s.keyframeDelay
		}
	}
	step := dts - s.inputDTS
	if step < -maxBackwardStep || step > maxFrameGap || (step > maxSilentGap && s.audio.isMissingAt(dts-step/2)) {
		s.endTimeline()
		step = s.frameTicks
	} else if step >= second/mpegts.MaxFrameRate && step <= second/10 {
		s.frameTicks = step
	}
	s.clock += max(0, step)
	s.inputDTS = dts
	return pts, dts
}

// WriteAudio takes one ADTS frame.
func (s *Segmenter) WriteAudio(frame mpegts.Frame) error {
	const maxAudioBeforeVideo = 5 * second
	if len(frame.Data) <= mpegts.ADTSHeaderSize {
		return nil
	}
	if err := s.checkQueueLimits(len(frame.Data)); err != nil {
		return err
	}
	frame.PTS = mpegts.UnwrapTimestamp(frame.PTS, s.audio.inputPTS)
	if s.hasVideo {
		frame.PTS = mpegts.UnwrapTimestamp(frame.PTS, s.inputDTS)
	}
	s.audio.push(frame, s.clock)
	if !s.hasVideo && s.audio.ticksSinceVideo > maxAudioBeforeVideo {
		return &mpegts.NoVideoError{AudioCodec: "AAC"}
	}
	if mpegts.ConvertToDuration(s.audio.ticksSinceVideo) > MaxKeyframeInterval {
		return fmt.Errorf("video stopped for more than %v while audio continued", MaxKeyframeInterval)
	}
	return s.emitReadySegments(false)
}

// Flush emits what is left, and fails if the stream has held no usable video. Frames written after
// it follow a discontinuity.
func (s *Segmenter) Flush() error {
	s.endTimeline()
	if err := s.emitReadySegments(true); err != nil {
		return err
	}
	switch {
	case s.output.index > 0:
		s.audio.discard(len(s.audio.frames))
		return nil
	case s.hasVideo:
		return errors.New("stream ended before its first keyframe")
	case len(s.audio.frames) > 0:
		return &mpegts.NoVideoError{AudioCodec: "AAC"}
	}
	return &mpegts.NoVideoError{}
}

func (s *Segmenter) getOpenFrames() []queuedFrame { return s.video.frames[s.openIndex:] }

// checkQueueLimits bounds the memory of a stream whose timestamps advance too slowly for its data.
func (s *Segmenter) checkQueueLimits(addedSize int) error {
	const maxAudioFrameCount = 4000
	switch {
	case len(s.video.data)+len(s.audio.data)+addedSize > media.MaxSegmentSize:
		return errSegmentTooLarge
	case len(s.getOpenFrames()) >= mpegts.MaxFrameCount:
		return fmt.Errorf("segment has more than %d video frames; the frame rate limit is %d", mpegts.MaxFrameCount, mpegts.MaxFrameRate)
	case len(s.audio.frames) >= maxAudioFrameCount:
		return fmt.Errorf("segment has more than %d audio frames", maxAudioFrameCount)
	}
	return nil
}

var errSegmentTooLarge = fmt.Errorf("segment has more than %d bytes; lower the bitrate", media.MaxSegmentSize)

func getDistance(a, b int64) int64 { return max(a-b, b-a) }
