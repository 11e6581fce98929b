package ingest_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/ffmpeg"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// renditionLadder gives the small inputs one rendition, at half rate from 50 fps on, and those that
// are large or have dependent segments two.
var renditionLadder = media.Ladder{
	{Name: "72p30", Width: 128, Height: 72, FrameRate: 30, Bitrate: 100_000},
	{Name: "720p60", Width: 1280, Height: 720, FrameRate: 60, Bitrate: 3_400_000},
}

var getEncoder = sync.OnceValues(func() (*ffmpeg.Encoder, error) {
	return ffmpeg.New(ffmpeg.Options{KeepsPriority: true, ResidentProgram: testenv.GetResidentEncoder()})
})

// transcodeSegments takes the saved segments through the playlist's jobs and the FFmpeg encoder, and
// returns the segments of each rendition that had a job.
func transcodeSegments(t *testing.T, server *testServer) (*timeline.Channel, [][][]byte) {
	log, segments := timeline.NewChannel(&timeline.Settings{Ladder: renditionLadder, GetReconnectWindow: func() time.Duration { return time.Minute }}, 1), server.getSegments()
	results := make([][][]byte, len(renditionLadder))
	for index, source := range server.getState().saved {
		receipt, records, err := log.ProposeSource(source, 0, func(outputs []media.Output, _ bool) job.Selection { return job.Selection{Count: len(outputs)} })
		require.NoError(t, err)
		for _, record := range records {
			require.NoError(t, log.Apply(&record, timeline.Commit{}))
		}
		requireVariant(t, log, media.SourceName, segments[index])
		jobs := log.GetJobs(receipt.Sequence)
		require.NotEmpty(t, jobs)
		for _, j := range jobs {
			if results[j.ID.Rendition] == nil {
				results[j.ID.Rendition] = slices.Clone(segments) // The source stands in where there is no job.
			}
			result := encodeJob(t, j, segments[index-len(j.Preroll):index], segments[index])
			requireVariant(t, log, renditionLadder[j.ID.Rendition].Name, result)
			results[j.ID.Rendition][index] = result
		}
	}
	return log, slices.DeleteFunc(results, func(rendition [][]byte) bool { return rendition == nil })
}

// checkRenditions requires each rendition to decode without an error, also when it alternates with the source.
func checkRenditions(t *testing.T, server *testServer) *timeline.Channel {
	segments := server.getSegments()
	log, renditions := transcodeSegments(t, server)
	checkClips(t, server.getState().saved, segments)
	for _, rendition := range renditions {
		mixed := slices.Clone(rendition)
		for index, source := range server.getState().saved {
			if index%2 == 0 && !source.Info.Dependent {
				mixed[index] = segments[index]
			}
		}
		for _, played := range [][][]byte{rendition, mixed} {
			data := slices.Concat(played...)
			require.Equal(t, len(mpegtstest.ReadFrames(t, data).Video), mpegtstest.CountDecodedFrames(t, data))
		}
	}
	return log
}

// requireVariant checks that the multivariant playlist describes the bytes of a variant's newest segment.
func requireVariant(t *testing.T, log *timeline.Channel, name string, segment []byte) {
	inspection, err := mpegts.Inspect(segment, media.MaxSegmentDuration)
	require.NoError(t, err)
	info := inspection.Info
	codecs := strings.TrimSuffix(info.VideoCodec+","+info.AudioCodec, ",")
	require.Regexp(t, fmt.Sprintf(`RESOLUTION=%dx%d,FRAME-RATE=[\d.]+,CODECS="%s",.*\n%s/`, info.Width, info.Height, codecs, name), string(hls.RenderMultivariant(log, timeline.ViewGaps)))
}

func encodeJob(t *testing.T, j job.Job, preroll [][]byte, source []byte) []byte {
	transcoder, err := getEncoder()
	require.NoError(t, err)
	description := encoder.Description{SourceChecksum: j.Source.Checksum, Info: j.Info, Output: j.Output}
	request := encoder.NewRequest(description)
	request.Preroll, request.Source = preroll, source
	var thumbnail []byte
	request.WriteThumbnail = func(file []byte) { thumbnail = file }
	results, err := transcoder.Encode(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, encoder.ValidateThumbnail(j.Info.Format, thumbnail))
	result := results[0]

	inspection, err := mpegts.Inspect(result, j.Info.Duration)
	require.NoError(t, err)
	info := inspection.Info
	require.False(t, info.Dependent)
	require.Equal(t, j.Info.StartTicks, info.StartTicks)
	require.Equal(t, j.Output.FormatVideoCodec(j.Info.FrameRate), info.VideoCodec)
	require.Equal(t, j.Info.AudioCodec, info.AudioCodec)
	require.InDelta(t, j.Output.GetFrameRate(float64(j.Info.FrameCount)), info.FrameCount, 0.5)
	require.InEpsilon(t, float64(j.Info.Width)/float64(j.Info.Height), float64(info.Width)/float64(info.Height), 0.02)
	require.True(t, info.Width <= j.Info.Width && info.Width%2 == 0 && info.Height%2 == 0, "size is %dx%d", info.Width, info.Height)
	sourceAudio, audio := mpegtstest.ReadFrames(t, source).Audio, mpegtstest.ReadFrames(t, result).Audio
	require.True(t, slices.EqualFunc(sourceAudio, audio, func(a, b media.Sample) bool { return slices.Equal(a.Data, b.Data) }), "audio is copied")
	return result
}
