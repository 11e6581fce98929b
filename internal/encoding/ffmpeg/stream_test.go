package ffmpeg

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// testStream is a segment of 120 frames at 60 fps with a keyframe every 60, and a request for two outputs of it.
type testStream struct {
	segment []byte
	info    media.SegmentInfo
	video   []media.Sample
	frames  chan media.Sample
	request encoder.StreamRequest
	outputs [2][]media.Sample
}

func newTestStream(t *testing.T, sourceArguments string) *testStream {
	t.Helper()
	s := &testStream{frames: make(chan media.Sample, 120), segment: runFFmpeg(t, nil, "-f lavfi -i color=s=128x72:r=60 -vf "+numberedFrames+
		" -frames:v 120 -c:v libx264 -g 60 -sc_threshold 0 -b_strategy 0 "+sourceArguments+" -f mpegts -")}
	source, err := mpegts.Demux(s.segment)
	require.NoError(t, err)
	s.info, err = mpegts.Probe(s.segment)
	require.NoError(t, err)
	s.video, s.request = source.Video, encoder.StreamRequest{
		Format: s.info.Format, IsLowDelay: true, FollowsKeyframes: true, Frames: s.frames,
		Outputs: []media.Output{{Width: 32, Height: 18, FrameDivisor: 2, Bitrate: 300_000}, {Width: 64, Height: 36, FrameDivisor: 1, Bitrate: 300_000}},
		WriteFrame: func(outputIndex int, frame media.Sample) error {
			s.outputs[outputIndex] = append(s.outputs[outputIndex], frame)
			return nil
		},
	}
	return s
}

func (s *testStream) sendFrames(frames []media.Sample) {
	for _, frame := range frames {
		s.frames <- frame
	}
}

func TestStreamStartsWithAKeyframeAtAnyFrame(t *testing.T) {
	for _, sourceArguments := range []string{"-bf 0", "-bf 3"} {
		for _, startIndex := range []int{0, 1, 38, 61, 119} {
			t.Run(fmt.Sprintf("%s from %d", sourceArguments, startIndex), func(t *testing.T) {
				t.Parallel()
				s := newTestStream(t, sourceArguments)
				presented := slices.SortedFunc(slices.Values(s.video), comparePTS)
				s.request.StartIndex, s.request.StartPTS, s.request.IsLowDelay, s.request.Threads = startIndex, presented[startIndex].PTS, startIndex != 1, 1+startIndex%2
				s.sendFrames(s.video[startIndex/60*60:])
				close(s.frames)
				require.NoError(t, newEncoder(t).EncodeStream(t.Context(), s.request))

				for outputIndex, output := range s.request.Outputs {
					video, frames := s.outputs[outputIndex], output.SelectFrames(media.FrameRange{Start: startIndex, End: len(s.video)})
					if require.Len(t, video, frames.Count()); len(video) == 0 {
						continue
					}
					var expectedNumbers []int
					for index, rank := range h264.RankByPTS(video) {
						sourceIndex := (frames.Start + index) * output.FrameDivisor
						expectedNumbers = append(expectedNumbers, sourceIndex%25)
						require.Equal(t, presented[(frames.Start+rank)*output.FrameDivisor].PTS, video[index].PTS)
						require.Equal(t, s.video[sourceIndex].DTS, video[index].DTS)
						require.Equal(t, index == 0 || sourceIndex == 60, video[index].IsKeyframe)
					}
					require.Equal(t, expectedNumbers, decodeFrameNumbers(t, programRunner{}.formatInput(video)))
				}
			})
		}
	}
}

func TestStreamThatDoesNotFollowTheSourcesKeyframesHasOneEachSecond(t *testing.T) {
	t.Parallel()
	s := newTestStream(t, "-bf 0")
	s.request.FollowsKeyframes, s.request.StartIndex, s.request.StartPTS = false, 38, s.video[38].PTS
	s.sendFrames(s.video)
	close(s.frames)
	require.NoError(t, newEncoder(t).EncodeStream(t.Context(), s.request))
	for outputIndex, output := range s.request.Outputs {
		require.Len(t, s.outputs[outputIndex], 82/output.FrameDivisor)
		for index, frame := range s.outputs[outputIndex] {
			require.Equal(t, index*output.FrameDivisor%60 == 0, frame.IsKeyframe, "frame %d of output %d", index, outputIndex)
		}
	}
}

func TestStreamReturnsFramesBeforeItsSourceEnds(t *testing.T) {
	t.Parallel()
	s := newTestStream(t, "-bf 3")
	var frameCounts [2]atomic.Int64
	s.request.WriteFrame = func(outputIndex int, _ media.Sample) error {
		frameCounts[outputIndex].Add(1)
		return nil
	}
	// In frames of the source: reordering, lookahead and filters. FFmpeg's program adds those of MPEG-TS.
	maxDelay := 24
	if testenv.GetResidentEncoder() == "" {
		maxDelay = 40
	}
	result, e := make(chan error), newEncoder(t)
	go func() { result <- e.EncodeStream(t.Context(), s.request) }()
	for sentCount := 60; sentCount <= 120; sentCount += 60 {
		s.sendFrames(s.video[sentCount-60 : sentCount])
		testenv.WaitUntil(t, 25*time.Second, "both outputs have all but the latest frames", func() bool {
			return min(2*frameCounts[0].Load(), frameCounts[1].Load()) >= int64(sentCount-maxDelay)
		})
	}
	close(s.frames)
	require.NoError(t, <-result)
	require.Equal(t, []int64{60, 120}, []int64{frameCounts[0].Load(), frameCounts[1].Load()})
}

func TestStreamedRenditionJoinsAndPassesVerification(t *testing.T) {
	t.Parallel()
	s := newTestStream(t, "-bf 3")
	s.request.SourceBitrate = 8 * s.info.VideoSize / 2
	s.sendFrames(s.video)
	close(s.frames)
	require.NoError(t, newEncoder(t).EncodeStream(t.Context(), s.request))
	for index, output := range s.request.Outputs {
		description := encoder.Description{Info: s.info, Output: output, SourceSize: len(s.segment)}
		part := buildResult(nil, description, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: s.outputs[index]})
		require.NoError(t, Validate(description, part))
		result, err := joinParts(t, s.segment, description, [][]byte{part})
		require.NoError(t, err)
		requireSameTransport(t, description, s.segment, result)
		require.NoError(t, newOtherEncoder(t).Verify(t.Context(), encoder.Sample{Description: description, Source: s.segment, Result: result, Seed: 33}))
	}
}

func TestStreamReportsTheCauseOfItsEnd(t *testing.T) {
	errFull := errors.New("upload is full")
	for name, test := range map[string]struct {
		prepare  func(s *testStream, cancel func())
		expected error
	}{
		"no parameter sets": {func(s *testStream, _ func()) { s.video = s.video[1:] }, encoder.ErrInput},
		"repeated frame":    {func(s *testStream, _ func()) { s.video[30] = s.video[29] }, encoder.ErrInput},
		"no frame rate":     {func(s *testStream, _ func()) { s.request.Format.FrameRate = 0 }, encoder.ErrInput},
		"failed write": {func(s *testStream, _ func()) {
			s.request.WriteFrame = func(int, media.Sample) error { return errFull }
			s.sendFrames(s.video)
			s.video = nil
			close(s.frames)
		}, errFull},
		"cancellation": {func(s *testStream, cancel func()) {
			s.request.WriteFrame = func(int, media.Sample) error {
				cancel()
				return nil
			}
		}, context.Canceled},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			s := newTestStream(t, "-bf 3")
			test.prepare(s, cancel)
			s.sendFrames(s.video)
			err := newEncoder(t).EncodeStream(ctx, s.request)
			require.ErrorIs(t, err, test.expected)
			require.Equal(t, errors.Is(test.expected, encoder.ErrInput), errors.Is(err, encoder.ErrInput), err)
		})
	}
}
