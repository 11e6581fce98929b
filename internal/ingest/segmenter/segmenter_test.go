package segmenter_test

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

const (
	second     = media.TicksPerSecond
	frameTicks = second / 30
)

// checkedSegmenter verifies the package's invariants on every segment.
type checkedSegmenter struct {
	*segmenter.Segmenter
	needsShortSegments bool
	segments           []segmenter.Segment
	streams            []mpegts.Stream
	now                time.Duration // The real time.
	open               segmenter.Segment
}

func newCheckedSegmenter(t *testing.T) *checkedSegmenter {
	checked := &checkedSegmenter{}
	var err error
	checked.Segmenter, err = segmenter.New(segmenter.Options{GetTime: func() time.Duration { return checked.now }, OnPart: checked.selectPartHandler(t), NeedsShortSegments: func() bool { return checked.needsShortSegments }, OnSegment: func(segment segmenter.Segment) error {
		checked.checkParts(t, segment)
		info := segment.Info
		inspection, err := mpegts.Inspect(segment.Data, info.Duration)
		require.NoError(t, err)
		inspection.Info.FrameRate, inspection.Info.EndsInGOP = info.FrameRate, info.EndsInGOP
		require.Equal(t, info, inspection.Info)
		require.True(t, info.Duration > 0 && info.Duration <= media.MaxSegmentDuration, info.Duration)
		if _, err := mpegts.InspectUpload(segment.Data, info.Duration); !errors.Is(err, mpegts.ErrIrregular) {
			require.NoError(t, err, "a server accepts the segments of push")
		}
		stream, err := mpegts.Demux(segment.Data)
		require.NoError(t, err)
		if info.Dependent {
			require.True(t, info.Recovers || !segment.Discontinuity && len(checked.segments) > 0)
			require.False(t, slices.ContainsFunc(stream.Video, func(frame media.Sample) bool { return frame.IsKeyframe }))
		}
		if len(checked.segments) > 0 {
			previous := checked.segments[len(checked.segments)-1].Info
			require.Equal(t, (previous.StartTicks+media.ConvertToTicks(previous.Duration))&media.TimestampMask, info.StartTicks)
		}
		checked.segments, checked.streams = append(checked.segments, segment), append(checked.streams, stream)
		return nil
	}})
	require.NoError(t, err)
	return checked
}

// writeVideo writes frameCount frames at 30 fps from startTicks, the first of each gopLength a keyframe.
func (c *checkedSegmenter) writeVideo(startTicks, frameCount, gopLength int64) error {
	for index := range frameCount {
		dts := startTicks + index*frameTicks
		if err := c.WriteVideo(mpegtstest.NewVideoFrame(dts, dts, index%gopLength == 0, 20)); err != nil {
			return err
		}
	}
	return nil
}

func (c *checkedSegmenter) listFrameCounts() (counts []int) {
	for _, segment := range c.segments {
		counts = append(counts, segment.Info.FrameCount)
	}
	return counts
}

// The tracks are interleaved with a random skew, GOPs have random lengths, and each run of B-frames
// follows the P-frame that it refers to.
func TestRandomStreamsLoseNothingAndCutWhereOrdersAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 40 {
		type input struct {
			media.Sample
			arrival int64
			isAudio bool
		}
		var inputs []input
		start, skew, frameCount := media.TimestampMask-random.Int64N(40*second), random.Int64N(3*second/2)-3*second/4, int64(0)
		addVideo := func(displayIndex int64, isKeyframe bool) {
			dts := start + frameCount*frameTicks
			inputs = append(inputs, input{Sample: mpegtstest.NewVideoFrame(start+(displayIndex+1)*frameTicks, dts, isKeyframe, 20), arrival: dts})
			frameCount++
		}
		for frameCount < 900 {
			gopEnd := frameCount + 1 + random.Int64N(1<<random.IntN(9)+150)
			for addVideo(frameCount, true); frameCount < gopEnd; {
				first, bFrameCount := frameCount, random.Int64N(4)
				addVideo(first+bFrameCount, false)
				for index := range bFrameCount {
					addVideo(first+index, false)
				}
			}
		}
		for pts := start; pts < start+frameCount*frameTicks; pts += mpegtstest.AudioFrameTicks {
			inputs = append(inputs, input{mpegtstest.NewAudioFrame(t, pts, 20), pts + skew, true})
		}
		slices.SortStableFunc(inputs, func(a, b input) int { return cmp.Compare(a.arrival, b.arrival) })

		checked := newCheckedSegmenter(t)
		for _, frame := range inputs {
			frame.PTS, frame.DTS = frame.PTS&media.TimestampMask, frame.DTS&media.TimestampMask
			if frame.isAudio {
				require.NoError(t, checked.WriteAudio(frame.Sample))
			} else {
				require.NoError(t, checked.WriteVideo(frame.Sample))
			}
		}
		require.NoError(t, checked.Flush())

		outputCount, maxEarlierPTS := 0, int64(0)
		var data [][]byte
		for index, stream := range checked.streams {
			require.False(t, checked.segments[index].Discontinuity)
			comparePTS := func(a, b media.Sample) int { return cmp.Compare(a.PTS, b.PTS) }
			firstPTS := slices.MinFunc(stream.Video, comparePTS).PTS
			require.Greater(t, firstPTS, maxEarlierPTS)
			maxEarlierPTS = slices.MaxFunc(stream.Video, comparePTS).PTS
			if len(stream.Audio) > 0 {
				require.True(t, index == 0 || stream.Audio[0].PTS >= firstPTS)
				require.Less(t, stream.Audio[len(stream.Audio)-1].PTS, maxEarlierPTS+frameTicks)
			}
			outputCount, data = outputCount+len(stream.Video)+len(stream.Audio), append(data, checked.segments[index].Data)
		}
		require.Equal(t, len(inputs), outputCount)
		mpegtstest.RequireContinuousCounters(t, data...)
	}
}

func TestJumpInsideAGOPIsMarkedAtTheNextKeyframe(t *testing.T) {
	checked := newCheckedSegmenter(t)
	require.NoError(t, checked.writeVideo(0, 45, 60))
	require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(100*second, 100*second, false, 20)))
	require.NoError(t, checked.writeVideo(100*second+frameTicks, 30, 60))
	require.NoError(t, checked.Flush())
	require.Equal(t, []int{46, 30}, checked.listFrameCounts())
	require.True(t, checked.segments[1].Discontinuity)
}

// Each segment has an audio frame, so many that are shorter than one would put the audio seconds ahead.
func TestJumpsInQuickSuccessionLeaveValidSegments(t *testing.T) {
	checked := newCheckedSegmenter(t)
	for index := range int64(600) {
		dts := index*second/200 - max(0, index-10)*second
		require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(dts, dts, true, 20)))
	}
	require.NoError(t, checked.Flush())
}

func TestWritingAfterFlushStartsADiscontinuity(t *testing.T) {
	checked := newCheckedSegmenter(t)
	for range 2 {
		require.NoError(t, checked.writeVideo(0, 30, 60))
		require.NoError(t, checked.Flush())
	}
	require.Equal(t, []int{30, 30}, checked.listFrameCounts())
	require.True(t, checked.segments[1].Discontinuity)
}

// See journal/bugs/native-player-after-a-standby.md.
func TestLastSegmentsAudioEndsWithItsVideo(t *testing.T) {
	const frameCount = 30
	for missingCount := range int64(8) {
		checked := newCheckedSegmenter(t)
		for pts := int64(0); pts < frameCount*frameTicks-missingCount*mpegtstest.AudioFrameTicks; pts += mpegtstest.AudioFrameTicks {
			require.NoError(t, checked.WriteAudio(mpegtstest.NewAudioFrame(t, pts, 20)))
		}
		require.NoError(t, checked.writeVideo(0, frameCount, 60))
		require.NoError(t, checked.Flush())
		video, audio := checked.streams[0].Video, checked.streams[0].Audio
		require.InDelta(t, video[frameCount-1].PTS+frameTicks, audio[len(audio)-1].PTS+mpegtstest.AudioFrameTicks, float64(2*mpegtstest.AudioFrameTicks),
			"end of the audio without its last %d frames", missingCount)
	}
}

func TestNegativeCompositionTimesKeepThePresentationOrder(t *testing.T) {
	checked := newCheckedSegmenter(t)
	displayOrder := []int64{0, 3, 1, 2, 6, 4, 5, 9, 7, 8}
	for index, displayIndex := range displayOrder {
		require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(displayIndex*frameTicks, int64(index)*frameTicks, index == 0, 20)))
	}
	require.NoError(t, checked.Flush())
	video := checked.streams[0].Video
	for index, frame := range video {
		require.InDelta(t, displayOrder[index]*frameTicks, frame.PTS-video[0].PTS, 2)
		require.GreaterOrEqual(t, frame.PTS, frame.DTS)
	}
}

func TestOutputClockPasses33Bits(t *testing.T) {
	checked := newCheckedSegmenter(t)
	for ticks := int64(0); ticks < media.TimestampMask+60*second; ticks += 4 * second {
		require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(ticks, ticks, true, 1)))
	}
	last := checked.segments[len(checked.segments)-1]
	require.Less(t, last.Info.StartTicks, int64(100*second))
	require.Equal(t, 4*time.Second, last.Info.Duration)
	require.False(t, slices.ContainsFunc(checked.segments, func(segment segmenter.Segment) bool { return segment.Discontinuity }))
}

func TestLimits(t *testing.T) {
	repeat := func(write func(index int64) error) error {
		for index := range int64(10_000) {
			if err := write(index); err != nil {
				return err
			}
		}
		return nil
	}
	for expected, write := range map[string]func(*checkedSegmenter) error{
		"keyframe interval is at least 15.03 s": func(c *checkedSegmenter) error { return c.writeVideo(0, 500, 500) },
		"video held no SPS": func(c *checkedSegmenter) error {
			return repeat(func(index int64) error {
				return c.WriteVideo(media.Sample{PTS: index * frameTicks, DTS: index * frameTicks, Data: []byte{0, 0, 1, 0x65, 0x88}})
			})
		},
		"more than 1200 video frames": func(c *checkedSegmenter) error {
			return repeat(func(int64) error { return c.writeVideo(0, 1, 1) })
		},
		"lower the bitrate": func(c *checkedSegmenter) error {
			return repeat(func(index int64) error { return c.WriteVideo(mpegtstest.NewVideoFrame(index, index, true, 1<<20)) })
		},
		"audio only (AAC)": func(c *checkedSegmenter) error {
			return repeat(func(index int64) error {
				return c.WriteAudio(mpegtstest.NewAudioFrame(t, index*mpegtstest.AudioFrameTicks, 9))
			})
		},
	} {
		require.ErrorContains(t, write(newCheckedSegmenter(t)), expected)
	}
}

// FuzzTimestamps reads three bytes per frame: its kind, its DTS step and its composition time.
func FuzzTimestamps(f *testing.F) {
	steady := slices.Repeat([]byte{1, 6, 0, 3, 0, 0}, 70) // Long enough to measure the skew.
	f.Add(slices.Concat([]byte{0, 0, 0}, steady, []byte{3, 25, 0, 0, 25, 0}, steady))
	f.Add([]byte{0, 3, 0, 1, 3, 2, 3, 1, 0, 1, 60, 0, 1, 60, 0, 0, 200, 0, 3, 127, 0, 1, 0, 250, 0, 70, 80})
	f.Fuzz(runTimestampScript)
}

func TestWildPTSAtTheEndLeavesAValidSegment(t *testing.T) {
	runTimestampScript(t, []byte("\xd1md\x00$\x02\xff\xd6\x16\x16\xd6\xc2\xd69\x02\x16ja\x16\x16a\x12\xde\x80~\x00\xd4\xff\xff\x00m bb\x80\xff\xff\xff\x00"))
}

func runTimestampScript(t *testing.T, script []byte) {
	checked := newCheckedSegmenter(t)
	convertTicks := func(value byte) int64 { signed := int64(int8(value)); return signed * max(signed, -signed) * 90 }
	var dts int64
	var err error
	for ; len(script) >= 3 && err == nil; script = script[3:] {
		if kind := script[0] % 4; kind == 3 {
			err = checked.WriteAudio(mpegtstest.NewAudioFrame(t, dts+convertTicks(script[1]), 20))
		} else {
			dts += convertTicks(script[1])
			err = checked.WriteVideo(mpegtstest.NewVideoFrame(dts+convertTicks(script[2]), dts, kind == 0, 20))
		}
	}
	require.Equal(t, checked.Flush() == nil, len(checked.segments) > 0)
}

// writeAccessUnits lets the demuxer divide a frame that may hold a second access unit, because WriteVideo takes one.
func writeAccessUnits(checked *checkedSegmenter, frame media.Sample) error {
	for unitType, unit := range h264.IterateHeaders(frame.Data) {
		if h264.IsSlice(unitType) && bytes.Contains(unit, []byte{0, 0, 1}) {
			demuxer := mpegts.NewDemuxer(checked)
			if _, err := demuxer.Write(mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: []media.Sample{frame}})); err != nil {
				return err
			}
			return demuxer.Flush()
		}
	}
	return checked.WriteVideo(frame)
}

func FuzzAccessUnits(f *testing.F) {
	f.Add(mpegtstest.NewVideoFrame(0, 0, true, 9).Data, []byte(mpegtstest.PPS+"\x01\x00\x00\x01\x06\x05\x00\x00\x01\x41\x9a"))
	f.Add(slices.Repeat(mpegtstest.NewVideoFrame(0, 0, true, 9).Data, 2), slices.Repeat(mpegtstest.NewVideoFrame(0, 0, false, 9).Data, 2))
	f.Fuzz(func(t *testing.T, first, later []byte) {
		checked := newCheckedSegmenter(t)
		for index, data := range [][]byte{first, later, later, first} {
			ticks := int64(index) * 3 * second
			if writeAccessUnits(checked, media.Sample{PTS: ticks, DTS: ticks, Data: data}) != nil {
				break
			}
		}
		require.Equal(t, checked.Flush() == nil, len(checked.segments) > 0)
	})
}
