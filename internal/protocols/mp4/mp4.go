// Package mp4 joins MPEG-TS segments into an MP4 file with its index first, without decoding them.
package mp4

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// Segment is a result of mpegts.Demux.
type Segment struct {
	mpegts.Stream
	// Discontinuity says that the timestamps do not continue those of the previous segment.
	Discontinuity bool
}

// Join returns the file. It modifies the segments' timestamps. Parameter sets stay in the frames, so the picture's
// size may change. An audio track has one sample rate and channel count, so each gets its own track. Browsers play only
// the first, which has the most frames (journal/bugs/mp4-loses-sound.md).
func Join(segments []Segment) ([]byte, error) {
	presentation, err := buildPresentation(segments, new(frameEncoder).describePayload)
	if err != nil {
		return nil, err
	}
	const indexBytesPerSample = 32
	size := 0
	for _, track := range presentation.Tracks {
		for _, sample := range track.Samples {
			size += int(sample.PayloadSize) + indexBytesPerSample
		}
	}
	file := bytes.NewBuffer(make([]byte, 0, size))
	if err := presentation.Marshal(file); err != nil {
		return nil, fmt.Errorf("write MP4: %w", err)
	}
	return file.Bytes(), nil
}

// payloadFunc returns the size of a video frame in the file, and the function that returns its bytes.
type payloadFunc func(frame media.Sample) (size uint32, getPayload func() ([]byte, error))

// buildPresentation reads only the first maxHeaderSize bytes of a slice, except through describePayload.
func buildPresentation(segments []Segment, describePayload payloadFunc) (*pmp4.Presentation, error) {
	video, audio := joinSamples(segments)
	if len(video) == 0 {
		return nil, errors.New("segments have no video frame")
	}
	if !video[0].IsKeyframe { // Browsers cannot start at a recovery point.
		if prefix, err := h264.PrependIDR(video); err == nil {
			video = slices.Concat(prefix, video)
		}
	}
	startPTS := slices.MinFunc(video, media.ComparePTS).PTS
	videoTrack, err := buildVideoTrack(video, startPTS, describePayload)
	if err != nil {
		return nil, err
	}
	presentation := pmp4.Presentation{Tracks: []*pmp4.Track{videoTrack}}
	var configs []aac.AudioConfig
	for _, frame := range slices.Backward(audio) {
		if config := aac.GetAudioConfig(frame.Data); !slices.Contains(configs, config) {
			configs = append(configs, config)
			if track := buildAudioTrack(audio, config, startPTS); track != nil {
				presentation.Tracks = append(presentation.Tracks, track)
			}
		}
	}
	slices.SortStableFunc(presentation.Tracks[1:], func(a, b *pmp4.Track) int { return len(b.Samples) - len(a.Samples) })
	for index, track := range presentation.Tracks {
		track.ID = 1 + index
	}
	return &presentation, nil
}

// joinSamples puts all samples on one timeline. After a discontinuity, the next frame follows at once.
func joinSamples(segments []Segment) (video, audio []media.Sample) {
	var offset, nextDTS, nextPTS int64
	for _, segment := range segments {
		if len(segment.Video) == 0 {
			continue
		}
		firstDTS := segment.Video[0].DTS
		offset = media.UnwrapTimestamp(firstDTS+offset, nextDTS) - firstDTS
		if len(video) == 0 || segment.Discontinuity || firstDTS+offset <= video[len(video)-1].DTS {
			offset = max(nextDTS-firstDTS, nextPTS-slices.MinFunc(segment.Video, media.ComparePTS).PTS)
		}
		for _, track := range [][]media.Sample{segment.Video, segment.Audio} {
			for index := range track {
				track[index].PTS, track[index].DTS = track[index].PTS+offset, track[index].DTS+offset
			}
		}
		frameTicks := max(1, h264.EstimateFrameTicks(segment.Video))
		video, audio = append(video, segment.Video...), append(audio, segment.Audio...)
		nextDTS, nextPTS = video[len(video)-1].DTS+frameTicks, slices.MaxFunc(segment.Video, media.ComparePTS).PTS+frameTicks
	}
	return video, audio
}

func splitUnits(accessUnit []byte) (units [][]byte) {
	for unit := range bytes.SplitSeq(accessUnit, h264.ShortStartCode) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 && getUnitType(unit) != h264syntax.NALUTypeAccessUnitDelimiter {
			units = append(units, unit)
		}
	}
	return units
}

func getUnitType(unit []byte) h264syntax.NALUType { return h264syntax.NALUType(unit[0] & 0x1f) }

// frameEncoder reuses one buffer. The writer has consumed a payload when it asks for the next one.
type frameEncoder struct{ payload []byte }

func (e *frameEncoder) describePayload(frame media.Sample) (size uint32, getPayload func() ([]byte, error)) {
	const lengthSize = 4
	units := splitUnits(frame.Data)
	for _, unit := range units {
		size += uint32(lengthSize + len(unit))
	}
	return size, func() ([]byte, error) {
		e.payload = e.payload[:0]
		for _, unit := range units {
			e.payload = append(binary.BigEndian.AppendUint32(e.payload, uint32(len(unit))), unit...)
		}
		return e.payload, nil
	}
}

func buildVideoTrack(frames []media.Sample, startPTS int64, describePayload payloadFunc) (*pmp4.Track, error) {
	codec := new(codecs.H264)
	track := &pmp4.Track{TimeScale: media.TicksPerSecond, TimeOffset: int32(frames[0].DTS - startPTS), Codec: codec}
	lastDuration := max(1, h264.EstimateFrameTicks(frames))
	for index, frame := range frames {
		sample := &pmp4.Sample{Duration: uint32(lastDuration), PTSOffset: int32(frame.PTS - frame.DTS), IsNonSyncSample: index > 0 && !frame.IsKeyframe}
		if index+1 < len(frames) {
			sample.Duration = uint32(max(1, frames[index+1].DTS-frame.DTS))
		}
		for _, unit := range splitUnits(frame.Data) {
			if unitType := getUnitType(unit); unitType == h264syntax.NALUTypeSPS && codec.SPS == nil {
				codec.SPS = unit
			} else if unitType == h264syntax.NALUTypePPS && codec.PPS == nil {
				codec.PPS = unit
			}
		}
		sample.PayloadSize, sample.GetPayload = describePayload(frame)
		track.Samples = append(track.Samples, sample)
	}
	if codec.SPS == nil || codec.PPS == nil {
		return nil, errors.New("segments have no H.264 parameter sets")
	}
	return track, nil
}

// buildAudioTrack returns nil without a valid frame that has config. A gap lengthens the frame before it, and a frame that overlaps others is dropped.
func buildAudioTrack(frames []media.Sample, config aac.AudioConfig, startPTS int64) (track *pmp4.Track) {
	var nextPosition int64 // In samples since startPTS.
	for _, frame := range frames {
		var packets mpeg4audio.ADTSPackets
		if aac.GetAudioConfig(frame.Data) != config || packets.Unmarshal(frame.Data) != nil || len(packets) != 1 {
			continue
		}
		packet := packets[0]
		position := (frame.PTS - startPTS) * int64(packet.SampleRate) / media.TicksPerSecond
		switch gap := position - nextPosition; {
		case track == nil:
			nextPosition = position
			track = &pmp4.Track{TimeScale: uint32(packet.SampleRate), TimeOffset: int32(position), Codec: &codecs.MPEG4Audio{
				Config: mpeg4audio.AudioSpecificConfig{Type: packet.Type, SampleRate: packet.SampleRate, ChannelConfig: packet.ChannelConfig},
			}}
		case gap <= -mpeg4audio.SamplesPerAccessUnit:
			continue
		case gap >= mpeg4audio.SamplesPerAccessUnit:
			track.Samples[len(track.Samples)-1].Duration += uint32(gap)
			nextPosition = position
		}
		nextPosition += mpeg4audio.SamplesPerAccessUnit
		track.Samples = append(track.Samples, &pmp4.Sample{
			Duration: mpeg4audio.SamplesPerAccessUnit, PayloadSize: uint32(len(packet.AU)), GetPayload: func() ([]byte, error) { return packet.AU, nil },
		})
	}
	return track
}
