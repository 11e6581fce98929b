package segmenter_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// selectPartHandler turns parts on in the tests of this file, and in the tests that they run as subtests.
func (c *checkedSegmenter) selectPartHandler(t *testing.T) func(segmenter.Segment) {
	if !strings.HasPrefix(t.Name(), "TestParts") {
		return nil
	}
	return func(open segmenter.Segment) {
		c.checkParts(t, open)
		c.open, c.open.Data = open, bytes.Clone(open.Data)
	}
}

// checkParts verifies that an open or complete segment adds one self-contained part to the previous open one.
func (c *checkedSegmenter) checkParts(t *testing.T, segment segmenter.Segment) {
	previous := c.open
	if c.open = (segmenter.Segment{}); len(segment.Parts) == 0 {
		require.True(t, len(c.segments) == 0 || len(previous.Parts) == 0, "only the first segment may lose its parts")
		require.True(t, len(c.segments) < 2 || len(c.segments[len(c.segments)-1].Parts) == 0, "a stream keeps its parts")
		return
	}
	require.Len(t, segment.Parts, len(previous.Parts)+1)
	require.LessOrEqual(t, len(segment.Parts), media.MaxPartCount)
	require.Equal(t, media.Part{Duration: segment.Info.Duration, Size: len(segment.Data)}, media.SumParts(segment.Parts))
	require.Positive(t, segment.Parts[len(previous.Parts)].Duration)
	if len(previous.Parts) > 0 {
		require.Equal(t, previous.Parts, segment.Parts[:len(previous.Parts)])
		require.True(t, bytes.HasPrefix(segment.Data, previous.Data), "an emitted part has changed")
		require.Equal(t, []any{previous.Discontinuity, previous.Info.StartTicks, previous.Info.Dependent, previous.PrerollDuration},
			[]any{segment.Discontinuity, segment.Info.StartTicks, segment.Info.Dependent, segment.PrerollDuration})
	}
	part, err := mpegts.Demux(segment.Data[len(previous.Data):])
	require.NoError(t, err)
	_, err = mpegts.Inspect(segment.Data[len(previous.Data):], segment.Parts[len(previous.Parts)].Duration)
	require.NoError(t, err, "a server accepts the parts of push")
	require.True(t, h264.HasParameterSet(part.Video[0]))
}

func TestPartsKeepTheInvariantsOfSegments(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"arbitrary timestamps": TestArbitraryTimestampsLeaveValidSegments,
		"jump inside a GOP":    TestJumpsInQuickSuccessionLeaveValidSegments,
		"correct timestamps":   TestCorrectlyStampedStreamKeepsEveryFrameWithOneOffset,
		"audio dropout":        TestSegmentsContinueThroughAnAudioDropout,
		"still screen":         TestSegmentsContinueThroughAStillScreen,
		"announced still":      TestSegmentsContinueThroughAStillScreenThatAPTSAnnounces,
		"still in B-frames":    TestSegmentsContinueThroughAStillScreenInsideARunOfBFrames,
		"random publishers":    TestRandomPublishersStayInSync,
		"silent intro":         TestClockThatRestartsAfterASilenceKeepsTheSound,
		"33 bits":              TestOutputClockPasses33Bits,
		"timestamp scripts": func(t *testing.T) {
			random, script := rand.NewChaCha8([32]byte{1}), make([]byte, 300)
			for range 300 {
				_, _ = random.Read(script)
				runTimestampScript(t, script)
			}
		},
	} {
		t.Run(name, test)
	}
}

func TestPartsHaveTheDurationsThatHLSRequiresAndAreEmittedAtOnce(t *testing.T) {
	for _, frameRate := range []float64{10, 15, 23.976, 25, 29.97, 30, 50, 60} {
		for _, gopSeconds := range []float64{1, 1.6, 2, 3, 4} {
			for _, runLength := range []int{1, 4} {
				t.Run(fmt.Sprint(frameRate, " fps, GOP of ", gopSeconds, " s, runs of ", runLength), func(t *testing.T) {
					checked, gopLength := newCheckedSegmenter(t), int(gopSeconds*frameRate+0.5)
					getTicks := func(index int) int64 { return int64(float64(index) * second / frameRate) }
					var emittedDuration time.Duration
					for index, audioPTS := 0, int64(0); index < 10*gopLength; index++ {
						displayIndex := index
						if position := index % gopLength; position > 0 {
							runStart := index - (position-1)%runLength
							if displayIndex = index - 1; index == runStart {
								displayIndex = min(index+runLength, index-position+gopLength) - 1
							}
						}
						require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(getTicks(displayIndex+1), getTicks(index), index%gopLength == 0, 20)))
						for ; audioPTS < getTicks(index+1); audioPTS += mpegtstest.AudioFrameTicks {
							require.NoError(t, checked.WriteAudio(mpegtstest.NewAudioFrame(t, audioPTS, 20)))
						}
						emittedDuration = checked.open.Info.Duration
						for _, segment := range checked.segments {
							emittedDuration += segment.Info.Duration
						}
						require.Less(t, media.ConvertToDuration(getTicks(index))-emittedDuration, time.Second)
					}
					require.NoError(t, checked.Flush())
					var data [][]byte
					frameCount := 0
					for _, segment := range checked.segments {
						require.NotEmpty(t, segment.Parts)
						require.False(t, segment.Discontinuity)
						for index, part := range segment.Parts {
							require.LessOrEqual(t, part.Duration, media.PartTargetDuration+time.Microsecond)
							require.True(t, index == len(segment.Parts)-1 || part.Duration >= media.PartTargetDuration*85/100, part.Duration)
						}
						data, frameCount = append(data, segment.Data), frameCount+segment.Info.FrameCount
					}
					require.Equal(t, 10*gopLength, frameCount)
					mpegtstest.RequireContinuousCounters(t, data...)
				})
			}
		}
	}
}

func (c *checkedSegmenter) listPartCounts() (counts []int) {
	for _, segment := range c.segments {
		counts = append(counts, len(segment.Parts))
	}
	return counts
}

func TestPartsStartAMinuteAfterALongFirstGOP(t *testing.T) {
	checked := newCheckedSegmenter(t)
	require.NoError(t, checked.writeVideo(0, 600, 300))
	require.NoError(t, checked.writeVideo(20*second, 30*72, 60))
	require.NoError(t, checked.Flush())
	counts := checked.listPartCounts()
	require.True(t, checked.segments[0].Info.EndsInGOP)
	require.Equal(t, make([]int, 20), counts[:20])
	require.Equal(t, []int{8, 8}, counts[len(counts)-3:len(counts)-1])
}

func TestPartsContinueThroughALongGOP(t *testing.T) {
	checked := newCheckedSegmenter(t)
	require.NoError(t, checked.writeVideo(0, 30*8, 60))
	require.NoError(t, checked.writeVideo(8*second, 30*11, 30*11))
	require.NoError(t, checked.writeVideo(19*second, 30*8, 60))
	require.NoError(t, checked.Flush())
	require.Equal(t, []int{8, 8, 9, 9, 5, 8, 8}, checked.listPartCounts())
	long := checked.segments[2:5]
	require.Equal(t, []time.Duration{0, long[0].Info.Duration, long[0].Info.Duration + long[1].Info.Duration},
		[]time.Duration{long[0].PrerollDuration, long[1].PrerollDuration, long[2].PrerollDuration})
	require.True(t, long[1].Info.Dependent && long[2].Info.Dependent && !long[2].Info.EndsInGOP)
}

func TestPartsOfAStandbyFormSegmentsOfTwoSeconds(t *testing.T) {
	checked := newCheckedSegmenter(t)
	checked.needsShortSegments = true
	require.NoError(t, checked.writeVideo(0, 30*7, 30))
	checked.needsShortSegments = false
	require.NoError(t, checked.writeVideo(7*second, 30*7, 30))
	require.NoError(t, checked.Flush())
	require.Equal(t, []int{4, 4, 4, 8, 8}, checked.listPartCounts())
}

func TestPartsDoNotStartAtALowFrameRate(t *testing.T) {
	checked := newCheckedSegmenter(t)
	for index := range int64(100) {
		require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(index*second/5, index*second/5, index%10 == 0, 20)))
	}
	require.NoError(t, checked.Flush())
	require.Equal(t, make([]int, 5), checked.listPartCounts())
}

func TestPartsStayWithinTheirTargetThroughDroppedFrames(t *testing.T) {
	checked := newCheckedSegmenter(t)
	for index := range int64(360) {
		if index < 130 || index >= 175 {
			require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(index*frameTicks, index*frameTicks, index%60 == 0, 20)))
		}
	}
	require.NoError(t, checked.Flush())
	require.Len(t, checked.segments, 3)
	for _, segment := range checked.segments {
		require.NotEmpty(t, segment.Parts)
		for _, part := range segment.Parts {
			require.LessOrEqual(t, part.Duration, media.PartTargetDuration+time.Microsecond)
		}
	}
}

// Screen capture sends few frames while little moves. See journal/bugs/padding-inflates-frame-rate.md.
func TestPartsOfASlowPassageHaveNoHigherFrameRateThanTheSource(t *testing.T) {
	for _, slowStep := range []int64{3, 5, 8, 10, 15, 20, 30} {
		for _, runLength := range []int{1, 2, 4} {
			for _, slowStart := range []int64{240, 270, 283} {
				t.Run(fmt.Sprint("every ", slowStep, " frames from ", slowStart, ", runs of ", runLength), func(t *testing.T) {
					var times []int64
					for index := range int64(26 * 30) {
						if index < slowStart || index >= slowStart+240 || index%slowStep == 0 || index%60 == 0 {
							times = append(times, (index+2)*frameTicks)
						}
					}
					checked, audioPTS := newCheckedSegmenter(t), int64(0)
					isKeyframe := func(index int) bool { return index == len(times) || times[index]/frameTicks%60 == 2 }
					for index, runStart, runEnd := 0, 0, 0; index < len(times); index++ {
						displayIndex, dts := index-1, times[0]-frameTicks
						if index == runEnd {
							for runStart, runEnd = index, index+1; !isKeyframe(runStart) && !isKeyframe(runEnd) && runEnd-runStart < runLength; {
								runEnd++
							}
							displayIndex = runEnd - 1
						}
						if runLength == 1 {
							dts = times[index]
						} else if index > 0 {
							dts = times[index-1]
						}
						require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(times[displayIndex], dts, isKeyframe(displayIndex), 20)))
						for ; audioPTS < dts; audioPTS += mpegtstest.AudioFrameTicks {
							require.NoError(t, checked.WriteAudio(mpegtstest.NewAudioFrame(t, audioPTS, 20)))
						}
						require.Less(t, checked.open.Info.FrameRate, 33.0, "open segment at frame %d", index)
					}
					require.NoError(t, checked.Flush())
					for index, segment := range checked.segments {
						require.Less(t, segment.Info.FrameRate, 33.0, "segment %d", index)
						inspection, err := mpegts.Inspect(segment.Data, segment.Info.Duration)
						require.NoError(t, err)
						require.Less(t, inspection.Info.FrameRate, 33.0, "segment %d, as a server measures it for push", index)
					}
				})
			}
		}
	}
}

// The owner seals a segment that is open for too long. See journal/bugs/sealed-segment-is-repeated.md.
func TestPartsOfASlowStreamEndTheirSegmentAtTheNextKeyframe(t *testing.T) {
	for slowdown, expectedDuration := range map[int]time.Duration{1: 4 * time.Second, 5: 4 * time.Second, 11: 2 * time.Second, 14: 2 * time.Second} {
		checked := newCheckedSegmenter(t)
		for index := range int64(12 * 30) {
			checked.now += time.Duration(slowdown) * time.Second / 30
			require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(index*frameTicks, index*frameTicks, index%60 == 0, 20)))
		}
		require.NoError(t, checked.Flush())
		require.Len(t, checked.segments, int(12*time.Second/expectedDuration), "at 1/%d of real time", slowdown)
		for _, segment := range checked.segments {
			require.Equal(t, expectedDuration, segment.Info.Duration)
			require.False(t, segment.Info.Dependent)
		}
	}
}
