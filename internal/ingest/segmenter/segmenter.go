// Package segmenter cuts a live H.264 and AAC stream into MPEG-TS segments. It is a state machine:
// frames in, segments out, with no clock and no I/O.
//
// Invariants of the output:
//   - No segment is longer than media.MaxSegmentDuration.
//   - A segment starts with PAT, PMT, SPS and PPS, and with an IDR picture unless it is Dependent.
//   - A Dependent segment holds no IDR picture. It follows a discontinuity only at a recovery point.
//   - Each segment starts at the tick at which the previous one ends, whatever the input's
//     timestamps do, so a player that ignores discontinuity tags still sees one timeline.
//   - DTS increase in decode order, and PTS in presentation order.
//   - There is an audio track, with no gap and one configuration per segment. It is silent where the
//     input has none, because players can neither add nor remove a track. See Previous.IsVideoOnly.
package segmenter

import (
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// MaxKeyframeInterval bounds the preroll that a job must decode before a Dependent segment. Pauses
// hold no frames and do not count, but they add at most maxFrameGap to the preroll's duration.
const MaxKeyframeInterval = 15 * time.Second

// Durations in ticks.
const (
	second = media.TicksPerSecond
	// firstStartTicks leaves room for the PCR and for audio that precedes the first video frame.
	firstStartTicks = 10 * second
	// maxAudioBeforeVideo covers a camera that starts late, and an encoder that delays dozens of frames at a low frame rate.
	maxAudioBeforeVideo = 40 * second
)

// Segment is one finished segment.
type Segment struct {
	Data []byte // MPEG-TS, owned by the receiver.
	Info media.SegmentInfo
	// Discontinuity is set after a timestamp jump or a change of format.
	Discontinuity bool
	// KeyframeInterval is the length of the latest GOP, or of the unfinished one if that is longer.
	KeyframeInterval time.Duration
	// PrerollDuration is that of the earlier segments that must be decoded before this one.
	PrerollDuration time.Duration
	// DroppedAudioFrameCount counts frames whose timestamps overlapped earlier ones.
	DroppedAudioFrameCount int
	// FollowsShortenedPause is set once the audio during a long pause of the video has been cut.
	FollowsShortenedPause bool
	// Silence is the duration of the audio that was generated.
	Silence time.Duration
	// AudioTrackCount is the number of audio tracks that the input has declared or sent.
	AudioTrackCount int
}

// Previous describes the end of a channel's earlier broadcast.
type Previous struct {
	EndTicks int64 // A 33-bit DTS.
	// Audio is continued with silence if the new broadcast has none, because players stall otherwise.
	Audio aac.AudioConfig
	// IsVideoOnly means that live playlists have no audio track. A broadcast without audio then adds none.
	IsVideoOnly bool
}

// Options configures a Segmenter.
type Options struct {
	// OnSegment receives the segments in order. Its error is returned by the call that caused it.
	OnSegment func(Segment) error
	// GetBuffer, if set, supplies the memory to which each Segment.Data is appended.
	GetBuffer func() []byte
	// FindPrevious, if set, is called before the first segment. It may return a broadcast to continue.
	FindPrevious func() (previous Previous, exists bool)
}

// Segmenter implements mpegts.TrackListener. Only the low 33 bits of a timestamp count. After an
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

	clock             videoClock
	hasJumped         bool // Since the latest keyframe or recovery point.
	mayLackReferences bool // Encoded frames may be missing at one of those jumps.
	hasShortenedPause bool
	isFrameQueued     bool         // The latest frame was not dropped.
	lastPresented     h264.Picture // The last so far in presentation order.
	// startPicture is the recovery point at which the stream began, until a frame follows it in
	// presentation order. Those that precede it refer to pictures that were never sent.
	startPicture                   *h264.Picture
	keyframeTime, previousGOPTicks int64
	gopPauseTicks                  int64 // The pauses since keyframeTime, which has moved forward by this much.
	// inheritedPauseTicks is gopPauseTicks of the GOP before an intra refresh, because one preroll may span both.
	inheritedPauseTicks int64

	declaredAudio   aac.AudioConfig
	audioTrackCount int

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
		options: options,
		clock:   videoClock{frameTicks: second / media.DefaultFrameRate},
		output:  outputState{startTicks: firstStartTicks},
	}, nil
}

// DeclareAudio implements mpegts.TrackListener. Silence before the first audio frame gets config.
func (s *Segmenter) DeclareAudio(config aac.AudioConfig, trackCount int) {
	s.declaredAudio, s.audioTrackCount = config, trackCount
}

// WriteVideo takes an access unit, some of its slices, or parameter sets alone. It ignores frame.IsKeyframe. Frames before
// the first IDR picture or recovery point that has parameter sets are dropped.
func (s *Segmenter) WriteVideo(frame media.Sample) error {
	unit, err := s.parameters.readAccessUnit(frame.Data)
	if err != nil || unit.slices == nil {
		return err
	}
	if err := s.checkQueueLimits(len(frame.Data)); err != nil {
		return err
	}
	picture := unit.picture
	if picture.ExtendsFrame() {
		if s.isFrameQueued {
			s.video.extendLast(unit.headers, unit.slices)
		}
		return nil
	}
	if !s.clock.hasStarted {
		s.keyframeTime = media.UnwrapTimestamp(frame.DTS, s.audio.inputPTS)
		s.clock.start(frame, s.keyframeTime)
		s.audio.dateEarlyFrames(s.keyframeTime)
	}
	isReordered := !picture.IsIDR && picture.Precedes(s.lastPresented)
	if !isReordered {
		s.lastPresented = picture
	}
	pauseTicks := maxFrameGap - s.gopPauseTicks - s.inheritedPauseTicks
	if picture.IsIDR { // No preroll includes this pause.
		pauseTicks = maxFrameGap
	}
	pts, dts, step := s.clock.advance(frame, picture.IsIDR, isReordered, pauseTicks, &s.audio)
	if step.isJump {
		s.recordJump(step)
	}
	if step.isPause {
		addedTicks := max(0, pauseTicks-s.clock.frameTicks)
		s.keyframeTime, s.gopPauseTicks = s.keyframeTime+addedTicks, s.gopPauseTicks+addedTicks
	}
	s.audio.observeVideo(&s.clock, step, picture.IsRandomAccess())
	if err := s.checkKeyframeInterval(picture); err != nil {
		return err
	}
	if s.isFrameQueued = s.isDecodable(picture); s.isFrameQueued {
		queued := queuedFrame{Sample: media.Sample{PTS: pts, DTS: dts, IsKeyframe: picture.IsIDR}, picture: picture, parameters: s.parameters.active}
		if s.hasJumped && canMarkJump(picture) {
			s.markJump(&queued)
		}
		s.video.push(queued, unit.headers, unit.slices)
		open := s.getOpenFrames()
		h264.SortLastDTS(len(open), func(index int) *int64 { return &open[index].DTS })
		s.planCuts()
	} else if open := s.getOpenFrames(); len(open) > 0 {
		open[0].DTS = s.clock.getTime() // The recovery point's dropped leading pictures take no time.
	}
	return s.emitReadySegments(false)
}

func (s *Segmenter) isDecodable(picture h264.Picture) bool {
	if len(s.getOpenFrames()) == 0 {
		if start := picture; start.IsRecoveryPoint {
			s.startPicture = &start
		}
		return picture.IsRandomAccess()
	}
	if s.startPicture != nil && picture.Precedes(*s.startPicture) {
		return false
	}
	s.startPicture = nil
	return true
}

// checkKeyframeInterval bounds the frames that a job must decode before its segment.
func (s *Segmenter) checkKeyframeInterval(picture h264.Picture) error {
	now := s.clock.getTime()
	if interval := media.ConvertToDuration(now - s.keyframeTime); interval > MaxKeyframeInterval {
		if !s.parameters.parser.Parameters.HasSPS() {
			return fmt.Errorf("%v of H.264 video held no SPS; repeat the headers at each keyframe (FFmpeg: -bsf:v dump_extra)", MaxKeyframeInterval)
		}
		return fmt.Errorf("keyframe interval is at least %.2f s; the limit is %v s, and 2 s is recommended", interval.Seconds(), MaxKeyframeInterval.Seconds())
	}
	if picture.IsRandomAccess() {
		if s.inheritedPauseTicks = 0; picture.StartsRefresh() {
			s.inheritedPauseTicks = s.gopPauseTicks
		}
		s.previousGOPTicks, s.keyframeTime, s.gopPauseTicks = now-s.keyframeTime, now, 0
	}
	return nil
}

// WriteAudio takes one ADTS frame.
func (s *Segmenter) WriteAudio(frame media.Sample) error {
	if aac.GetAudioTicks(frame.Data) == 0 {
		return nil
	}
	if err := s.checkQueueLimits(len(frame.Data)); err != nil {
		return err
	}
	s.audioTrackCount = max(s.audioTrackCount, 1)
	reference := s.audio.inputPTS
	if s.clock.hasStarted {
		reference = s.clock.getInputTime()
	}
	frame.PTS = media.UnwrapTimestamp(frame.PTS, reference)
	s.audio.push(frame, s.clock.getTime())
	if !s.clock.hasStarted && s.audio.ticksSinceVideo > maxAudioBeforeVideo {
		return fmt.Errorf("no video frame in %v of audio: %w", media.ConvertToDuration(maxAudioBeforeVideo), &media.NoVideoError{AudioCodec: "AAC"})
	}
	if s.clock.hasStarted && media.ConvertToDuration(s.audio.ticksSinceVideo) > MaxKeyframeInterval {
		return fmt.Errorf("video stopped for more than %v while audio continued", MaxKeyframeInterval)
	}
	return s.emitReadySegments(false)
}

// Flush emits what is left, and fails if the stream has held no usable video. Frames written after
// it follow a discontinuity.
func (s *Segmenter) Flush() error {
	s.cutAtEnd()
	if err := s.emitReadySegments(true); err != nil {
		return err
	}
	switch {
	case s.output.index > 0:
		s.audio, s.clock = audioTrack{}, videoClock{frameTicks: s.clock.frameTicks}
		s.hasJumped, s.mayLackReferences, s.isFrameQueued = true, true, false
		return nil
	case s.clock.hasStarted:
		return errors.New("stream ended before its first keyframe with an SPS and a PPS")
	case len(s.audio.frames) > 0:
		return &media.NoVideoError{AudioCodec: "AAC"}
	}
	return &media.NoVideoError{}
}

func (s *Segmenter) getOpenFrames() []queuedFrame { return s.video.frames[s.openIndex:] }

// checkQueueLimits bounds the memory of a stream whose timestamps advance too slowly for its data.
func (s *Segmenter) checkQueueLimits(addedSize int) error {
	const maxAudioFrameCount = 6000 // 64 s at 96 kHz.
	switch {
	case len(s.video.data)+len(s.audio.data)+addedSize > media.MaxSegmentSize:
		return errSegmentTooLarge
	case len(s.getOpenFrames()) >= mpegts.MaxFrameCount:
		return fmt.Errorf("segment has more than %d video frames; the frame rate limit is %d", mpegts.MaxFrameCount, media.MaxFrameRate)
	case len(s.audio.frames) >= maxAudioFrameCount:
		return fmt.Errorf("segment has more than %d audio frames", maxAudioFrameCount)
	}
	return nil
}

var errSegmentTooLarge = fmt.Errorf("segment has more than %d bytes; lower the bitrate", media.MaxSegmentSize)
