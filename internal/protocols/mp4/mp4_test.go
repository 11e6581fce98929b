package mp4

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// newSegment returns 4 s at 30 frames per second, whose timestamps wrap around as in MPEG-TS.
func newSegment(t *testing.T, startTicks int64, hasAudio bool) Segment {
	stream := mpegts.Stream{Layout: mpegts.NewLayout(0, hasAudio)}
	for ticks := startTicks; ticks < startTicks+4*media.TicksPerSecond; ticks += 3000 {
		stream.Video = append(stream.Video, mpegtstest.NewVideoFrame(ticks+6000, ticks, ticks == startTicks, 50))
	}
	for ticks := startTicks; ticks < startTicks+4*media.TicksPerSecond && hasAudio; ticks += mpegtstest.AudioFrameTicks {
		stream.Audio = append(stream.Audio, mpegtstest.NewAudioFrame(t, ticks+6000, 20))
	}
	demuxed, err := mpegts.Demux(mpegts.Mux(nil, stream))
	require.NoError(t, err)
	return Segment{Stream: demuxed}
}

func TestTracksStayInStepAcrossAWrapADiscontinuityAndSilence(t *testing.T) {
	const duration = 4 * media.TicksPerSecond
	segments := []Segment{newSegment(t, 1<<33-duration, true), newSegment(t, 1<<33, false), {}, newSegment(t, 77, true), newSegment(t, 5, true)}
	segments[3].Discontinuity, segments[4].Discontinuity = true, true
	file, err := Join(segments)
	require.NoError(t, err)
	require.Less(t, bytes.Index(file, []byte("moov")), bytes.Index(file, []byte("mdat")))
	var presentation pmp4.Presentation
	require.NoError(t, presentation.Unmarshal(bytes.NewReader(file)))
	video, audio := presentation.Tracks[0], presentation.Tracks[1]
	require.Len(t, video.Samples, 4*120)
	for index, sample := range video.Samples {
		require.Equal(t, []any{uint32(3000), index%120 != 0}, []any{sample.Duration, sample.IsNonSyncSample}, "frame %d", index)
	}
	var audioDuration uint32
	for _, sample := range audio.Samples {
		audioDuration += sample.Duration
	}
	require.InDelta(t, 16*48_000, audioDuration, 1024)

	_, err = Join([]Segment{{}})
	require.ErrorContains(t, err, "no video")
}

func TestFFmpegDecodesTheSamePicturesAcrossAChangeOfSize(t *testing.T) {
	const hashFrames = " -map 0:v -fps_mode passthrough -autoscale 0 -f framecrc -"
	listHashes := func(output []byte) (hashes []string) {
		for line := range strings.Lines(string(output)) {
			if line[0] != '#' {
				hashes = append(hashes, line[strings.LastIndexByte(line, ','):])
			}
		}
		return hashes
	}
	var segments []Segment
	var expected []string
	for _, settings := range []string{"160x90:d=1 -f lavfi -i sine=d=1 -bf 3", "320x180:d=1 -f lavfi -i sine=d=1 -bf 0"} {
		source := mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=r=30:s="+settings+" -c:v libx264 -preset veryfast -c:a aac -f mpegts -")
		stream, err := mpegts.Demux(source)
		require.NoError(t, err)
		segments, expected = append(segments, Segment{stream, true}), append(expected, listHashes(mpegtstest.RunFFmpeg(t, source, "-i -"+hashFrames))...)
	}
	file, err := Join(segments)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "clip.mp4")
	require.NoError(t, os.WriteFile(path, file, 0o600))
	require.Len(t, expected, 60)
	require.Equal(t, expected, listHashes(mpegtstest.RunFFmpeg(t, nil, "-i "+path+hashFrames)))
	require.InDelta(t, 2*44_100*2, len(mpegtstest.RunFFmpeg(t, nil, "-i "+path+" -map 0:a -f s16le -")), 8*1024)
}

// The frames of newSegment cannot be decoded, and so not converted.
func TestSoundThatCannotBeConvertedGetsAFurtherTrack(t *testing.T) {
	stereo, mono := newSegment(t, 0, true), newSegment(t, 4*media.TicksPerSecond, true)
	for _, frame := range mono.Audio {
		frame.Data[3] ^= 0xc0
	}
	file, err := Join([]Segment{stereo, mono})
	require.NoError(t, err)
	var presentation pmp4.Presentation
	require.NoError(t, presentation.Unmarshal(bytes.NewReader(file)))
	require.Len(t, presentation.Tracks, 3)
	require.EqualValues(t, 2, presentation.Tracks[1].Codec.(*codecs.MPEG4Audio).Config.ChannelConfig)
	require.EqualValues(t, 1, presentation.Tracks[2].Codec.(*codecs.MPEG4Audio).Config.ChannelConfig)
	samples := presentation.Tracks[2].Samples
	for index, sample := range samples[len(samples)-len(mono.Audio):] {
		payload, err := sample.GetPayload()
		require.NoError(t, err)
		require.Equal(t, mono.Audio[index].Data[aac.ADTSHeaderSize:], payload)
	}
}
