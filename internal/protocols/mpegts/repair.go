package mpegts

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// In a segment that another muxer has cut, audio may be offset from the video, and shorter, by these many ticks.
const (
	maxAudioOffset    = 2 * media.TicksPerSecond
	maxAudioShortfall = media.TicksPerSecond / 2
)

// ErrIrregular means that a segment can be played only after Repair.
var ErrIrregular = errors.New("segment is irregular")

// InspectUpload is Inspect for a segment that players are to get unchanged. It returns ErrIrregular for
// stray bytes, damaged frames, PES packets that do not hold one frame each, timestamps that contradict the frames'
// order, and audio that has gaps or changes its configuration. AudioTrackCount and HasTrackGap are set then too.
// LeadingGap is also set with any error about the frames.
func InspectUpload(data []byte, exactDuration time.Duration) (Inspection, error) {
	collector := frameCollector{keepsOnlyHeaders: true, isUpload: true}
	if err := collector.collect(data); err != nil {
		return Inspection{}, err
	}
	inspection, gap := Inspection{AudioTrackCount: collector.demuxer.audioTrackCount}, findLeadingGap(collector.stream.Video)
	trackGap := MeasureTrackGap(collector.stream.Video, collector.stream.Audio, h264.EstimateFrameTicks(collector.stream.Video))
	hasTrackGap := len(collector.stream.Audio) > 0 && max(trackGap, -trackGap) >= MinGapTicks
	hasChanged, err := collector.repair(aac.AudioConfig{}, exactDuration)
	if err == nil && hasChanged {
		err = ErrIrregular
	} else if err == nil {
		inspection, err = collector.inspect(exactDuration)
	}
	inspection.LeadingGap, inspection.HasTrackGap = gap, hasTrackGap
	return inspection, err
}

// Repair returns a segment as InspectUpload accepts it. previousAudio is the configuration of the
// channel's previous segment, or zero; a segment without audio gets silence in it. listedGap is its
// LeadingGap if the previous segment's duration includes that, and otherwise zero.
func Repair(data []byte, previousAudio aac.AudioConfig, listedGap LeadingGap, exactDuration time.Duration) ([]byte, error) {
	collector := frameCollector{storage: make([]byte, 0, len(data)), isUpload: true}
	if err := collector.collect(data); err != nil {
		return nil, err
	}
	listedGap.removeFrom(collector.stream.Video)
	if _, err := collector.repair(previousAudio, exactDuration); err != nil {
		return nil, err
	}
	if last := &collector.stream.Video[len(collector.stream.Video)-1]; collector.demuxer.video.endsWithSEI {
		last.Data = moveTrailingSEI(last.Data)
	}
	return Mux(nil, collector.stream), nil
}

// FillLostAudioFrames returns a segment that InspectUpload accepts, with silence in the audio gaps that are too short for Repair.
func FillLostAudioFrames(data []byte) ([]byte, error) {
	stream, err := Demux(data)
	if err != nil {
		return nil, err
	}
	stream.Audio = fillLostFrames(stream.Audio)
	return Mux(nil, stream), nil
}

// fillLostFrames returns audio with silence for its lost frames. A loss delays all later timestamps, whereas jitter
// delays only some. So it returns audio unchanged unless the silence removes a quarter of their variance.
func fillLostFrames(audio []media.Sample) []media.Sample {
	if len(audio) == 0 {
		return audio
	}
	first, last := audio[0], audio[len(audio)-1]
	filled := aac.FillLostFrames(audio, aac.GetAudioConfig(first.Data), first.PTS, last.PTS)
	if filled.SilenceTicks == 0 || measureTimestampVariance(filled.Frames) >= measureTimestampVariance(audio)*3/4 {
		return audio
	}
	return filled.Frames
}

// measureTimestampVariance returns the variance of each frame's PTS minus the duration of all earlier samples, in square ticks.
// Integers make every server decide alike.
func measureTimestampVariance(audio []media.Sample) int64 {
	var sum, squareSum int64
	sampleCount, frameCount := 0, int64(len(audio))
	for _, frame := range audio {
		header, _ := aac.ParseADTSHeader(frame.Data)
		deviation := frame.PTS - audio[0].PTS - header.ConvertSamples(sampleCount)
		sum, squareSum, sampleCount = sum+deviation, squareSum+deviation*deviation, sampleCount+header.SampleCount
	}
	return (squareSum - sum*sum/frameCount) / frameCount
}

// moveTrailingSEI puts the SEI units that follow an access unit's last slice before its first. A player would start
// the next segment's first frame at them, in a PES packet that has no timestamps left for that frame.
func moveTrailingSEI(accessUnit []byte) []byte {
	var leading, middle, trailing, trailingSEI [][]byte
	for unit := range bytes.SplitSeq(accessUnit, h264.ShortStartCode) {
		switch {
		case len(unit) > 0 && h264.IsSlice(h264syntax.NALUType(unit[0]&0x1f)):
			middle, trailing, trailingSEI = append(append(append(middle, trailing...), trailingSEI...), unit), nil, nil
		case middle == nil:
			leading = append(leading, unit)
		case len(unit) > 0 && h264syntax.NALUType(unit[0]&0x1f) == h264syntax.NALUTypeSEI:
			trailingSEI = append(trailingSEI, unit)
		default:
			trailing = append(trailing, unit)
		}
	}
	return bytes.Join(slices.Concat(leading, trailingSEI, middle, trailing), h264.ShortStartCode)
}

func (c *frameCollector) repair(previousAudio aac.AudioConfig, exactDuration time.Duration) (hasChanged bool, err error) {
	if c.demuxer.video.startsInsideFrame {
		return false, errors.New("segment starts inside a video frame; cut segments at a frame's first byte, or send a continuous stream")
	}
	hasNewVideo, err := c.repairVideo()
	if err != nil {
		return false, err
	}
	hasNewAudio, err := c.repairAudio(previousAudio, exactDuration)
	video := &c.demuxer.video
	return hasNewVideo || hasNewAudio || c.hasIrregularPTS || c.demuxer.hasJunk || video.isUnaligned || video.endsWithSEI || video.hasLosses, err
}

func (c *frameCollector) repairVideo() (hasChanged bool, err error) {
	video := c.stream.Video
	for index := 1; index < len(video); index++ {
		previous, dts := video[index-1].DTS, video[index].DTS
		if dts > previous {
			continue
		}
		if dts < video[max(0, index-1-h264.UsualReorderDepth)].DTS-media.TicksPerSecond/10 {
			return false, newBackwardDTSError(previous, dts)
		}
		h264.SortLastDTS(index+1, func(index int) *int64 { return &video[index].DTS })
		hasChanged = true
	}
	hasChanged = new(h264.OrderRestorer).RestoreOrder(video, c.pictures) || hasChanged
	if excess := h264.MeasureDTSExcess(video); excess > 0 {
		// The declared depth gives every segment of the stream the same shift.
		excess = max(excess, int64(c.pictures[0].ReorderDepth)*h264.EstimateFrameTicks(video))
		for index := range video {
			video[index].DTS -= excess
		}
		hasChanged = true
	}
	if first, last := video[0].DTS, video[len(video)-1].DTS; media.ConvertToDuration(last-first) > time.Minute {
		return false, fmt.Errorf("video DTS jumps from %d to %d inside the segment; start a new segment at a jump, or send a continuous stream", first, last)
	}
	return hasChanged, nil
}

func (c *frameCollector) repairAudio(config aac.AudioConfig, exactDuration time.Duration) (hasChanged bool, err error) {
	stream := &c.stream
	audio, video := stream.Audio, stream.Video
	startDTS, lastDTS := video[0].DTS, video[len(video)-1].DTS
	endDTS := startDTS + media.ConvertToTicks(exactDuration)
	if endDTS <= lastDTS { // exactDuration is absent, or inspect will refuse it.
		endDTS = startDTS + c.estimateDuration(h264.EstimateFrameTicks(video))
	}
	startPTS := slices.MinFunc(video, media.ComparePTS).PTS
	endPTS := startPTS + endDTS - startDTS
	// Muxers cut audio by the video's DTS or PTS. With B-frames, these are seconds apart at a low frame rate or at dropped frames.
	latestPTS := max(endDTS, slices.MaxFunc(video, media.ComparePTS).PTS+endDTS-lastDTS)
	if len(audio) == 0 {
		if stream.Layout.Audio.Number == 0 {
			if config == (aac.AudioConfig{}) {
				return false, nil
			}
			stream.Layout.Audio.Number = stream.Layout.findFreePID()
		}
		stream.Audio = aac.FillAudio(nil, cmp.Or(config, aac.DefaultAudioConfig), startPTS, endPTS).Frames
		return true, nil
	}
	for index := range audio {
		if pts := audio[index].PTS; pts < startDTS-maxAudioOffset || pts > latestPTS+maxAudioOffset {
			return false, fmt.Errorf("audio PTS %d is outside the segment's video, %d to %d; give both tracks the same clock, or send a continuous stream", pts, startDTS, latestPTS)
		}
		if index > 0 && audio[index].PTS <= audio[index-1].PTS {
			// Later segments cannot follow a correction.
			if earlier := audio[max(0, index-2)].PTS; audio[index].PTS < earlier-2*aac.MaxAudioGap {
				return false, fmt.Errorf("audio PTS goes backward from %d to %d inside the segment; give both tracks the same clock, or send a continuous stream", earlier, audio[index].PTS)
			}
			h264.SortLastDTS(index+1, func(index int) *int64 { return &audio[index].PTS })
			hasChanged = true
		}
	}
	if err := c.checkForwardJump(endDTS - startDTS); err != nil {
		return false, err
	}
	for index := range audio {
		audio[index].DTS = audio[index].PTS
	}
	// A track that lasts as long as the video is only offset from it, and the neighbors cover the rest.
	// They also cover what follows the end of the DTS, and the previous one's last frame may reach into this segment.
	first, last, maxStep := audio[0].PTS, audio[len(audio)-1].PTS, aac.GetAudioTicks(audio[0].Data)+aac.MaxAudioGap
	if last-first > endDTS-startDTS-maxAudioShortfall || first <= startPTS+maxStep && last > endDTS-maxStep {
		startPTS, endPTS = first, last
	}
	// The segment gets the configuration that most of it has.
	config = aac.GetAudioConfig(audio[len(audio)/2].Data)
	if !c.keepsOnlyHeaders {
		audio, _ = new(aac.Converter).ConvertFrames(audio, nil, config)
	}
	filled := aac.FillAudio(audio, config, startPTS, endPTS)
	stream.Audio = filled.Frames
	return hasChanged || filled.SilenceTicks > 0 || len(filled.Frames) != len(audio), nil
}

// checkForwardJump refuses a gap in the audio that no loss of frames explains: the audio has all the
// samples for videoTicks, and it resumes ahead of the video that is interleaved with it.
func (c *frameCollector) checkForwardJump(videoTicks int64) error {
	const minJump, tolerance = media.TicksPerSecond, media.TicksPerSecond / 4
	audio, video := c.stream.Audio, c.stream.Video
	sampleTicks, jumpIndex := aac.GetAudioTicks(audio[0].Data), 0
	for index := 1; index < len(audio); index++ {
		if sampleTicks += aac.GetAudioTicks(audio[index].Data); audio[index].PTS-audio[index-1].PTS > minJump {
			jumpIndex = index
		}
	}
	nextIndex := c.videoCounts[jumpIndex] + 1 // The frame before it was still open in the demuxer.
	isAhead := jumpIndex > 0 && nextIndex < len(video) && audio[jumpIndex].PTS-video[nextIndex].PTS > minJump/2
	if isAhead && max(sampleTicks-videoTicks, videoTicks-sampleTicks) < tolerance {
		return fmt.Errorf("audio PTS jumps from %d to %d inside the segment; give both tracks the same clock, or send a continuous stream", audio[jumpIndex-1].PTS, audio[jumpIndex].PTS)
	}
	return nil
}

func (l Layout) findFreePID() uint16 {
	number := NewLayout(0, true).Audio.Number
	for number == l.Video.Number || number == l.PMT.Number {
		number++
	}
	return number
}

func newBackwardDTSError(previous, dts int64) error {
	return fmt.Errorf("video DTS goes backward from %d to %d inside the segment; start a new segment at a jump, or send a continuous stream", previous, dts)
}
