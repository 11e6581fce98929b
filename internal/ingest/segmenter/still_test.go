package segmenter_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// newReorderedModel returns 30 fps with three B-frames and x264's DTS, sent in DTS order with continuous audio.
// The picture at stillIndex lasts stillTicks. It ends a run of B-frames if its index is a multiple of 4.
func newReorderedModel(stillIndex, stillTicks int64) []modelFrame {
	return newStillModel(stillPicture{index: stillIndex, ticks: stillTicks})
}

type stillPicture struct{ index, ticks int64 }

// newStillModel is newReorderedModel with any number of still pictures.
func newStillModel(stills ...stillPicture) (frames []modelFrame) {
	const frameCount, gopLength, reorderDepth = 17 * 61, 61, 2
	getTime := func(index int64) int64 {
		time := index * frameTicks
		for _, still := range stills {
			if index > still.index {
				time += still.ticks - frameTicks
			}
		}
		return time
	}
	for index := range int64(frameCount) {
		rank := index
		if position := index % gopLength; position > 0 {
			rank += []int64{3, 0, -2, -1}[(position-1)%4]
		}
		dts := getTime(index - reorderDepth)
		if index < reorderDepth {
			dts = getTime(index) - getTime(reorderDepth)
		}
		frames = append(frames, modelFrame{captureTime: getTime(rank), decodeLead: getTime(rank) - dts, sendTime: dts, isKeyframe: index%gopLength == 0})
	}
	for time := int64(0); time < getTime(frameCount-1); time += mpegtstest.AudioFrameTicks {
		frames = append(frames, modelFrame{isAudio: true, captureTime: time, sendTime: time})
	}
	return frames
}

// lastIndexOfRun is that of a P-frame in the fifth GOP of newReorderedModel.
const lastIndexOfRun = 4*61 + 32

func requireCaptureOrder(t *testing.T, video []outputFrame) {
	slices.SortFunc(video, func(a, b outputFrame) int { return cmp.Compare(a.captureTime, b.captureTime) })
	for index, frame := range video[1:] {
		require.Greater(t, frame.captureTime+frame.delay, video[index].captureTime+video[index].delay, "PTS of the frame captured at %d", frame.captureTime)
	}
}

// requirePictureOrder requires all frames in their order, and each repeated picture between the same frames in both orders.
func requirePictureOrder(t *testing.T, checked *checkedSegmenter, frames []modelFrame) {
	audio, video := checked.listModelFrames()
	require.Equal(t, len(frames), len(audio)+len(video), "frame count")
	requireCaptureOrder(t, video)
	var highestPTS, repeatedPTS int64
	for _, stream := range checked.streams {
		for _, frame := range stream.Video {
			require.Greater(t, frame.PTS, repeatedPTS)
			if isGenerated(frame) {
				require.Greater(t, frame.PTS, highestPTS)
				repeatedPTS = frame.PTS
			}
			highestPTS = max(highestPTS, frame.PTS)
		}
	}
}

func TestSegmentsContinueThroughAStillScreenThatAPTSAnnounces(t *testing.T) {
	t.Parallel()
	for _, stillIndex := range []int64{lastIndexOfRun, 5*61 - 1, 5 * 61} {
		for _, stillTicks := range []int64{5 * second, 9 * second, 25 * second, 70 * second} {
			t.Run(fmt.Sprint(stillIndex, stillTicks/second), func(t *testing.T) {
				frames := newReorderedModel(stillIndex, stillTicks)
				checked, maxHold := sendInRealTime(t, frames)
				requireIntactFrames(t, checked, frames)
				requirePictureOrder(t, checked, frames)
				require.LessOrEqual(t, maxHold, 4500*time.Millisecond)
			})
		}
	}
}

// The ingest package checks the pictures of the copies, with a real decoder.
func TestSegmentsContinueThroughAStillScreenInsideARunOfBFrames(t *testing.T) {
	t.Parallel()
	const maxLookaheadCount = 2 // The model's reorder depth.
	for stillIndex := int64(lastIndexOfRun - 3); stillIndex < lastIndexOfRun; stillIndex++ {
		for _, stillTicks := range []int64{9 * second, 25 * second, 70 * second} {
			t.Run(fmt.Sprint(stillIndex, stillTicks/second), func(t *testing.T) {
				frames := newReorderedModel(stillIndex, stillTicks)
				checked, maxHold := sendInRealTime(t, frames)
				require.LessOrEqual(t, maxHold, 4500*time.Millisecond, "longest hold of a segment")
				audio, video := checked.listModelFrames()
				require.Equal(t, len(frames), len(audio)+len(video), "frame count")
				timely, stillEnd := video[:0:0], (stillIndex+1)*frameTicks+video[0].delay
				for _, frame := range video {
					if frame.delay == video[0].delay {
						timely = append(timely, frame)
						continue
					}
					require.Greater(t, frame.captureTime, stillTicks+stillIndex*frameTicks-1, "only a lookahead frame moves")
					require.InDelta(t, stillEnd, frame.captureTime+frame.delay, maxLookaheadCount*second/1000)
				}
				require.LessOrEqual(t, len(video)-len(timely), maxLookaheadCount)
				require.Len(t, listOffsets(audio, timely), 1)
			})
		}
	}
}

// A lookahead frame is presented for 1 ms near the start of the still screen. See journal/still-b-frames.md.
func TestStillScreenInsideARunOfBFramesShowsNoLaterPicture(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "PTS of the frame captured at", func(t *testing.T) {
		lateEnd := newReorderedModel(74, 20*second)
		for index, frame := range lateEnd {
			if !frame.isAudio && frame.sendTime > 20*second {
				lateEnd[index].sendTime = max(frame.sendTime, 30*second)
			}
		}
		models := [][]modelFrame{lateEnd, newReorderedModel(lastIndexOfRun-2, 25*second)}
		for stillIndex := int64(lastIndexOfRun - 3); stillIndex < lastIndexOfRun; stillIndex++ {
			models = append(models, newReorderedModel(stillIndex, 70*second))
		}
		for _, frames := range models {
			checked, _ := sendInRealTime(t, frames)
			requirePictureOrder(t, checked, frames)
		}
	})
}

// listStills returns count still pictures of stillTicks each, indexStep frames apart.
func listStills(firstIndex, indexStep, count, stillTicks int64) (stills []stillPicture) {
	for index := range count {
		stills = append(stills, stillPicture{index: firstIndex + index*indexStep, ticks: stillTicks})
	}
	return stills
}

func TestShortStillScreensDoNotCountTowardsTheKeyframeLimit(t *testing.T) {
	t.Parallel()
	for _, stills := range [][]stillPicture{listStills(62, 10, 5, 3*second), listStills(62, 1, 50, second/3), listStills(0, 1, 8, 2*second)} {
		frames := newStillModel(stills...)
		checked, _ := sendInRealTime(t, frames)
		audio, video := checked.listModelFrames()
		require.Equal(t, len(frames), len(audio)+len(video), "frame count with the stills %v", stills)
	}
}

func TestPauseDoesNotExtendTheKeyframeLimitOfLaterGOPs(t *testing.T) {
	checked := newCheckedSegmenter(t)
	require.NoError(t, checked.writeVideo(0, 30, 30))
	require.NoError(t, checked.writeVideo(second+second/2, 30, 30))
	require.ErrorContains(t, checked.writeVideo(2*second+second/2, 500, 500), "keyframe interval is at least 15.03 s")
}

func requirePicturesNearTheirSegment(t *testing.T, checked *checkedSegmenter) {
	for index, stream := range checked.streams {
		info := checked.segments[index].Info
		excess := slices.MaxFunc(stream.Video, media.ComparePTS).PTS - info.StartTicks - media.ConvertToTicks(info.Duration)
		require.Less(t, excess, int64(3*second/2), "ticks from the end of segment %d to its highest PTS", index)
	}
}

// Players skip media if a segment's pictures are presented much later than the playlist says.
func TestShortStillScreensInSuccessionKeepPicturesNearTheirSegment(t *testing.T) {
	t.Parallel()
	for firstIndex := int64(lastIndexOfRun - 4); firstIndex < lastIndexOfRun; firstIndex++ {
		for _, stillTicks := range []int64{21 * second / 10, 3 * second, 39 * second / 10} {
			for _, count := range []int64{2, 3, 4, 9} {
				t.Run(fmt.Sprint(firstIndex, stillTicks, count), func(t *testing.T) {
					frames := newStillModel(listStills(firstIndex, 1, count, stillTicks)...)
					checked, maxHold := sendInRealTime(t, frames)
					require.LessOrEqual(t, maxHold, media.ConvertToDuration(stillTicks+3*second/2), "longest hold of a segment")
					audio, video := checked.listModelFrames()
					require.Equal(t, len(frames), len(audio)+len(video), "frame count")
					require.Len(t, listOffsets(audio, video[len(video)-20:]), 1)
					requirePicturesNearTheirSegment(t, checked)
				})
			}
		}
	}
}

// A server measures the frame rate of push's segments again. Above 33 fps, a rendition of 30 fps omits frames.
func TestLookaheadFramesDoNotRaiseTheFrameRate(t *testing.T) {
	t.Parallel()
	for stillIndex := int64(122); stillIndex < 145; stillIndex++ {
		checked, _ := sendInRealTime(t, newReorderedModel(stillIndex, 5*second))
		for index, segment := range checked.segments {
			inspection, err := mpegts.Inspect(segment.Data, segment.Info.Duration)
			require.NoError(t, err)
			require.LessOrEqual(t, max(inspection.Info.FrameRate, segment.Info.FrameRate), 30.0, "still picture %d, segment %d", stillIndex, index)
		}
	}
}

func TestPartsWithLookaheadFramesDoNotRaiseTheFrameRate(t *testing.T) {
	TestLookaheadFramesDoNotRaiseTheFrameRate(t)
}

// The run may start a segment or a GOP. checkedSegmenter verifies the segments.
func TestStillScreenAtAnyFrameKeepsEveryFrame(t *testing.T) {
	t.Parallel()
	for stillIndex := int64(115); stillIndex < 145; stillIndex++ {
		frames := newReorderedModel(stillIndex, 12*second)
		for index := range frames { // Only the duration ends a segment.
			frames[index].isKeyframe = frames[index].isKeyframe && index%(4*61) == 0
		}
		checked, _ := sendInRealTime(t, frames)
		audio, video := checked.listModelFrames()
		require.Equal(t, len(frames), len(audio)+len(video), "frame count, still picture %d", stillIndex)
		require.Len(t, listOffsets(audio, video[:1]), 1, "still picture %d", stillIndex)
	}
}

func TestLateEndOfAStillScreenKeepsTheOrder(t *testing.T) {
	t.Parallel()
	for stillIndex := int64(73); stillIndex <= 77; stillIndex++ {
		for _, stillTicks := range []int64{20 * second, 50 * second} {
			t.Run(fmt.Sprint(stillIndex, stillTicks/second), func(t *testing.T) {
				frames := newReorderedModel(stillIndex, stillTicks)
				for index, frame := range frames {
					if !frame.isAudio && frame.sendTime > stillTicks {
						frames[index].sendTime = max(frame.sendTime, stillTicks+10*second)
					}
				}
				checked, _ := sendInRealTime(t, frames)
				audio, video := checked.listModelFrames()
				require.Equal(t, len(frames), len(audio)+len(video), "frame count")
				video = slices.DeleteFunc(video, func(frame outputFrame) bool { return frame.delay < video[0].delay }) // Lookahead frames.
				require.LessOrEqual(t, len(frames)-len(audio)-len(video), 2)
				requireCaptureOrder(t, video)
			})
		}
	}
}

func TestRepeatedPictureDividesNoRunOfBFrames(t *testing.T) {
	t.Parallel()
	for _, stallTicks := range []int64{43 * second / 10, 9 * second} {
		for start := int64(8 * second); start < 13*second; start += frameTicks {
			t.Run(fmt.Sprint(stallTicks, start), func(t *testing.T) {
				frames := newReorderedModel(0, frameTicks)
				for index, frame := range frames {
					if !frame.isAudio && frame.sendTime >= start {
						frames[index].sendTime = max(frame.sendTime, start+stallTicks)
					}
				}
				checked, _ := sendInRealTime(t, frames)
				requirePictureOrder(t, checked, frames)
			})
		}
	}
}

// The first DTS precedes its PTS by the length of the still screen, and the encoder's delay puts the audio first.
func TestStreamWithBFramesThatStartsOnALongStillScreenStaysInSync(t *testing.T) {
	t.Parallel()
	for _, stillTicks := range []int64{5 * second, 11 * second, 14 * second, 30 * second} {
		frames := newReorderedModel(0, stillTicks)
		for index, frame := range frames {
			if !frame.isAudio {
				frames[index].sendTime = stillTicks + int64(index+44)*frameTicks
			}
		}
		checked, _ := sendInRealTime(t, frames)
		requireIntactFrames(t, checked, frames)
	}
}

func TestSegmentsOfSparseVideoContinueThroughAnAudioDropout(t *testing.T) {
	t.Parallel()
	for _, frameRate := range []int64{1, 2} {
		for start := int64(12 * second); start < 16*second; start += second / 3 {
			frames := dropAudio(newStalledModel(frameRate, second/5, false, false), start, start+18*second)
			checked, maxHold := sendInRealTime(t, frames)
			requireIntactFrames(t, checked, frames)
			require.LessOrEqual(t, maxHold, 2300*time.Millisecond+time.Second/time.Duration(frameRate), "%d fps, dropout from %d", frameRate, start)
		}
	}
}

// requireCompletePrerolls sends a GOP of frameCount frames and a still screen. The owner refuses a segment whose preroll
// exceeds MaxPrerollDuration, and gives a job the segments that fit into that.
func requireCompletePrerolls(t *testing.T, frameCount, stepTicks int64, frameSize, audioSize int) {
	checked := newCheckedSegmenter(t)
	for pts, videoPTS := int64(0), int64(0); pts < 40*second; pts += mpegtstest.AudioFrameTicks {
		for ; videoPTS <= pts && videoPTS < frameCount*stepTicks; videoPTS += stepTicks {
			require.NoError(t, checked.WriteVideo(mpegtstest.NewVideoFrame(videoPTS, videoPTS, videoPTS == 0, frameSize+int(videoPTS/stepTicks%97))))
		}
		require.NoError(t, checked.WriteAudio(mpegtstest.NewAudioFrame(t, pts, audioSize)))
	}
	require.NoError(t, checked.Flush())
	var sizes []int
	listSizes := func(frames []media.Sample) (sizes []int) {
		for _, frame := range slices.DeleteFunc(slices.Clone(frames), isGenerated) {
			sizes = append(sizes, len(frame.Data))
		}
		return sizes
	}
	for index, segment := range checked.segments {
		require.LessOrEqual(t, segment.PrerollDuration, segmenter.MaxPrerollDuration, "preroll of segment %d", index)
		var preroll [][]byte
		var duration time.Duration
		for _, earlier := range slices.Backward(checked.segments[:index]) {
			if duration += earlier.Info.Duration; duration <= segmenter.MaxPrerollDuration {
				preroll = slices.Insert(preroll, 0, earlier.Data)
			}
		}
		if len(preroll) < index {
			frames, _, err := mpegts.CollectPreroll(preroll, checked.streams[index].Video)
			require.NoError(t, err, "segment %d", index)
			require.Equal(t, sizes, listSizes(frames), "references before segment %d", index)
			require.True(t, slices.IsSortedFunc(frames, media.ComparePTS), "segment %d", index)
		}
		sizes = append(sizes, listSizes(checked.streams[index].Video)...)
	}
	require.Len(t, sizes, int(frameCount))
}

func TestLargeGOPOutlastsAStillScreen(t *testing.T) {
	t.Parallel()
	requireCompletePrerolls(t, 60, frameTicks, 1000, 20)
	requireCompletePrerolls(t, 200, mpegtstest.AudioFrameTicks, 20<<20/200, 20)
	requireCompletePrerolls(t, 400, mpegtstest.AudioFrameTicks, 28<<20/400-1000, 1500)
}

func TestGOPLargerThanASegmentOutlastsAStillScreen(t *testing.T) {
	t.Parallel()
	requireCompletePrerolls(t, 400, mpegtstest.AudioFrameTicks, 40<<20/400-1000, 1500)
	requireCompletePrerolls(t, 3500, second/240, 100, 20)
	requireCompletePrerolls(t, 449, frameTicks, media.MaxBitrate/8/30, 1500)
}
