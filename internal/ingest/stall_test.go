package ingest_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func omitAudio(start, end float64) string {
	return fmt.Sprintf(" -af aselect=not(between(t\\,%v\\,%v))", start, end)
}

// In each input, one segment has as many samples as video, although its audio has a gap of over 1 s.
func TestLostFramesDoNotRefuseANumberedSegment(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"both tracks stall before a keyframe": omitVideo(2.8, 4.05) + omitAudio(2.8, 4),
		"audio stalls before the video":       omitVideo(2.8, 3.99) + omitAudio(1.2, 2.4),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			uploadHLSSegments(t, encodeNoise(t, 30, 8, "-bf 0 -g 999 -force_key_frames expr:gte(t,n_forced*4)"+options))
		})
	}
}

// uploadHLSSegments uploads the two segments that FFmpeg cuts from input, and requires every picture to be saved.
func uploadHLSSegments(t *testing.T, input []byte) *testServer {
	server, directory, segments := startServer(t), t.TempDir(), make([][]byte, 2)
	mpegtstest.RunFFmpeg(t, input, "-i - -c copy -f hls -hls_time 2 -hls_segment_filename "+directory+"/%d.ts "+directory+"/index.m3u8")
	for index := range segments {
		var err error
		segments[index], err = os.ReadFile(filepath.Join(directory, fmt.Sprint(index, ".ts")))
		require.NoError(t, err)
	}
	uploadSegments(t, server, segments...)
	require.Equal(t, hashPictures(t, input), hashPictures(t, slices.Concat(server.getSegments()...)))
	return server
}

func TestNumberedSegmentThatEndsInAVideoGapLastsAsLongAsItsAudio(t *testing.T) {
	t.Parallel()
	for _, gapStart := range []float64{0.01, 1.5, 2.5} {
		input := encodeNoise(t, 30, 8, "-bf 0 -g 999 -force_key_frames 4"+omitVideo(gapStart, 3.99))
		server := uploadHLSSegments(t, input)
		require.Zero(t, requireSameMedia(t, input, server))
		require.InDelta(t, 4, server.getState().saved[0].Info.Duration.Seconds(), 0.1, "gap from %v s", gapStart)
		requireOrderedRenditions(t, server)
	}
}

// requireContinuousSegments applies the owner's rule for a discontinuity to the first two saved segments.
func requireContinuousSegments(t *testing.T, server *testServer) {
	saved := server.getState().saved
	require.InDelta(t, saved[1].Info.StartTicks-saved[0].Info.StartTicks, media.ConvertToTicks(saved[0].Info.Duration), second/2, "duration causes a discontinuity")
}

// Its first segment ends like that of TestLeadingAudioDoesNotLengthenANumberedSegment, so its video's timestamps count.
func TestShortVideoGapBeforeANumberedSegmentIsReported(t *testing.T) {
	t.Parallel()
	input := encodeNoise(t, 30, 6, "-bf 0 -g 999 -force_key_frames 4"+omitVideo(3.1, 3.99))
	server := uploadHLSSegments(t, input)
	require.Zero(t, requireSameMedia(t, input, server))
	require.InDelta(t, 3.1, server.getState().saved[0].Info.Duration.Seconds(), 0.05)
	require.Contains(t, strings.Join(server.getState().status.Warnings, "\n"), "send exact_duration")
}

// A muxer that interleaves by arrival puts 0.9 s of extra audio into the first segment of a slow video encoder.
func TestLeadingAudioDoesNotLengthenANumberedSegment(t *testing.T) {
	t.Parallel()
	stream, server := mpegtstest.ReadFrames(t, encodeNoise(t, 30, 6, "-bf 0 -g 93")), startServer(t)
	audioIndex := slices.IndexFunc(stream.Audio, func(frame media.Sample) bool { return frame.PTS >= stream.Video[93].PTS+second*9/10 })
	uploadSegments(t, server,
		mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, true), Video: stream.Video[:93], Audio: stream.Audio[:audioIndex]}),
		mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(1, true), Video: stream.Video[93:], Audio: stream.Audio[audioIndex:]}))
	requireContinuousSegments(t, server)
}

// requireDurationBeforeGap cuts both tracks at the PTS of a keyframe that follows a video gap from gapStart to 4 s.
// With B-frames, that gap reaches the DTS only in the next segment.
func requireDurationBeforeGap(t *testing.T, gapStart float64) {
	stream, err := mpegts.Demux(encodeNoise(t, 30, 5, "-bf 2 -g 999 -force_key_frames 4"+omitVideo(gapStart, 3.99)))
	require.NoError(t, err)
	index := 1 + slices.IndexFunc(stream.Video[1:], func(frame media.Sample) bool { return frame.IsKeyframe })
	keyframe := stream.Video[index]
	stream.Video, stream.Audio = stream.Video[:index], slices.DeleteFunc(stream.Audio, func(frame media.Sample) bool { return frame.PTS >= keyframe.PTS })
	inspection, err := mpegts.InspectUpload(mpegts.Mux(nil, stream), 0)
	require.NoError(t, err)
	require.InDelta(t, media.ConvertToDuration(keyframe.DTS-stream.Video[0].DTS).Seconds(), inspection.Info.Duration.Seconds(), 0.01, "segment duration")
}

func TestVideoGapWithBFramesCountsInOneNumberedSegment(t *testing.T) {
	t.Parallel()
	requireDurationBeforeGap(t, 2.5)
	requireDurationBeforeGap(t, 2.05)
}

// Both tracks are cut at the PTS of the keyframes at 4 and 5 s. The first segment cannot tell these cases apart.
func TestLongVideoGapWithBFramesCountsInOneNumberedSegment(t *testing.T) {
	t.Parallel()
	const options = "-bf 2 -g 999 -force_key_frames 4,5"
	for name, input := range map[string][]byte{
		"capture gap":            encodeNoise(t, 30, 6, options+omitVideo(1.5, 3.99)),
		"both tracks stall":      encodeNoise(t, 30, 6, options+" -pes_payload_size 0"+omitVideo(1.5, 3.99)+omitAudio(1.5, 4.1)),
		"dropped encoded frames": dropEncodedFrames(t, encodeNoise(t, 30, 6, options), 1.51, 4.1, true),
	} {
		t.Run(name, func(t *testing.T) {
			stream, server := mpegtstest.ReadFrames(t, input), startServer(t)
			var segments [][]byte
			for index, frame := range slices.Backward(stream.Video) {
				if frame.IsKeyframe {
					audioIndex := min(index, 1) * slices.IndexFunc(stream.Audio, func(audio media.Sample) bool { return audio.PTS >= frame.PTS })
					segments = slices.Insert(segments, 0, mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, true), Video: stream.Video[index:], Audio: stream.Audio[audioIndex:]}))
					stream.Video, stream.Audio = stream.Video[:index], stream.Audio[:audioIndex]
				}
			}
			uploadSegments(t, server, segments...)
			require.Regexp(t, "^200 ", server.request(t, "PUT", "arena/a/1", streamKey, "", segments[1]), "a late retry is recognized")
			saved := server.getState().saved
			keyframeIntervals, expectedDurations := []int64{4 * second, second}, []int64{4 * second, second}
			if name == "both tracks stall" { // Without audio in the gap, the DTS put it into segment 1.
				keyframeIntervals = []int64{second * 3 / 2, second * 7 / 2}
				expectedDurations = keyframeIntervals
			} else { // Segment 0 lasts as long as its AAC frames: the encoder's priming frame, and those that start within 4 s.
				const audioFrameTicks = 1024 * second / 24000
				expectedDurations[0] = (1 + (4*second+audioFrameTicks-1)/audioFrameTicks) * audioFrameTicks
			}
			for index, source := range saved[:2] {
				require.InDelta(t, keyframeIntervals[index], saved[index+1].Info.StartTicks-source.Info.StartTicks, second/100, "DTS interval of segment %d", index)
				require.InDelta(t, expectedDurations[index], media.ConvertToTicks(source.Info.Duration), second/100, "duration of segment %d", index)
			}
			require.Zero(t, requireSameMedia(t, input, server))
			requireOrderedRenditions(t, server)
		})
	}
}

// An encoder counts its GOP in frames, so pauses add to the keyframe interval.
func TestPausesDoNotCountTowardsTheKeyframeLimit(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"GOP of 8.3 s, two pauses": "-g 83 -vf select=not(between(t\\,0.5\\,5)+between(t\\,5.5\\,10))",
		"GOP of 14.9 s, one pause": "-g 149" + omitVideo(2, 7),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			input := encodeNoise(t, 10, 24, options)
			for protocol, server := range publishOver(t, "http rtmp", input) {
				require.Zero(t, requireSameMedia(t, input, server), protocol)
				requireOrderedRenditions(t, server)
			}
		})
	}
}

// Players cannot gain a track, and servers of version 0.3.0 added no silent one.
func TestBroadcastContinuesLivePlaylistsWithoutAudio(t *testing.T) {
	t.Parallel()
	videoOnly := encodeClips(t, clip{seconds: 2, options: "-an"})
	for _, protocol := range []string{"rtmp", "http"} {
		server := startServer(t)
		uploadSegments(t, server, videoOnly)
		publishAll(t, server, protocol, videoOnly, encodeSignal(t, ""))
		segments := server.getSegments()
		stream, err := mpegts.Demux(segments[1])
		require.NoError(t, err)
		require.Zero(t, stream.Layout.Audio.Number, protocol)
		require.Empty(t, server.getState().saved[1].Info.AudioCodec, protocol)
		requireSync(t, segments[2:], signalSeconds)
	}
}

func TestPauseIsReportedAsAPause(t *testing.T) {
	t.Parallel()
	for protocol, server := range publishOver(t, "http rtmp", encodeNoise(t, 10, 9, "-g 20 -bf 0"+omitVideo(2.5, 7.5))) {
		warnings := server.getState().status.Warnings
		require.Len(t, warnings, 1, protocol)
		require.Contains(t, warnings[0], "video paused", protocol)
	}
}

// A capture device that delivers a second of sound at once gives such timestamps if they are read from the wall clock.
func TestAudioWithTimestampsInBurstsIsKept(t *testing.T) {
	t.Parallel()
	for _, period := range []float64{0.5, 1} {
		input := encodeNoise(t, 10, 12, fmt.Sprintf("-g 20 -b:a 96k -af asetpts=(floor(T/%v)*%[1]v+mod(T\\,%[1]v)/10)/TB", period))
		expected := mpegtstest.ReadFrames(t, input).Audio
		actual := mpegtstest.ReadFrames(t, slices.Concat(publishOver(t, "mpegts", input)["mpegts"].getSegments()...)).Audio
		actual = slices.DeleteFunc(actual, func(frame media.Sample) bool { return len(frame.Data) < 30 }) // Silence.
		require.InDelta(t, len(expected), len(actual), period*24000/1024, "no later burst confirms the last one")
		for index := 1; index < len(expected)*5/6; index++ {
			require.InDelta(t, aac.GetAudioTicks(actual[index].Data), actual[index].PTS-actual[index-1].PTS, second/20, "frame %d", index)
		}
	}
}

func TestSoundOfALongPauseIsKept(t *testing.T) {
	t.Parallel()
	for _, options := range []string{
		"-bf 0", "-bf 3", "-bf 3 -preset medium -refs 4 -weightp 2", "-profile:v baseline", "-s 160x96 -flags +ildct+ilme", "-pix_fmt yuv444p", "-bf 0 -slices 3",
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			for seconds, pause := range map[int]string{10: omitVideo(2.5, 8.5), 16: omitVideo(2.45, 12.5)} {
				input := encodeNoise(t, 10, seconds, "-g 20 "+options+pause)
				require.Zero(t, requireSameMedia(t, input, publishOver(t, "rtmp", input)["rtmp"]), "seconds of sound are missing")
			}
		})
	}
}

// The GOP outlasts the playlists' window, so its jobs start at a checkpoint.
func TestStillScreenOfAMinuteKeepsItsSoundAndRenditions(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-g 20 -bf 0", "-g 80 -bf 3", "-g 20 -bf 3" + openGOPOptions, "-g 20 -tune zerolatency -intra-refresh 1"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			input := encodeNoise(t, 10, 70, options+omitVideo(6.55, 66)+lumaStepOptions)
			servers := publishOver(t, "http mpegts rtmp", input)
			require.True(t, slices.EqualFunc(servers["mpegts"].getSegments(), servers["http"].getSegments(), slices.Equal), "push sends regular segments")
			for _, protocol := range []string{"http", "rtmp"} {
				require.Zero(t, requireSameMedia(t, input, servers[protocol]), protocol)
			}
			requireSourcePictures(t, servers["http"])
		})
	}
}

func TestSoundOfASecondPauseWithIntraRefreshIsKept(t *testing.T) {
	t.Parallel()
	input := encodeNoise(t, 10, 20, "-g 20 -tune zerolatency -intra-refresh 1 -vf select=not(between(t\\,3\\,8)+between(t\\,10.5\\,15.5))")
	require.Zero(t, requireSameMedia(t, input, publishOver(t, "rtmp", input)["rtmp"]), "seconds of sound are missing")
}

// Each segment with a long gap ends before its refresh, for longer than the owner's limit of 19 s of preroll.
func TestGapsInConsecutiveIntraRefreshesFitThePrerollLimit(t *testing.T) {
	t.Parallel()
	input := encodeNoise(t, 10, 36, "-g 20 -s 640x80 -crf 20 -tune zerolatency -intra-refresh 1 -vf select=not(between(t\\,5\\,24)*lt(mod(t\\,5)\\,3))")
	listThumbnails := func(data []byte) []byte {
		return mpegtstest.RunFFmpeg(t, data, "-threads 1 -f mpegts -i - -an -vf scale=16:1:flags=area,setpts=N/TB -pix_fmt gray -fps_mode passthrough -f rawvideo -")
	}
	for protocol, server := range publishOver(t, "http rtmp", input) {
		require.Zero(t, requireSameMedia(t, input, server), protocol)
		_, renditions := transcodeSegments(t, server)
		for _, rendition := range renditions {
			require.InDeltaSlice(t, listThumbnails(slices.Concat(server.getSegments()...)), listThumbnails(slices.Concat(rendition...)), 12, protocol)
		}
	}
}

// FFmpeg's MPEG-TS muxer writes the last group of frames before a dropout only after it. It holds the video back as long.
func TestSoundBeforeADropoutIsKept(t *testing.T) {
	t.Parallel()
	input := encodeNoise(t, 10, 16, "-g 20"+omitAudio(7, 12))
	require.Zero(t, requireSameMedia(t, input, publishOver(t, "mpegts", input)["mpegts"]), "seconds of sound are missing")
	input = encodeNoise(t, 10, 12, "-g 20"+omitAudio(3, 8))
	require.Zero(t, requireSameMedia(t, input, publishOver(t, "mpegts", input)["mpegts"]), "seconds of sound are missing")
}

func TestSoundBeforeALongDropoutIsKept(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "seconds of sound are missing", func(t *testing.T) {
		input := encodeNoise(t, 10, 34, "-g 20"+omitAudio(7, 30))
		require.Zero(t, requireSameMedia(t, input, publishOver(t, "mpegts", input)["mpegts"]), "seconds of sound are missing")
	})
}

// With this option, FFmpeg withholds no frame of 170 bytes or more.
func TestUngroupedSoundBeforeALongDropoutIsKept(t *testing.T) {
	t.Parallel()
	input := encodeNoise(t, 10, 34, "-g 20 -b:a 64k -pes_payload_size 0"+omitAudio(7, 30))
	require.Zero(t, requireSameMedia(t, input, publishOver(t, "mpegts", input)["mpegts"]), "seconds of sound are missing")
}

// FFmpeg sends that group when the dropout ends, over 10 s after its video. Until then the bytes are those of a
// stream without the group, whose segments must not wait.
func TestLongDropoutCostsOnlyTheAudioThatFFmpegWithholds(t *testing.T) {
	t.Parallel()
	input := encodeNoise(t, 10, 34, "-g 20"+omitAudio(7, 30))
	require.LessOrEqual(t, requireSameMedia(t, input, publishOver(t, "mpegts", input)["mpegts"]), 0.4, "seconds of sound are missing")
	for protocol, server := range publishOver(t, "mpegts rtmp", muxSentFrames(listSentFrames(t, input))) {
		require.Zero(t, requireSameMedia(t, input, server), "%s, with that group on time", protocol)
	}
}

// Each audio frame has a timestamp of its own, as in RTMP, so no single step goes back far.
func TestAudioFramesInBurstsGetNoSilence(t *testing.T) {
	t.Parallel()
	input := encodeNoise(t, 10, 12, "-g 20")
	for _, period := range []int64{second / 4, second} {
		for _, divisor := range []int64{10, 1000} {
			frames := listSentFrames(t, input)
			burstPTS := int64(-second * 2)
			frames = changeFrames("audio", -1, 10, func(frame *sentFrame) {
				if frame.PTS+aac.GetAudioTicks(frame.Data)-burstPTS > period {
					burstPTS = frame.PTS
				}
				shift := (frame.PTS - burstPTS) * (divisor - 1) / divisor
				frame.PTS, frame.DTS, frame.time = frame.PTS-shift, frame.PTS-shift, frame.time-float64(shift)/second
			})(frames)
			for protocol, server := range publishOver(t, "mpegts rtmp", muxSentFrames(frames)) {
				t.Run(fmt.Sprint(protocol, period, divisor), func(t *testing.T) { require.Less(t, requireSameMedia(t, input, server), 0.1) })
			}
		}
	}
}

// An encoder counts its intra refresh in frames, so a gap in the video makes one outlast its segment.
func TestVideoGapsDoNotCountTowardsTheIntraRefreshLimit(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"pause after a recovery point":  omitVideo(4.15, 10),
		"pause before a recovery point": omitVideo(5.55, 11),
		"dropped frames":                omitVideo(4.15, 7.95),
		"pause in each refresh":         " -vf select=not(between(mod(t\\,7)\\,0.15\\,5.15))",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			input := encodeNoise(t, 10, 42, "-g 20 -tune zerolatency -intra-refresh 1"+options)
			for protocol, server := range publishOver(t, "http rtmp", input) {
				require.Zero(t, requireSameMedia(t, input, server), protocol)
				var previousDuration time.Duration
				for _, source := range server.getState().saved {
					require.False(t, source.Discontinuity, "%s: a job gets no preroll across a discontinuity", protocol)
					require.LessOrEqual(t, source.PrerollDuration, segmenter.MaxKeyframeInterval, protocol)
					require.GreaterOrEqual(t, source.PrerollDuration, previousDuration, "%s: only the first segment has an IDR picture", protocol)
					previousDuration = source.Info.Duration
				}
			}
		})
	}
}

// MPEG-TS declares no audio configuration, and a guessed one lasts until the next keyframe.
func TestAudioThatStartsAfterAnInitialStallIsKept(t *testing.T) {
	t.Parallel()
	for _, stallSeconds := range []float64{1.5, 2.7, 3.8} {
		for _, options := range []string{"-g 20", "-g 20 -bf 0"} {
			input := encodeNoise(t, 10, 9, options+omitVideo(0.01, stallSeconds)+omitAudio(0, stallSeconds))
			for protocol, server := range publishOver(t, "http mpegts", input) {
				require.Less(t, requireSameMedia(t, input, server), 0.1, "%s, %s, stall of %v s", protocol, options, stallSeconds)
			}
		}
	}
}
