package mpegts

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// MaxFrameCount is the largest number of video frames in a segment.
	MaxFrameCount = media.MaxFrameRate * 5

	maxAudioFrameCount = 4096
	// maxHeadersSize is how much Inspect keeps of the first frame, whose first slice must start in it.
	maxHeadersSize = 16 << 10
)

// Demux returns the frames of a complete segment, copied out of data, with the two fields of a frame
// joined. Timestamps are unwrapped around the first frame's DTS, so they may be negative or exceed 33 bits.
func Demux(data []byte) (Stream, error) { return DemuxInto(make([]byte, 0, len(data)), data) }

// DemuxInto is Demux that copies the frames into the capacity of storage, of which len(data) bytes are enough.
func DemuxInto(storage, data []byte) (Stream, error) {
	collector := frameCollector{storage: storage[:0]}
	if err := collector.collect(data); err != nil {
		return Stream{}, err
	}
	return collector.stream, nil
}

// Probe validates a complete source segment and describes it.
func Probe(data []byte) (media.SegmentInfo, error) {
	inspection, err := Inspect(data, 0)
	return inspection.Info, err
}

// Inspection is the result of Inspect.
type Inspection struct {
	Info      media.SegmentInfo
	Keyframes KeyframeSpans
	PTSDelay  int64 // The result of MeasurePTSDelay.
	// AudioTrackCount includes the tracks that are not read.
	AudioTrackCount int
	LeadingGap      LeadingGap // Set by InspectUpload.
	// HasTrackGap is set by InspectUpload if one track skips time that the other does not.
	HasTrackGap bool
	// HasLostAudioFrames is set if FillLostAudioFrames has a gap to fill.
	HasLostAudioFrames bool
}

// KeyframeSpans holds the times into which its keyframes and recovery points divide a segment. First is 0 if it starts with one.
type KeyframeSpans struct{ First, Longest, Last time.Duration }

// Inspect is Probe with more detail. A segment does not say how long its last frame lasts; that is
// estimated from the frame rate and the audio unless exactDuration, the duration of the whole segment, is positive.
func Inspect(data []byte, exactDuration time.Duration) (Inspection, error) {
	collector := frameCollector{keepsOnlyHeaders: true}
	if err := collector.collect(data); err != nil {
		return Inspection{}, err
	}
	return collector.inspect(exactDuration)
}

func (c *frameCollector) inspect(exactDuration time.Duration) (Inspection, error) {
	stream := c.stream
	first, last := stream.Video[0], stream.Video[len(stream.Video)-1]
	format, err := h264.ParseFormat(first.Data)
	if err != nil {
		return Inspection{}, err
	}
	format.FrameRate = cmp.Or(media.EstimateFrameRate(stream.Video), format.FrameRate, media.DefaultFrameRate)
	if len(stream.Audio) > 0 {
		aac.GetAudioConfig(stream.Audio[0].Data).Describe(&format)
	} else if stream.Layout.Audio.Number != 0 {
		format.AudioCodec = aac.DefaultAudioCodec
	}

	longestInterval, keyframeDTS := int64(0), first.DTS
	for index, frame := range stream.Video[1:] {
		if previous := stream.Video[index].DTS; frame.DTS < previous {
			return Inspection{}, newBackwardDTSError(previous, frame.DTS)
		}
		if c.pictures[index+1].IsRandomAccess() {
			longestInterval, keyframeDTS = max(longestInterval, frame.DTS-keyframeDTS), frame.DTS
		}
	}
	span := media.ConvertToDuration(last.DTS - first.DTS)
	duration := cmp.Or(exactDuration, media.ConvertToDuration(c.estimateDuration(int64(math.Round(media.TicksPerSecond/format.FrameRate)))))
	if duration <= span {
		return Inspection{}, fmt.Errorf("duration %v is not above the %v between the first and last frame", duration, span)
	}
	if duration > media.MaxSegmentDuration {
		return Inspection{}, fmt.Errorf("segment duration is %v; the limit is %v, so set a keyframe interval of 1, 2 or 4 s or send a continuous stream",
			duration.Round(time.Millisecond), media.MaxSegmentDuration)
	}
	info := DescribePictures(format, c.pictures)
	info.Duration, info.StartTicks, info.VideoSize = duration, first.DTS&media.TimestampMask, c.videoSize
	spans := KeyframeSpans{First: duration, Last: duration - media.ConvertToDuration(keyframeDTS-first.DTS)}
	if index := slices.IndexFunc(c.pictures, h264.Picture.IsRandomAccess); index >= 0 {
		spans.First = media.ConvertToDuration(stream.Video[index].DTS - first.DTS)
	}
	spans.Longest = max(media.ConvertToDuration(longestInterval), spans.Last)
	return Inspection{
		Info: info, AudioTrackCount: c.demuxer.audioTrackCount,
		Keyframes: spans, PTSDelay: MeasurePTSDelay(stream.Video, info), HasLostAudioFrames: len(fillLostFrames(stream.Audio)) > len(stream.Audio),
	}, nil
}

// MeasurePTSDelay returns the ticks from a segment's first DTS to its first picture, by which its audio also ends after its DTS.
// It returns 0 for a Dependent segment, which may start inside a run of B-frames.
func MeasurePTSDelay(video []media.Sample, info media.SegmentInfo) int64 {
	if info.Dependent {
		return 0
	}
	return max(0, video[0].PTS-video[0].DTS)
}

// estimateDuration returns the ticks of a segment whose last frame lasts frameTicks. If the audio has far
// more samples than that, the video ends in a gap, and the segment lasts as long as they do.
func (c *frameCollector) estimateDuration(frameTicks int64) int64 {
	const maxAudioExcess = media.TicksPerSecond // Muxers group and delay audio.
	video := c.stream.Video
	videoTicks, sampleTicks := video[len(video)-1].DTS-video[0].DTS+frameTicks, int64(0)
	for _, frame := range c.stream.Audio {
		sampleTicks += aac.GetAudioTicks(frame.Data)
	}
	maxEndOffset := int64(maxAudioExcess)
	if h264.MayReorderFrames(c.pictures) { // The DTS may put the gap into the next segment, so count it only to avoid a refusal.
		maxEndOffset = maxAudioOffset
	}
	if sampleTicks <= videoTicks+maxAudioExcess || c.stream.Audio[len(c.stream.Audio)-1].PTS <= slices.MaxFunc(video, media.ComparePTS).PTS+frameTicks+maxEndOffset {
		return videoTicks
	}
	return max(videoTicks, min(sampleTicks, media.ConvertToTicks(media.MaxSegmentDuration)))
}

// DescribePictures returns the fields of a segment's description that its pictures determine, given
// the format of its SPS.
func DescribePictures(format media.Format, pictures []h264.Picture) media.SegmentInfo {
	// Soft telecine also has a field order, but not in every frame.
	format.Interlaced = format.Interlaced || !slices.ContainsFunc(pictures, func(picture h264.Picture) bool { return !picture.HasFieldOrder })
	first := pictures[0]
	return media.SegmentInfo{
		Format: format, FrameCount: len(pictures),
		Dependent: !first.IsIDR, Recovers: first.IsRecoveryPoint && h264.IsRecovered(pictures),
		Keyframes: media.SelectKeyframes(len(pictures), func(index int) bool { return pictures[index].IsIDR }),
	}
}
