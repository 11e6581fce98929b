// Package segmenter cuts a live H.264 and AAC stream into MPEG-TS segments. It is a state machine:
// frames in, segments out, with no clock of its own and no I/O. timeline.go states how timestamps are treated.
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
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// MaxKeyframeInterval bounds the preroll that a job must decode before a Dependent segment. Pauses,
// which are steps of over minGapTicks, hold no frames and do not count.
const MaxKeyframeInterval = 15 * time.Second

// Durations in ticks.
const (
	second = media.TicksPerSecond
	// firstStartTicks leaves room for the PCR and for audio that precedes the first video frame.
	firstStartTicks = 10 * second
	// maxAudioBeforeVideo covers a camera that starts late, and an encoder that delays dozens of frames at a low frame rate.
	maxAudioBeforeVideo = 40 * second
)

// maxWaitingSize is how much video may wait for the audio: maxTrackSkew and a segment at 30 Mbit/s.
const maxWaitingSize = 2*media.MaxSegmentSize - mpegts.MaxFrameSize

// Segment is one finished segment.
type Segment struct {
	Data []byte // MPEG-TS, owned by the receiver.
	Info media.SegmentInfo
	// PTSDelay is the result of mpegts.MeasurePTSDelay.
	PTSDelay int64
	// Discontinuity is set after a timestamp jump or a change of format.
	Discontinuity bool
	// KeyframeInterval is the length of the latest GOP, or of the unfinished one if that is longer.
	KeyframeInterval time.Duration
	// PrerollDuration is that of the earlier segments that must be decoded before this one.
	PrerollDuration time.Duration
	Irregularities
	// Silence is the duration of the audio that was generated.
	Silence time.Duration
	// AudioTrackCount is the number of audio tracks that the input has declared or sent.
	AudioTrackCount int
	// Parts is empty if the segment has none. IsOpen is set if more will follow; see parts.go.
	Parts  []media.Part
	IsOpen bool
}

// Previous describes the end of a channel's earlier broadcast.
type Previous struct {
	EndTicks int64 // A 33-bit DTS.
	// PTSDelay, if positive, is how many ticks after EndTicks the pictures and the audio end.
	PTSDelay int64
	// Audio is continued with silence if the new broadcast has none, because players stall otherwise.
	Audio aac.AudioConfig
	// IsVideoOnly means that live playlists have no audio track. A broadcast without audio then adds none.
	IsVideoOnly bool
	// HasParts means that live playlists have parts. A broadcast that starts with parts then keeps them, whatever its first GOP.
	HasParts bool
}

// Options configures a Segmenter.
type Options struct {
	// OnSegment receives the segments in order. Its error is returned by the call that caused it.
	OnSegment func(Segment) error
	// OnPart, if set, turns parts on. It receives the open segment after each part but the last, and must not modify its Data.
	OnPart func(Segment)
	// NeedsParts, if set, is asked at the start of each segment whether parts should start.
	NeedsParts func() bool
	// NeedsShortSegments, if set, is asked at each keyframe of a segment with parts whether that should end after about 2 s.
	NeedsShortSegments func() bool
	// GetBuffer, if set, supplies the memory to which each Segment.Data is appended.
	GetBuffer func() []byte
	// FindPrevious, if set, is called before the first segment. It may return a broadcast to continue.
	FindPrevious func() (previous Previous, exists bool)
	// GetTime, if set, returns the real time since any origin. Without it, tracks time out only by maxTrackSkew.
	GetTime func() time.Duration
}

// Segmenter implements mpegts.TrackListener. Only the low 33 bits of a timestamp count. After an
// error, Flush still emits the frames that were accepted.
type Segmenter struct {
	options    Options
	parameters parameterSets

	// video holds, in this order, the frames of the segments in cuts; from openIndex, those of the open segment; from
	// plannedCount, those whose PTS awaits the DTS that confirm it; and from mappedCount, those with input timestamps.
	// The open segment spans less than maxSegmentTicks. It is empty only before the first keyframe.
	video                                frameQueue
	cuts                                 []cut
	openIndex, plannedCount, mappedCount int
	unmappedTicks                        int64 // The sum of inputStep from mappedCount on.
	inputDTS                             int64 // Of the latest frame.
	audio                                audioTrack
	arrivals                             arrivals

	clock             videoClock
	loneStep          offsetChange // At the previous frame, if the audio has not stepped with it.
	still             stillScreen
	lookahead         []queuedFrame // Those that await their copy, in presentation order and without data.
	emitted           []queuedFrame // The latest frames that video has lost to segments, without data.
	hasJumped         bool          // Since the latest keyframe or recovery point.
	mayLackReferences bool          // Encoded frames may be missing at one of those jumps.
	hasLongLoss       bool          // Encoded frames may be missing in a pause since then.
	isDecoding        bool          // A keyframe or recovery point has arrived.
	isFrameQueued     bool          // The latest frame is the last in video, and has its data.
	lastPresented     h264.Picture  // The last so far in presentation order.
	// startPicture is the recovery point at which the stream began, until a frame follows it in
	// presentation order. Those that precede it refer to pictures that were never sent.
	startPicture *h264.Picture
	// keyframeTime moves forward by each pause of over maxFrameGap.
	keyframeTime, previousGOPTicks int64
	// shortPauseTicks sums the other pauses since then. The reported interval includes them, as they may be the frame rate.
	shortPauseTicks int64

	declaredAudio   aac.AudioConfig
	audioTrackCount int

	output outputState
	parts  partState
}

// New returns a Segmenter for one broadcast.
func New(options Options) (*Segmenter, error) {
	if options.OnSegment == nil {
		return nil, errors.New("segmenter option OnSegment is nil")
	}
	if options.GetBuffer == nil {
		options.GetBuffer = func() []byte { return nil }
	}
	if options.GetTime == nil {
		options.GetTime = func() time.Duration { return 0 }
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
		s.keyframeTime, s.inputDTS = frame.DTS&media.TimestampMask+firstStartTicks, frame.DTS
		s.clock.offset, s.audio.offset = firstStartTicks, firstStartTicks // Times on the timeline are positive.
		s.clock.start(s.keyframeTime)
		s.audio.start(s.keyframeTime)
	}
	queued := queuedFrame{
		Sample: media.Sample{PTS: frame.PTS, DTS: frame.DTS, IsKeyframe: picture.IsIDR}, picture: picture, parameters: s.parameters.active,
		inputStep: measureInputStep(s.inputDTS, frame.DTS), isReordered: !picture.IsIDR && picture.Precedes(s.lastPresented), isUndecodable: !s.isDecodable(picture),
	}
	if !queued.isReordered {
		s.lastPresented = picture
	}
	if s.isFrameQueued = !queued.isUndecodable; !s.isFrameQueued {
		unit = accessUnit{}
	}
	queued.arrival = s.arrivals.recordFrame(&s.arrivals.video, &s.arrivals.audio, queued.inputStep, media.UnwrapTimestamp(frame.DTS-s.inputDTS, 0), s.options.GetTime())
	s.video.push(queued, unit.headers, unit.slices)
	s.inputDTS, s.unmappedTicks = frame.DTS, s.unmappedTicks+queued.inputStep
	if err := s.mapVideo(false); err != nil {
		return err
	}
	s.arrivals.video.lagTicks = min(max(0, s.audio.getArrivedEnd()-s.clock.getTime()), maxAudioBeforeVideo)
	return s.emitReadySegments(false)
}

// measureInputStep returns at most the time that the timeline will give to a step of the DTS, unless that is a jump.
func measureInputStep(previousDTS, dts int64) int64 {
	if step := media.UnwrapTimestamp(dts-previousDTS, 0); step <= maxCommonGap {
		return max(0, step)
	}
	return 0
}

func (s *Segmenter) isDecodable(picture h264.Picture) bool {
	if !s.isDecoding {
		if start := picture; start.IsRecoveryPoint {
			s.startPicture = &start
		}
		s.isDecoding = picture.IsRandomAccess()
		return s.isDecoding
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
	if interval := media.ConvertToDuration(now - s.keyframeTime - s.shortPauseTicks); interval > MaxKeyframeInterval {
		if !s.parameters.parser.Parameters.HasSPS() {
			return fmt.Errorf("%v of H.264 video held no SPS; repeat the headers at each keyframe (FFmpeg: -bsf:v dump_extra)", MaxKeyframeInterval)
		}
		return fmt.Errorf("keyframe interval is at least %.2f s; the limit is %v s, and 2 s is recommended", interval.Seconds(), MaxKeyframeInterval.Seconds())
	}
	if picture.IsRandomAccess() {
		s.previousGOPTicks, s.keyframeTime, s.shortPauseTicks = now-s.keyframeTime, now, 0
	}
	return nil
}

// WriteAudio takes one ADTS frame.
func (s *Segmenter) WriteAudio(frame media.Sample) error {
	ticks := aac.GetAudioTicks(frame.Data)
	if ticks == 0 {
		return nil
	}
	if err := s.checkQueueLimits(len(frame.Data)); err != nil {
		return err
	}
	s.audioTrackCount = max(s.audioTrackCount, 1)
	arrival := s.arrivals.recordFrame(&s.arrivals.audio, &s.arrivals.video, ticks, ticks, s.options.GetTime())
	arrival.videoTime = s.getVideoHorizon()
	s.audio.push(frame, arrival)
	if !s.clock.hasStarted || !s.isDecoding {
		if s.arrivals.video.otherTicks > maxAudioBeforeVideo {
			return fmt.Errorf("no video frame in %v of audio: %w", media.ConvertToDuration(maxAudioBeforeVideo), &media.NoVideoError{AudioCodec: "AAC"})
		}
		return nil
	}
	if err := s.mapVideo(false); err != nil {
		return err
	}
	s.mapAudio(s.clock.getTime(), false)
	s.arrivals.audio.lagTicks = max(0, s.getVideoHorizon()-s.audio.getArrivedEnd())
	s.continueStillScreen()
	return s.emitReadySegments(false)
}

// Flush emits what is left, and fails if the stream has held no usable video. Frames written after
// it follow a discontinuity.
func (s *Segmenter) Flush() error {
	mapErr := s.mapVideo(true)
	s.cutAtEnd()
	if err := cmp.Or(s.emitReadySegments(true), mapErr); err != nil {
		return err
	}
	switch {
	case s.output.index > 0:
		s.audio, s.clock, s.emitted = audioTrack{}, videoClock{frameTicks: s.clock.frameTicks}, nil
		s.arrivals, s.still, s.loneStep, s.unmappedTicks, s.shortPauseTicks = arrivals{}, stillScreen{}, offsetChange{}, 0, 0
		s.hasJumped, s.mayLackReferences, s.isDecoding, s.isFrameQueued = true, true, false, false
		return nil
	case s.clock.hasStarted:
		return errors.New("stream ended before its first keyframe with an SPS and a PPS")
	case len(s.audio.frames) > 0:
		return &media.NoVideoError{AudioCodec: "AAC"}
	}
	return &media.NoVideoError{}
}

// FlushInterrupted is Flush for a stream that has failed. Its audio ends so that a reconnect can continue it.
func (s *Segmenter) FlushInterrupted() error {
	s.output.isInterrupted = true
	return s.Flush()
}

func (s *Segmenter) getOpenFrames() []queuedFrame { return s.video.frames[s.openIndex:s.plannedCount] }

// checkQueueLimits bounds the memory of a stream whose timestamps advance too slowly for its data.
func (s *Segmenter) checkQueueLimits(addedSize int) error {
	const maxAudioFrameCount = 6000                       // 64 s at 96 kHz.
	const maxWaitingFrameCount = 3 * mpegts.MaxFrameCount // maxTrackSkew, with a reserve.
	switch {
	case s.video.getSizeFrom(s.openIndex)-s.video.getSizeFrom(s.plannedCount)+addedSize > media.MaxSegmentSize,
		len(s.video.data)+len(s.audio.data)+addedSize > 2*media.MaxSegmentSize+mpegts.MaxFrameSize:
		return errSegmentTooLarge
	case len(s.getOpenFrames()) >= mpegts.MaxFrameCount || len(s.video.frames) >= mpegts.MaxFrameCount+maxWaitingFrameCount:
		return fmt.Errorf("segment has more than %d video frames; the frame rate limit is %d", mpegts.MaxFrameCount, media.MaxFrameRate)
	case len(s.audio.frames) >= maxAudioFrameCount:
		return fmt.Errorf("segment has more than %d audio frames", maxAudioFrameCount)
	}
	return nil
}

var errSegmentTooLarge = fmt.Errorf("segment has more than %d bytes; lower the bitrate", media.MaxSegmentSize)
