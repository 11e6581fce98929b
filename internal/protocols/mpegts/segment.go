package mpegts

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// MaxFrameRate is the highest accepted frame rate.
	MaxFrameRate = 240
	// MaxFrameCount is the largest number of video frames in a segment.
	MaxFrameCount = MaxFrameRate * 5
	// DefaultFrameRate applies where neither timestamps nor the SPS give one.
	DefaultFrameRate = 30

	maxAudioFrameCount = 4096
	// probedFrameSize is how much Inspect reads of each frame but the first, to find the slice type.
	probedFrameSize = 512
	// maxHeadersSize is how much Inspect keeps of the first frame, whose first slice must start in it.
	maxHeadersSize = 16 << 10
)

var standardFrameRates = []float64{10, 12, 15, 20, 23.976, 24, 25, 29.97, 30, 48, 50, 59.94, 60, 90, 100, 119.88, 120, 144, 240}

// Demux returns the frames of a complete segment, copied out of data. Timestamps are unwrapped
// around the first frame's DTS, so they may be negative or exceed 33 bits.
func Demux(data []byte) (Stream, error) {
	collector := frameCollector{storage: make([]byte, 0, len(data))}
	return collector.collect(data)
}

// Probe validates a complete source segment and describes it.
func Probe(data []byte) (media.SegmentInfo, error) {
	inspection, err := Inspect(data, 0)
	return inspection.Info, err
}

// Inspection is the result of Inspect.
type Inspection struct {
	Info media.SegmentInfo
	// KeyframeInterval is the longest time in the segment without a keyframe.
	KeyframeInterval time.Duration
}

// Inspect is Probe with more detail. A segment does not say how long its last frame lasts; that is
// estimated from the frame rate unless exactDuration, the duration of the whole segment, is positive.
func Inspect(data []byte, exactDuration time.Duration) (Inspection, error) {
	collector := frameCollector{keepsOnlyFirstData: true}
	stream, err := collector.collect(data)
	if err != nil {
		return Inspection{}, err
	}
	first, last := stream.Video[0], stream.Video[len(stream.Video)-1]
	format, err := parseParameterSets(first.Data)
	if err != nil {
		return Inspection{}, err
	}
	format.FrameRate = cmp.Or(EstimateFrameRate(stream.Video), format.FrameRate, DefaultFrameRate)
	if len(stream.Audio) > 0 {
		format.AudioCodec = GetAudioCodec(stream.Audio[0].Data)
	} else if stream.Layout.Audio.Number != 0 {
		format.AudioCodec = DefaultAudioCodec
	}

	longestInterval, keyframeDTS := int64(0), first.DTS
	for index, frame := range stream.Video[1:] {
		if previous := stream.Video[index].DTS; frame.DTS < previous {
			return Inspection{}, fmt.Errorf("video DTS goes backward from %d to %d inside the segment", previous, frame.DTS)
		}
		if frame.IsKeyframe {
			longestInterval, keyframeDTS = max(longestInterval, frame.DTS-keyframeDTS), frame.DTS
		}
	}
	span := ConvertToDuration(last.DTS - first.DTS)
	duration := cmp.Or(exactDuration, ConvertToDuration(last.DTS-first.DTS+int64(math.Round(TicksPerSecond/format.FrameRate))))
	if duration <= span {
		return Inspection{}, fmt.Errorf("duration %v is not above the %v between the first and last frame", duration, span)
	}
	if duration > media.MaxSegmentDuration {
		return Inspection{}, fmt.Errorf("segment duration is %v; the limit is %v, so set a keyframe interval of 1, 2 or 4 s or send a continuous stream",
			duration.Round(time.Millisecond), media.MaxSegmentDuration)
	}
	return Inspection{
		Info: media.SegmentInfo{
			Format: format, Duration: duration, FrameCount: len(stream.Video),
			StartTicks: first.DTS & TimestampMask, Dependent: !first.IsKeyframe,
		},
		KeyframeInterval: max(ConvertToDuration(longestInterval), duration-ConvertToDuration(keyframeDTS-first.DTS)),
	}, nil
}

// parseParameterSets returns the format of an access unit that holds an SPS, a PPS and a slice.
func parseParameterSets(accessUnit []byte) (media.Format, error) {
	var sps []byte
	var hasPPS, hasSlice bool
	for unitType, unit := range IterateHeaders(accessUnit) {
		if unitType == h264.NALUTypeSPS {
			sps = unit
		}
		hasPPS, hasSlice = hasPPS || unitType == h264.NALUTypePPS, IsSlice(unitType)
	}
	if sps == nil || !hasPPS || !hasSlice {
		return media.Format{}, errors.New("the first video frame lacks an H.264 SPS, PPS or slice; start each segment at a keyframe")
	}
	return ParseSPS(sps)
}

// EstimateFrameRate returns the nominal frame rate, at most MaxFrameRate, or 0 if the frames span no
// time. It averages the steps near the median, which ignores dropped frames and undoes the rounding
// of millisecond timestamps.
func EstimateFrameRate(frames []Frame) float64 {
	steps := make([]int64, 0, len(frames))
	for index := 1; index < len(frames); index++ {
		if step := frames[index].DTS - frames[index-1].DTS; step > 0 {
			steps = append(steps, step)
		}
	}
	if len(steps) == 0 {
		return 0
	}
	slices.Sort(steps)
	median := steps[(len(steps)-1)/2]
	var sum, count float64
	for _, step := range steps {
		if 3*max(step-median, median-step) <= median {
			sum, count = sum+float64(step), count+1
		}
	}
	rate := min(MaxFrameRate, TicksPerSecond*count/sum)
	nearest := slices.MinFunc(standardFrameRates, func(a, b float64) int { return cmp.Compare(math.Abs(a-rate), math.Abs(b-rate)) })
	if math.Abs(nearest-rate) < rate/100 {
		return nearest
	}
	return max(0.001, math.Round(rate*1000)/1000)
}

// frameCollector is the FrameWriter behind Demux and Inspect.
type frameCollector struct {
	// keepsOnlyFirstData leaves Frame.Data empty after each track's first frame.
	keepsOnlyFirstData bool

	demuxer   *Demuxer
	stream    Stream
	storage   []byte
	reference int64 // The first frame's DTS.
}

func (c *frameCollector) collect(data []byte) (Stream, error) {
	c.demuxer = NewDemuxer(c)
	if _, err := c.demuxer.Write(data); err != nil {
		return Stream{}, err
	}
	if err := c.demuxer.Flush(); err != nil {
		return Stream{}, err
	}
	if len(c.stream.Video) == 0 {
		return Stream{}, errors.New("segment has no video frame")
	}
	c.stream.Layout = c.demuxer.layout
	return c.stream, nil
}

func (c *frameCollector) WriteVideo(frame Frame) error {
	if len(c.stream.Video) == MaxFrameCount {
		return fmt.Errorf("segment has more than %d video frames", MaxFrameCount)
	}
	if c.keepsOnlyFirstData {
		c.demuxer.video.maxKeptSize = probedFrameSize
	}
	c.stream.Video = c.appendFrame(c.stream.Video, frame)
	return nil
}

func (c *frameCollector) WriteAudio(frame Frame) error {
	if len(c.stream.Audio) == maxAudioFrameCount {
		return fmt.Errorf("segment has more than %d audio frames", maxAudioFrameCount)
	}
	c.stream.Audio = c.appendFrame(c.stream.Audio, frame)
	return nil
}

func (c *frameCollector) appendFrame(track []Frame, frame Frame) []Frame {
	if len(c.stream.Video)+len(c.stream.Audio) == 0 {
		c.reference = frame.DTS
	}
	frame.PTS, frame.DTS = UnwrapTimestamp(frame.PTS, c.reference), UnwrapTimestamp(frame.DTS, c.reference)
	switch {
	case !c.keepsOnlyFirstData:
		c.storage = append(c.storage, frame.Data...)
		frame.Data = slices.Clip(c.storage[len(c.storage)-len(frame.Data):])
	case len(track) == 0:
		frame.Data = bytes.Clone(frame.Data[:min(len(frame.Data), maxHeadersSize)])
	default:
		frame.Data = nil
	}
	return append(track, frame)
}
