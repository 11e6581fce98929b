// Package mpegtstest makes and checks MPEG-TS data for tests.
package mpegtstest

import (
	"bytes"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// Parameter sets that x264 wrote for 160x90 at 30 fps, High profile, with start codes.
const (
	SPS = "\x00\x00\x00\x01\x67\x64\x00\x0b\xac\xd9\x42\x8d\xf9\x30\x11\x00\x00\x03\x00\x01\x00\x00\x03\x00\x3c\x0f\x14\x29\x96"
	PPS = "\x00\x00\x00\x01\x68\xef\x8f\xcb"
)

// NewVideoFrame returns an access unit with valid headers and size bytes that no decoder accepts.
// Its slice type is invalid, so that only its PTS gives it a presentation order.
func NewVideoFrame(pts, dts int64, isKeyframe bool, size int) media.Sample {
	headers := "\x00\x00\x00\x01\x09\xf0\x00\x00\x00\x01\x41\x8b"
	if isKeyframe {
		headers = "\x00\x00\x00\x01\x09\xf0" + SPS + PPS + "\x00\x00\x00\x01\x65\x8b"
	}
	return media.Sample{PTS: pts, DTS: dts, IsKeyframe: isKeyframe, Data: append([]byte(headers), bytes.Repeat([]byte{byte(dts) | 0x80}, size)...)}
}

// AudioFrameTicks is the duration of a frame from NewAudioFrame.
const AudioFrameTicks = 1920

// NewAudioFrame returns an ADTS frame, 48 kHz stereo, with size bytes that no decoder accepts.
func NewAudioFrame(t testing.TB, pts int64, size int) media.Sample {
	data, err := aac.DefaultAudioConfig.AppendFrame(nil, bytes.Repeat([]byte{byte(pts / AudioFrameTicks)}, size))
	require.NoError(t, err)
	return media.Sample{PTS: pts, DTS: pts, Data: data}
}

// NewSegment returns a 4 s segment of such frames at 60 fps, with a keyframe every 2 s.
func NewSegment(t testing.TB, index int64, frameSize int) []byte {
	const frameTicks, segmentTicks = media.TicksPerSecond / 60, 4 * media.TicksPerSecond
	stream, start := mpegts.Stream{Layout: mpegts.NewLayout(index, true)}, (index+1)*segmentTicks
	for dts := start; dts < start+segmentTicks; dts += frameTicks {
		stream.Video = append(stream.Video, NewVideoFrame(dts, dts, dts%(segmentTicks/2) == 0, frameSize))
	}
	for pts := start + start%AudioFrameTicks; pts < start+segmentTicks; pts += AudioFrameTicks {
		stream.Audio = append(stream.Audio, NewAudioFrame(t, pts, 1+frameSize/30))
	}
	return mpegts.Mux(nil, stream)
}

// RunFFmpeg runs ffmpeg with space-separated arguments, and returns its standard output. Any error
// message fails the test.
func RunFFmpeg(t testing.TB, input []byte, arguments string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "ffmpeg"), strings.Fields("-v error -filter_threads 1 "+arguments)...)
	var diagnostics strings.Builder
	command.Stdin, command.Stderr = bytes.NewReader(input), &diagnostics
	output, err := command.Output()
	require.NoError(t, err, diagnostics.String())
	require.Empty(t, diagnostics.String())
	return output
}

// CountDecodedFrames decodes both tracks with FFmpeg and returns the number of video frames.
func CountDecodedFrames(t testing.TB, data []byte) int {
	t.Helper()
	checksums := RunFFmpeg(t, data, "-threads 1 -f mpegts -i - -fps_mode passthrough -enc_time_base:v 1:90000 -f framecrc -")
	return bytes.Count(checksums, []byte("\n0,"))
}

// RequireContinuousCounters fails unless every PID's continuity counter is continuous across segments.
func RequireContinuousCounters(t testing.TB, segments ...[]byte) {
	t.Helper()
	expected := map[int]byte{}
	for index, segment := range segments {
		for packet := range slices.Chunk(segment, mpegts.PacketSize) {
			if hasPayload := packet[3]&0x10 != 0; !hasPayload {
				continue
			}
			pid, counter := int(packet[1]&0x1f)<<8|int(packet[2]), packet[3]&0x0f
			if next, isKnown := expected[pid]; isKnown && next != counter {
				t.Fatalf("segment %d, PID %#x: continuity counter is %d, expected %d", index, pid, counter, next)
			}
			expected[pid] = (counter + 1) & 0x0f
		}
	}
}

// Recorder is an media.SampleWriter that keeps copies of the frames.
type Recorder struct {
	Video, Audio    []media.Sample
	AudioTrackCount int
}

// DeclareAudio implements mpegts.TrackListener.
func (r *Recorder) DeclareAudio(_ aac.AudioConfig, trackCount int) { r.AudioTrackCount = trackCount }

// WriteVideo implements media.SampleWriter.
func (r *Recorder) WriteVideo(frame media.Sample) error {
	frame.Data = bytes.Clone(frame.Data)
	r.Video = append(r.Video, frame)
	return nil
}

// WriteAudio implements media.SampleWriter.
func (r *Recorder) WriteAudio(frame media.Sample) error {
	frame.Data = bytes.Clone(frame.Data)
	r.Audio = append(r.Audio, frame)
	return nil
}

// ReadFrames returns all frames of a transport stream of any length.
func ReadFrames(t testing.TB, data []byte) *Recorder {
	t.Helper()
	recorder := &Recorder{}
	demuxer := mpegts.NewDemuxer(recorder)
	_, err := demuxer.Write(data)
	require.NoError(t, err)
	require.NoError(t, demuxer.Flush())
	return recorder
}
