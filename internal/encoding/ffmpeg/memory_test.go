package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// slotLimitScript limits address space, not resident memory: a slot's 256 MiB, and 24 MiB that FFmpeg never touches.
const slotLimitScript = `ulimit -d 286720; exec ffmpeg "$@"`

// checkLimitedEncode compares the results with those without a limit, because FFmpeg skips a frame that it cannot allocate.
func checkLimitedEncode(t *testing.T, limited *Encoder, request encoder.Request) error {
	results, err := limited.Encode(t.Context(), request)
	if err != nil {
		return err
	}
	unlimited := *limited
	unlimited.options.Program = DefaultProgram
	expected, err := unlimited.Encode(t.Context(), request)
	require.NoError(t, err)
	if !slices.EqualFunc(expected, results, bytes.Equal) {
		return errors.New("results differ from those without a memory limit")
	}
	return nil
}

func TestLookaheadLeavesMemoryToTheDecoder(t *testing.T) {
	t.Parallel()
	for name, sourceArguments := range map[string]string{
		"1080p":                    "testsrc2=r=60:s=1920x1080 -refs 3 -bf 1",
		"1080p with B-frame runs":  "testsrc2=r=60:s=1920x1080 -refs 3 -bf 7",
		"1080p with 16 references": "testsrc2=r=60:s=1920x1080 -refs 16 -bf 1",
		"4K":                       "testsrc2=r=60:s=3840x2160 -refs 3 -bf 1",
	} {
		t.Run(name, func(t *testing.T) {
			stream := runFFmpeg(t, nil, "-f lavfi -i "+sourceArguments+" -frames:v 44 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -f mpegts -")
			request := buildRequest(t, [][]byte{stream}, 0)
			request.Outputs = media.NewDefaultLadder().Fit(request.Info.Format)
			e, _ := replaceProgram(t, Options{KeepsPriority: true, Timeout: 5 * time.Minute}, slotLimitScript)
			require.NoError(t, checkLimitedEncode(t, e, request))
		})
	}
}

func TestLargeSourceRunsOnlyInSpareMemory(t *testing.T) {
	t.Parallel()
	buildLargeRequest := func(size string) encoder.Request {
		stream := runFFmpeg(t, nil, "-f lavfi -i testsrc2=r=5:s="+size+" -frames:v 20 -c:v libx264 -preset ultrafast -refs 12 -pix_fmt yuv420p -f mpegts -")
		return buildRequest(t, [][]byte{stream}, 0, media.Output{Width: 1280, Height: 720, FrameDivisor: 1, Bitrate: 3_000_000})
	}
	newLimitedEncoder := func(spareMemory int64) *Encoder {
		options := Options{KeepsPriority: true, SpareMemory: spareMemory, Timeout: 5 * time.Minute}
		e, _ := replaceProgram(t, options, fmt.Sprintf(`ulimit -d %d; exec ffmpeg "$@"`, 256<<10+spareMemory>>10))
		return assembleEncoder(e.options, e.scaler)
	}
	small, large, request := newLimitedEncoder(1), newLimitedEncoder(160<<20), buildLargeRequest("3840x2160")
	require.NoError(t, checkLimitedEncode(t, small, buildLargeRequest("1920x1080")))
	_, err := small.Encode(t.Context(), request)
	require.ErrorIs(t, err, encoder.ErrInput)
	require.ErrorContains(t, err, "MiB beyond a slot")
	require.NoError(t, checkLimitedEncode(t, large, request))

	// A second such job waits for the first.
	source, err := openSource(request.Describe(0), nil, request.Source)
	require.NoError(t, err)
	release, err := large.reserveMemory(t.Context(), source.stream.Video[0], request.Outputs)
	require.NoError(t, err)
	defer release()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err = large.Encode(ctx, request)
	require.ErrorContains(t, err, "wait for memory")
}

func TestBundleWith1080pFitsASlotWithoutSpareMemory(t *testing.T) {
	t.Parallel()
	stream := runFFmpeg(t, nil, "-f lavfi -i testsrc2=r=60:s=2560x1440 -refs 3 -bf 2 -frames:v 30 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -f mpegts -")
	request := buildRequest(t, [][]byte{stream}, 0)
	request.Outputs = append(media.NewDefaultLadder(), media.Rendition{Width: 1920, Height: 1080, FrameRate: 60, Bitrate: 6_000_000}).Fit(request.Info.Format)
	e, _ := replaceProgram(t, Options{KeepsPriority: true, SpareMemory: 1, Timeout: 5 * time.Minute}, slotLimitScript)
	results, err := assembleEncoder(e.options, e.scaler).Encode(t.Context(), request) // It validates each result's size and frames.
	require.NoError(t, err)
	require.Len(t, results, 5)
}

func TestLargeRenditionsRunOnlyInTheMemoryThatTheyReserve(t *testing.T) {
	t.Parallel()
	fullHD, quadHD := media.Rendition{Width: 1920, Height: 1080, FrameRate: 60, Bitrate: 6_000_000}, media.Rendition{Width: 2560, Height: 1440, FrameRate: 60, Bitrate: 9_000_000}
	for name, test := range map[string]struct {
		sourceArguments string
		ladder          media.Ladder
		isStreamed      bool
		spareMemory     int64
	}{
		"streamed 1080p":                    {"-refs 3", append(media.NewDefaultLadder(), fullHD), true, 1},
		"streamed 1080p with 12 references": {"-refs 12", append(media.NewDefaultLadder(), fullHD), true, 80 << 20},
		"1440p with 12 references":          {"-refs 12", media.Ladder{quadHD}, false, 80 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			segment := runFFmpeg(t, nil, "-f lavfi -i color=r=60:s=2560x1440 -bf 1 -frames:v 18 -c:v libx264 -preset ultrafast -pix_fmt yuv420p "+test.sourceArguments+" -f mpegts -")
			request := buildRequest(t, [][]byte{segment}, 0)
			request.Outputs = test.ladder.FitUpToSource(request.Info.Format)
			encode := func(spareMemory int64) error {
				options := Options{KeepsPriority: true, SpareMemory: spareMemory, Timeout: 5 * time.Minute}
				e, _ := replaceProgram(t, options, fmt.Sprintf(`ulimit -d %d; exec ffmpeg "$@"`, 280<<10+spareMemory>>10))
				if e = assembleEncoder(e.options, e.scaler); !test.isStreamed {
					_, err := e.Encode(t.Context(), request)
					return err
				}
				source, err := mpegts.Demux(segment)
				require.NoError(t, err)
				frames := make(chan media.Sample, len(source.Video))
				for _, frame := range source.Video {
					frames <- frame
				}
				close(frames)
				return e.EncodeStream(t.Context(), encoder.StreamRequest{
					Format: request.Info.Format, Outputs: request.Outputs, IsLowDelay: true, Frames: frames, WriteFrame: func(int, media.Sample) error { return nil },
				})
			}
			require.NoError(t, encode(test.spareMemory))
			if test.spareMemory > 1 {
				err := encode(1)
				require.ErrorIs(t, err, encoder.ErrInput)
				require.ErrorContains(t, err, "MiB beyond a slot")
			}
		})
	}
}
