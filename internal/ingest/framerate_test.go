package ingest_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// encodeNoise returns a stream in which every audio frame is unique.
func encodeNoise(t *testing.T, frameRate float64, seconds int, options string) []byte {
	return mpegtstest.RunFFmpeg(t, nil, fmt.Sprintf(
		"-f lavfi -i testsrc2=size=160x90:rate=%v:d=%d -f lavfi -i anoisesrc=r=24000:seed=1:d=%[2]d -threads 1 -c:v libx264 -preset superfast -crf 35 "+
			"-sc_threshold 0 -b_strategy 0 -fps_mode passthrough -c:a aac -aac_coder fast -b:a 16k %s -f mpegts -", frameRate, seconds, options))
}

func omitVideo(start, end float64) string {
	return fmt.Sprintf(" -vf select=not(between(t\\,%v\\,%v))", start, end)
}

// requireSameMedia checks that the segments hold every picture, and that each audio frame is presented with
// the picture of the input. It returns the seconds of audio that are missing after the first picture.
func requireSameMedia(t *testing.T, input []byte, server *testServer) (lostSeconds float64) {
	const roundingTicks = 300
	data := slices.Concat(server.getSegments()...)
	require.Equal(t, slices.Compact(hashPictures(t, input)), slices.Compact(hashPictures(t, data)), "a generated frame repeats its predecessor")
	requirePresentationOrder(t, input, server.getSegments())
	requireRepeatsOnlyWithAGap(t, input, server.getSegments())
	expected, actual := mpegtstest.ReadFrames(t, input), mpegtstest.ReadFrames(t, data)
	actual.Video = listOriginalFrames(t, data)
	actualTimes := map[string]int64{}
	for _, frame := range actual.Audio {
		actualTimes[string(frame.Data[aac.ADTSHeaderSize:])] = frame.PTS
	}
	for _, frame := range expected.Audio {
		shownIndex := -1 // The picture at the end of the audio frame.
		for index, picture := range expected.Video {
			if picture.PTS < frame.PTS+aac.GetAudioTicks(frame.Data) && (shownIndex < 0 || picture.PTS > expected.Video[shownIndex].PTS) {
				shownIndex = index
			}
		}
		if pts, exists := actualTimes[string(frame.Data[aac.ADTSHeaderSize:])]; shownIndex >= 0 && exists {
			require.InDelta(t, frame.PTS-expected.Video[shownIndex].PTS, pts-actual.Video[shownIndex].PTS, roundingTicks, "audio PTS %d", frame.PTS)
		} else if shownIndex >= 0 {
			lostSeconds += float64(aac.GetAudioTicks(frame.Data)) / second
		}
	}
	for _, source := range server.getState().saved {
		require.LessOrEqual(t, source.Info.Duration, media.MaxSegmentDuration)
	}
	return lostSeconds
}

// Every timestamp of these inputs is correct.
func TestSparseVideoKeepsItsSound(t *testing.T) {
	t.Parallel()
	const keyframesEvery4s = "-g 999 -force_key_frames expr:gte(t,n_forced*4)"
	for name, c := range map[string]struct {
		frameRate float64
		seconds   int
		options   string
		faults    []fault
		hasPause  bool // The video has a gap of over 4 s.
	}{
		"2 fps":                           {frameRate: 2, seconds: 12, options: "-g 4"},
		"1 fps, 3 B-frames":               {frameRate: 1, seconds: 22, options: "-g 10"},
		"1 fps, open GOP, 5 B-frames":     {frameRate: 1, seconds: 20, options: "-g 6 -bf 5 -x264-params open-gop=1"},
		"2 fps, open GOP":                 {frameRate: 2, seconds: 14, options: "-g 12 -bf 1 -x264-params open-gop=1"},
		"0.5 fps":                         {frameRate: 0.5, seconds: 24, options: "-g 5"},
		"0.2 fps":                         {frameRate: 0.2, seconds: 20, options: "-g 1", hasPause: true},
		"2 fps, audio leads by 12 s":      {frameRate: 2, seconds: 30, options: "-g 4", faults: []fault{delayVideo(12, 30)}},
		"10 fps, audio leads by 2.5 s":    {frameRate: 10, seconds: 16, options: "-g 20", faults: []fault{delayVideo(2.5, 9)}},
		"video starts after 6 s":          {frameRate: 10, seconds: 12, options: "-g 20" + omitVideo(0, 6)},
		"gap before a keyframe":           {frameRate: 30, seconds: 12, options: keyframesEvery4s + " -bf 0" + omitVideo(5.5, 7.99)},
		"gap before a keyframe, B-frames": {frameRate: 30, seconds: 12, options: keyframesEvery4s + omitVideo(5, 7.99)},
		"gap after a keyframe, B-frames":  {frameRate: 30, seconds: 12, options: keyframesEvery4s + omitVideo(4.01, 7.9)},
		"gaps between B-frames":           {frameRate: 30, seconds: 16, options: "-g 60 -vf select=not(between(t\\,2.05\\,11)*mod(n\\,90))"},
		"pause of 6 s":                    {frameRate: 30, seconds: 16, options: "-g 60 -bf 0" + omitVideo(5.3, 11.25), hasPause: true},
		"pause of 6 s, B-frames":          {frameRate: 30, seconds: 16, options: "-g 60" + omitVideo(5.3, 11.25), hasPause: true},
		"pause of 12 s before a keyframe": {frameRate: 30, seconds: 20, options: "-g 60" + omitVideo(3.99, 15.95), hasPause: true},
		"pause after the first frame":     {frameRate: 30, seconds: 10, options: "-g 60" + omitVideo(0.01, 4.99), hasPause: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			input := encodeNoise(t, c.frameRate, c.seconds, c.options)
			sent := input
			for _, fault := range c.faults {
				sent = muxSentFrames(fault(listSentFrames(t, input)))
			}
			servers := publishOver(t, "http mpegts rtmp", sent)
			require.True(t, slices.EqualFunc(servers["mpegts"].getSegments(), servers["http"].getSegments(), slices.Equal), "push sends regular segments")
			for _, protocol := range []string{"mpegts", "rtmp"} {
				require.Zero(t, requireSameMedia(t, input, servers[protocol]), protocol)
				state := servers[protocol].getState()
				require.Equal(t, c.hasPause, strings.Contains(strings.Join(state.status.Warnings, ""), "video paused"))
				for _, source := range state.saved {
					require.False(t, source.Discontinuity)
				}
			}
			requireOrderedRenditions(t, servers["rtmp"])
		})
	}
}

// requireOrderedRenditions requires the renditions of a source of up to 30 fps to show each of its frames at its time.
func requireOrderedRenditions(t *testing.T, server *testServer) {
	listPTS := func(segments ...[]byte) (timestamps []int64) {
		for _, frame := range mpegtstest.ReadFrames(t, slices.Concat(segments...)).Video {
			timestamps = append(timestamps, frame.PTS)
		}
		slices.Sort(timestamps)
		return timestamps
	}
	_, renditions := transcodeSegments(t, server)
	var actual []int64
	for _, segment := range renditions[0] {
		actual = append(actual, listPTS(segment)...)
	}
	require.Equal(t, listPTS(server.getSegments()...), actual, "PTS of the rendition")
	require.Len(t, hashPictures(t, slices.Concat(renditions[0]...)), len(actual))
}

func requirePicturesOfDividedRuns(t *testing.T, rateOptions string) {
	const ramp = ",geq=lum=T*12:cb=128:cr=128 "
	for _, options := range []string{"-g 4 -bf 1" + omitVideo(8.6, 14.1), "-g 8 -bf 2" + omitVideo(8.6, 12.8)} {
		requireSourcePictures(t, publishOver(t, "mpegts", encodeNoise(t, 2, 18, options+ramp+rateOptions))["mpegts"])
	}
}

func TestRenditionsOfADividedBFrameRunShowTheirOwnPictures(t *testing.T) {
	t.Parallel()
	requirePicturesOfDividedRuns(t, "-crf -1 -b:v 200k -maxrate 200k -bufsize 200k -nal-hrd cbr")
}

// See journal/bugs/still-picture-at-low-bitrate.md.
func TestRenditionsOfADividedBFrameRunKeepTheirLumaAtALowBitrate(t *testing.T) {
	t.Parallel()
	requirePicturesOfDividedRuns(t, "")
}

// requireSourcePictures requires each frame of a rendition to have the mean luma of the source frame with its PTS.
func requireSourcePictures(t *testing.T, server *testServer) {
	source := slices.Concat(server.getSegments()...)
	_, renditions := transcodeSegments(t, server)
	expected, lumas := map[int64]byte{}, listLumas(t, source)
	for index, picture := range decodeTimedPictures(t, source) {
		expected[picture.pts] = lumas[index]
	}
	for _, segment := range renditions[0] {
		video, lumas := mpegtstest.ReadFrames(t, segment).Video, listLumas(t, segment)
		for index, rank := range h264.RankByPTS(video) {
			require.Contains(t, expected, video[index].PTS)
			require.InDelta(t, expected[video[index].PTS], lumas[rank], 2, "PTS %d", video[index].PTS)
		}
	}
}

// Each run of B-frames outlasts a segment, and a job cannot see the frames after its segment.
func TestRenditionsOfVeryLongBFrameRuns(t *testing.T) {
	t.Parallel()
	requireOrderedRenditions(t, publishOver(t, "mpegts", encodeNoise(t, 0.5, 10, "-g 5"))["mpegts"])
	for _, input := range [][]byte{
		encodeNoise(t, 0.5, 18, "-g 5 -vf null"+lumaStepOptions),
		encodeNoise(t, 1, 20, "-g 12 -bf 7 -vf null"+lumaStepOptions),
		encodeNoise(t, 10, 16, "-g 20"+omitVideo(2.25, 11.95)+lumaStepOptions),
	} {
		server := publishOver(t, "mpegts", input)["mpegts"]
		require.Zero(t, requireSameMedia(t, input, server))
		requireOrderedRenditions(t, server)
		requireSourcePictures(t, server)
	}
}

// delayVideo sends the video late, as a slow encoder does, and the rest of it in order from flushTime on.
func delayVideo(seconds, flushTime float64) fault {
	return changeFrames("audio", -99, flushTime-seconds/2, func(frame *sentFrame) { frame.time -= seconds })
}

func TestDroppedLeadingPicturesTakeNoTime(t *testing.T) {
	t.Parallel()
	frames := mpegtstest.ReadFrames(t, encodeNoise(t, 1, 25, "-an -g 8 -bf 7 -x264-params open-gop=1:repeat-headers=1")).Video
	server := publishOver(t, "mpegts", mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: frames[1:]}))["mpegts"]
	require.Len(t, slices.Compact(hashPictures(t, slices.Concat(server.getSegments()...))), 17)
	for _, source := range server.getState().saved {
		require.LessOrEqual(t, source.Info.Duration, media.MaxSegmentDuration)
	}
}

func TestFirstFrameHasALongerTimeout(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(options *ingest.Options) { options.IdleTimeout = 750 * time.Millisecond })
	client, err := connectRTMP(t, server.rtmpAddress, streamKey)
	require.NoError(t, err)
	writer := &rtmpWriter{t: t, client: client}
	require.NoError(t, writer.WriteVideo(media.Sample{Data: []byte(mpegtstest.SPS + mpegtstest.PPS)}))
	server.waitForDisconnect(t, "no audio or video frame arrived for 1.5s")
}
