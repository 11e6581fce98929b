package ingest_test

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// timedPicture is a decoded picture with the PTS that it had in the decoder's input.
type timedPicture struct {
	pts  int64
	luma float64
}

// decodeTimedPictures returns the pictures in the decoder's order, in which a lookahead frame follows its still screen.
func decodeTimedPictures(t testing.TB, data []byte) (pictures []timedPicture) {
	video := mpegtstest.ReadFrames(t, data).Video
	for index := range video { // FFmpeg would use increasing DTS instead of PTS that its decoder returns out of order.
		video[index].DTS = video[0].DTS
	}
	data = mpegts.Mux(nil, mpegts.Stream{Layout: mpegts.NewLayout(0, false), Video: video})
	output := mpegtstest.RunFFmpeg(t, data, "-threads 1 -copyts -f mpegts -i - -vf format=yuv420p,signalstats,"+
		"metadata=print:key=lavfi.signalstats.YAVG:file=-,setpts=N/TB -fps_mode passthrough -enc_time_base:v 1:1000 -f null -")
	for _, match := range regexp.MustCompile(`pts:(\d+) .*\n.*YAVG=(\S+)`).FindAllStringSubmatch(string(output), -1) {
		pts, _ := strconv.ParseInt(match[1], 10, 64)
		luma, _ := strconv.ParseFloat(match[2], 64)
		pictures = append(pictures, timedPicture{pts, luma})
	}
	require.Len(t, pictures, len(video), "decoded picture count")
	return pictures
}

// listTimedPictures returns the pictures in the order of their PTS, which start at 0.
func listTimedPictures(t *testing.T, data []byte) []timedPicture {
	pictures := decodeTimedPictures(t, data)
	slices.SortFunc(pictures, func(a, b timedPicture) int { return cmp.Compare(a.pts, b.pts) })
	for index := range slices.Backward(pictures) {
		pictures[index].pts -= pictures[0].pts
	}
	return pictures
}

// listOriginalFrames returns the frames of a source that are not generated. A lookahead frame gets the PTS of its copy,
// which is the next picture that the decoder returns, if that has the same samples and follows a still screen.
func listOriginalFrames(t testing.TB, data []byte) []media.Sample {
	video := mpegtstest.ReadFrames(t, data).Video
	originals := omitRepeatedPictures(video)
	presented := slices.SortedFunc(slices.Values(video), media.ComparePTS)
	if len(originals) == len(video) || len(slices.CompactFunc(presented, func(a, b media.Sample) bool { return max(a.PTS-b.PTS, b.PTS-a.PTS) == second/1000 })) == len(video) {
		return originals
	}
	pictures, hashes := decodeTimedPictures(t, data), hashPictures(t, data)
	for index, picture := range pictures[:len(pictures)-1] {
		isLate := index > 0 && picture.pts < pictures[index-1].pts
		if next := pictures[index+1]; isLate && hashes[index] == hashes[index+1] && next.pts-picture.pts > 9*second/10 {
			if position := slices.IndexFunc(originals, func(frame media.Sample) bool { return frame.PTS == picture.pts }); position >= 0 {
				originals[position].PTS = next.pts
			}
		}
	}
	return originals
}

// requireSamePicturesAtAllTimes compares what a player shows in the middle of every frame interval at 10 fps.
func requireSamePicturesAtAllTimes(t *testing.T, expected, actual []timedPicture) {
	findLuma := func(pictures []timedPicture, time int64) float64 {
		count, _ := slices.BinarySearchFunc(pictures, time, func(picture timedPicture, time int64) int { return cmp.Compare(picture.pts, time) })
		return pictures[count-1].luma
	}
	for time := int64(second / 20); time < expected[len(expected)-1].pts+second/10; time += second / 10 {
		require.InDelta(t, findLuma(expected, time), findLuma(actual, time), 3, "picture at %.2f s", float64(time)/second)
	}
}

// requireSameSound requires every audio frame, at the same distance from the first picture.
func requireSameSound(t *testing.T, input, output []byte) {
	expected, actual := mpegtstest.ReadFrames(t, input), mpegtstest.ReadFrames(t, output)
	actualTimes := map[string]int64{}
	for _, frame := range actual.Audio {
		actualTimes[string(frame.Data[aac.ADTSHeaderSize:])] = frame.PTS - actual.Video[0].PTS
	}
	for _, frame := range expected.Audio {
		if time := frame.PTS - expected.Video[0].PTS; time >= 0 {
			require.InDelta(t, time, actualTimes[string(frame.Data[aac.ADTSHeaderSize:])], 300, "time of an audio frame")
		}
	}
}

// requireSamePlayback publishes a recording, and compares its source and a rendition with it.
func requireSamePlayback(t *testing.T, seconds int, options string) {
	input := muxSentFrames(listSentFrames(t, encodeNoise(t, 10, seconds, "-g 20 "+options+lumaStepOptions+" -qmax 10")))
	servers, expected := publishOver(t, "http rtmp", input), listTimedPictures(t, input)
	for _, server := range servers {
		source := slices.Concat(server.getSegments()...)
		require.Equal(t, slices.Compact(hashPictures(t, input)), slices.Compact(hashPictures(t, source)))
		requireSameSound(t, input, source)
		requireSamePicturesAtAllTimes(t, expected, listTimedPictures(t, source))
	}
	_, renditions := transcodeSegments(t, servers["rtmp"])
	requireSamePicturesAtAllTimes(t, expected, listTimedPictures(t, slices.Concat(renditions[0]...)))
}

func TestStillScreenInsideARunOfBFramesShowsItsOwnPicture(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		seconds int
		options string
	}{
		"first B-frame":                {seconds: 17, options: "-bf 3" + omitVideo(2.15, 15)},
		"reference B-frame":            {seconds: 17, options: "-bf 3" + omitVideo(2.25, 15)},
		"last B-frame":                 {seconds: 17, options: "-bf 3" + omitVideo(2.35, 15)},
		"one B-frame":                  {seconds: 17, options: "-bf 1" + omitVideo(2.15, 15)},
		"no pyramid":                   {seconds: 17, options: "-bf 3 -b-pyramid none" + omitVideo(2.25, 15)},
		"seven B-frames":               {seconds: 17, options: "-bf 7" + omitVideo(2.65, 15)},
		"short, first B-frame":         {seconds: 11, options: "-bf 3" + omitVideo(2.15, 9)},
		"short, reference":             {seconds: 11, options: "-bf 3" + omitVideo(2.25, 7)},
		"short, last B-frame":          {seconds: 11, options: "-bf 3" + omitVideo(2.35, 6.5)},
		"two short in one run":         {seconds: 16, options: "-bf 3 -vf select=not(between(t\\,2.15\\,8)+between(t\\,8.15\\,14))"},
		"four of 3 s":                  {seconds: 16, options: "-bf 3 -vf select=not(between(t\\,2.05\\,14)*gt(mod(t-1.95\\,3)\\,0.1))"},
		"three of 2 s, seven B-frames": {seconds: 11, options: "-bf 7 -vf select=not(between(t\\,2.25\\,8.2)*gt(mod(t-2.15\\,2)\\,0.1))"},
		"two in one run":               {seconds: 30, options: "-bf 3 -vf select=not(between(t\\,2.15\\,14)+between(t\\,14.15\\,27))"},
		"then its lookahead":           {seconds: 30, options: "-bf 3 -vf select=not(between(t\\,2.35\\,14)+between(t\\,14.15\\,27))"},
		"at the stream's end":          {seconds: 17, options: "-bf 3 -vf select=lt(t\\,2.35)+between(t\\,16.85\\,17)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireSamePlayback(t, c.seconds, c.options)
		})
	}
}

func TestPaddedAndBridgedStillScreensShowTheirOwnPicture(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-bf 0" + omitVideo(1.85, 3.75), "-bf 3" + omitVideo(1.95, 3.85), "-bf 3 -g 24" + omitVideo(0.25, 2.25)} {
		requireSamePlayback(t, 7, options)
	}
}

// At 5 fps, most parts end inside a run of B-frames, so the still picture is often in an earlier part.
func TestStillScreenInPartsShowsItsOwnPicture(t *testing.T) {
	t.Parallel()
	for _, options := range []string{
		"-g 5" + omitVideo(0.7, 2.5),
		"-g 15 -vf select=not(between(t\\,1.1\\,2.3)+between(t\\,2.9\\,6.9))",
		"-g 15 -vf select=not(between(t\\,0.9\\,1.7)+between(t\\,2.1\\,3.7)+between(t\\,3.7\\,4.5))",
		"-g 15 -vf select=not(between(t\\,1.7\\,2.9)+between(t\\,3.9\\,4.3)+between(t\\,4.7\\,6.5))",
	} {
		input := encodeNoise(t, 5, 10, "-bf 3 "+options+lumaStepOptions+" -qmax 10")
		var output []byte
		cutter, err := segmenter.New(segmenter.Options{OnPart: func(segmenter.Segment) {}, OnSegment: func(segment segmenter.Segment) error {
			output = append(output, segment.Data...)
			return nil
		}})
		require.NoError(t, err)
		demuxer := mpegts.NewDemuxer(cutter)
		_, err = demuxer.Write(input)
		require.NoError(t, errors.Join(err, demuxer.Flush(), cutter.Flush()))
		requireSamePicturesAtAllTimes(t, listTimedPictures(t, input), listTimedPictures(t, output))
	}
}

func TestStillScreenAmongLeadingPicturesShowsItsOwnPicture(t *testing.T) {
	t.Parallel()
	for _, gap := range [][2]float64{{3.75, 9}, {3.85, 20}, {3.85, 24}, {3.95, 9}} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			t.Parallel()
			requireSamePlayback(t, int(gap[1])+3, "-bf 3"+openGOPOptions+omitVideo(gap[0], gap[1]))
		})
	}
}
