package segmenter_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// Each track arrives in runs of any length, and steps by any amount. checkedSegmenter verifies the segments.
func TestArbitraryTimestampsLeaveValidSegments(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+10**seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, checked := rand.New(rand.NewPCG(seed, 41)), newCheckedSegmenter(t)
			drawStep := func(odds int) int64 {
				if random.IntN(odds) > 0 {
					return 0
				}
				return (2*random.Int64N(2) - 1) * random.Int64N(second/8<<random.IntN(14))
			}
			var videoDTS, audioPTS, videoCount int64
			var err error
			for runIndex := 0; runIndex < 60 && err == nil; runIndex++ {
				commonStep, tracks, frameTime := drawStep(6), 1+random.IntN(3), time.Duration(random.IntN(2))*time.Second/30
				videoDTS, audioPTS = videoDTS+commonStep+drawStep(6), audioPTS+commonStep+drawStep(6)
				for count := random.IntN(1 << random.IntN(10)); count >= 0 && err == nil; count-- {
					if checked.now += frameTime; tracks != audioTrack {
						err = checked.WriteVideo(mpegtstest.NewVideoFrame(videoDTS+drawStep(200), videoDTS, videoCount%30 == 0, 20))
						videoDTS, videoCount = videoDTS+mpegtstest.AudioFrameTicks, videoCount+1
					}
					if tracks != videoTrack && err == nil {
						err = checked.WriteAudio(mpegtstest.NewAudioFrame(t, audioPTS+drawStep(200), 20))
						audioPTS += mpegtstest.AudioFrameTicks
					}
				}
			}
			require.Equal(t, checked.Flush() == nil, len(checked.segments) > 0)
			var duration time.Duration
			for _, segment := range checked.segments {
				duration += segment.Info.Duration
			}
			require.Less(t, duration, 10*time.Minute, "the samples last about 1 minute, so long steps were kept")
		})
	}
}

// Still screens fall anywhere in runs of B-frames, also several in one run, and the video is late at times.
func TestArbitraryStillScreensLoseNoFrame(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 43))
			var stills []stillPicture
			for index := 1 + random.Int64N(200); len(stills) < 5; index += 1 + random.Int64N(1<<random.IntN(7)) {
				stills = append(stills, stillPicture{index: index, ticks: 4*second + 1 + random.Int64N(second<<random.IntN(6))})
			}
			frames, lateStart := newStillModel(stills...), random.Int64N(35*second)
			lateEnd := lateStart + random.Int64N(9*second)
			for index, frame := range frames {
				if !frame.isAudio && frame.sendTime > lateStart {
					frames[index].sendTime = max(frame.sendTime, lateEnd)
				}
			}
			checked := newCheckedSegmenter(t)
			isRealTime := random.IntN(2) == 0
			audio, video := checked.sendModel(t, frames, func(frame modelFrame) {
				if isRealTime {
					checked.now = media.ConvertToDuration(frame.sendTime)
				}
			}).listModelFrames()
			require.Equal(t, len(frames), len(audio)+len(video), "frame count")
			require.Len(t, listOffsets(audio, video[len(video)-20:]), 1)
		})
	}
}

func TestPartsOfArbitraryStillScreensLoseNoFrame(t *testing.T) {
	TestArbitraryStillScreensLoseNoFrame(t)
}
