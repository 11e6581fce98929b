package ingest_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// requireShortDTSSteps drops droppedCount frames after the given second, and applies the rule of h264.LimitDTSSteps across segments.
func requireShortDTSSteps(t *testing.T, dropSeconds float64, droppedCount int) {
	input := encodeNoise(t, 30, 6, "-g 999 -force_key_frames 4"+omitVideo(dropSeconds, dropSeconds+float64(droppedCount)/30))
	server := publishOver(t, "mpegts", input)["mpegts"]
	require.Zero(t, requireSameMedia(t, input, server))
	video := mpegtstest.ReadFrames(t, slices.Concat(server.getSegments()...)).Video
	ranks := h264.RankByPTS(video)
	for index, frame := range video[:len(video)-1] {
		if next := slices.Index(ranks, ranks[index]+1); next >= 0 {
			require.LessOrEqual(t, video[index+1].DTS-frame.DTS, 2*(video[next].PTS-frame.PTS), "DTS step after frame %d", index)
		}
	}
}

func TestFramesDroppedInsideASegmentLeaveNoLongDTSStep(t *testing.T) {
	t.Parallel()
	requireShortDTSSteps(t, 2.85, 3)
}

func TestFramesDroppedAtASegmentsEndLeaveNoLongDTSStep(t *testing.T) {
	t.Parallel()
	for offset := -2; offset <= 4; offset++ {
		requireShortDTSSteps(t, 3.75+float64(offset)/30, 3)
	}
}

// A B-frame from before the gap is decoded three frames before the keyframe, and its DTS cannot exceed its PTS.
func TestManyFramesDroppedInASegmentsLastBFramesLeaveNoLongDTSStep(t *testing.T) {
	t.Parallel()
	for _, droppedCount := range []int{6, 10, 20} {
		for offset := range 9 {
			t.Run(fmt.Sprint(droppedCount, offset), func(t *testing.T) {
				requireShortDTSSteps(t, 3.55+float64(10-droppedCount+offset-4)/30, droppedCount)
			})
		}
	}
}

// dropEncodedFrames drops the frames from start to end, in decode order, as a congested sender does. It stops at a
// keyframe or recovery point if stopsAtKeyframe is set, and otherwise only keeps those.
func dropEncodedFrames(t *testing.T, input []byte, start, end float64, stopsAtKeyframe bool) []byte {
	hasStopped := false
	return muxSentFrames(changeFrames("video", start, end, func(frame *sentFrame) {
		if new(h264.PictureParser).Parse(frame.Data).IsRandomAccess() {
			hasStopped = stopsAtKeyframe
		} else if !hasStopped {
			frame.Data = nil
		}
	})(listSentFrames(t, input)))
}

// The picture order count wraps during some of these losses, and then appears to contradict the PTS.
func TestDroppedEncodedFramesMoveNoOtherFrame(t *testing.T) {
	t.Parallel()
	listPTS := func(data []byte) (timestamps []int64) {
		video := omitRepeatedPictures(mpegtstest.ReadFrames(t, data).Video)
		for _, frame := range video {
			timestamps = append(timestamps, frame.PTS-video[0].PTS)
		}
		return timestamps
	}
	for _, options := range []string{"-bf 0 -s 96x64 -x264-params tff=1", "-bf 2", "-bf 3", "-bf 3 -x264-params open-gop=1:repeat-headers=1"} {
		input, random := encodeNoise(t, 30, 10, "-g 60 "+options), rand.New(rand.NewPCG(1, 2))
		for range 60 {
			start := 2 + 4*random.Float64()
			end := start + 3.5*random.Float64()
			var output []byte
			cutter, err := segmenter.New(segmenter.Options{OnSegment: func(segment segmenter.Segment) error {
				output = append(output, segment.Data...)
				_, err := mpegts.InspectUpload(segment.Data, segment.Info.Duration)
				return err
			}})
			require.NoError(t, err)
			sent, demuxer := dropEncodedFrames(t, input, start, end, false), mpegts.NewDemuxer(cutter)
			_, err = demuxer.Write(sent)
			require.NoError(t, errors.Join(err, demuxer.Flush(), cutter.Flush()), "%s, loss from %v to %v s", options, start, end)
			require.Equal(t, listPTS(sent), listPTS(output), "%s, loss from %v to %v s", options, start, end)
		}
	}
}

// The decoder returns the last picture before the loss after some that follow it.
func TestRenditionsOfAnOpenGOPRecoverFromDroppedFrames(t *testing.T) {
	t.Parallel()
	input := encodeNoise(t, 30, 8, "-g 60 -bf 3 -crf 15 -x264-params open-gop=1:repeat-headers=1 -vf geq=lum=16+mod(N*3\\,210):cb=128:cr=128")
	server := publishOver(t, "mpegts", dropEncodedFrames(t, input, 5, 7, true))["mpegts"]
	_, renditions := transcodeSegments(t, server)
	listLastLumas := func(data []byte) []byte {
		lumas := listLumas(t, data)
		return lumas[len(lumas)-58:] // From the second frame after the recovery point at 6 s.
	}
	require.InDeltaSlice(t, listLastLumas(input), listLastLumas(slices.Concat(renditions[0]...)), 2)
}

// The picture order count wraps during the loss, while the decoder still holds earlier pictures in its reorder buffer.
func TestRenditionsKeepTheFramesBeforeALoss(t *testing.T) {
	t.Parallel()
	const intactCount = 151 // It ends a run of B-frames.
	input := encodeNoise(t, 30, 8, "-g 60 -bf 2 -crf -1 -b:v 200k -maxrate 200k -bufsize 200k -nal-hrd cbr -x264-params open-gop=1:repeat-headers=1 -vf geq=lum=16+mod(N*9\\,210):cb=128:cr=128")
	sent := mpegtstest.RunFFmpeg(t, input, fmt.Sprintf("-i - -c copy -bsf:v noise=amount=0:drop=between(n\\,%d\\,%d) -f mpegts -", intactCount, intactCount+26))
	_, renditions := transcodeSegments(t, publishOver(t, "mpegts", sent)["mpegts"])
	require.InDeltaSlice(t, listLumas(t, input)[:intactCount], listLumas(t, slices.Concat(renditions[0]...))[:intactCount], 4, "luma of the frames before the loss")
}

// listLumas returns the mean luma of each picture.
func listLumas(t *testing.T, data []byte) []byte {
	return mpegtstest.RunFFmpeg(t, data, "-threads 1 -f mpegts -i - -an -vf scale=1:1:flags=area,setpts=N/TB -pix_fmt gray -fps_mode passthrough -enc_time_base:v 1:1000 -f rawvideo -")
}
