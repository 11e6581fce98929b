// Package mp4 joins MPEG-TS segments into an MP4 file with its index first, without decoding their pictures.
package mp4

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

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

// Join returns the file. It modifies the segments' timestamps.
func Join(segments []Segment) ([]byte, error) {
	joined, err := buildFile(segments, new(frameEncoder).describePayload)
	if err != nil {
		return nil, err
	}
	output := bytes.NewBuffer(make([]byte, 0, joined.size))
	if err := joined.write(output); err != nil {
		return nil, err
	}
	return output.Bytes(), nil
}

// payloadFunc returns the size of a video frame in the file, and the function that returns its bytes. index counts
// the frames of all segments, and is -1 for a generated one.
type payloadFunc func(frame media.Sample, index int) (size uint32, getPayload func() ([]byte, error))

// buildFile reads only the start of a slice (see cutHeader), except through describePayload.
func buildFile(segments []Segment, describePayload payloadFunc) (*file, error) {
	video, audio, endPTS := joinSamples(segments)
	if len(video) == 0 {
		return nil, errors.New("segments have no video frame")
	}
	if last := len(audio) - 1; last >= 0 && audio[last].PTS > endPTS+aac.MaxAudioGap { // The last picture is a still.
		endPTS = audio[last].PTS + aac.GetAudioTicks(audio[last].Data)
	}
	startPTS := slices.MinFunc(video, media.ComparePTS).PTS
	videoTrack, err := buildVideoTrack(video, startPTS, endPTS, describePayload)
	if err != nil {
		return nil, err
	}
	return layOutFile(append([]*track{videoTrack}, buildAudioTracks(audio, startPTS)...))
}

// maxOverlapTicks bounds how long a picture is held for the sound at a discontinuity.
const maxOverlapTicks = 2 * media.TicksPerSecond

// joinSamples puts all samples on one timeline. After a discontinuity, the next frame follows at once,
// or as soon as the sound before it has ended.
func joinSamples(segments []Segment) (video, audio []media.Sample, nextPTS int64) {
	var offset, nextDTS int64
	for _, segment := range segments {
		if len(segment.Video) == 0 {
			continue
		}
		firstDTS := segment.Video[0].DTS
		offset = media.UnwrapTimestamp(firstDTS+offset, nextDTS) - firstDTS
		if len(video) == 0 || segment.Discontinuity || firstDTS+offset < video[len(video)-1].DTS {
			offset = max(nextDTS-firstDTS, nextPTS-slices.MinFunc(segment.Video, media.ComparePTS).PTS)
			if len(audio) > 0 && len(segment.Audio) > 0 { // The audio track absorbs an overlap of less than a frame.
				last := audio[len(audio)-1]
				if overlap := last.PTS - segment.Audio[0].PTS - offset; overlap > 0 && overlap < maxOverlapTicks {
					offset += overlap + aac.GetAudioTicks(last.Data)
				}
			}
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
	return video, audio, nextPTS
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

func (e *frameEncoder) describePayload(frame media.Sample, _ int) (size uint32, getPayload func() ([]byte, error)) {
	return e.describeUnits(splitUnits(frame.Data))
}

func (e *frameEncoder) describeUnits(units [][]byte) (size uint32, getPayload func() ([]byte, error)) {
	const lengthSize = 4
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
