package ingest_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	boxes "github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mp4"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// checkClips checks the MP4 file of all segments, and that from the first later one that starts at a recovery point.
func checkClips(t *testing.T, saved []timeline.Source, segments [][]byte) {
	expected := mpegtstest.DecodePictures(t, slices.Concat(segments...), "-v fatal -f mpegts -i -")
	checkClip(t, saved, segments, expected)
	if index := 1 + slices.IndexFunc(saved[1:], func(source timeline.Source) bool { return source.Info.Recovers }); index > 0 {
		checkClip(t, saved[index:], segments[index:], expected)
	}
}

// checkClip requires the file to end with the pictures of expected, and to have its sound at their times.
func checkClip(t *testing.T, saved []timeline.Source, segments [][]byte, expected []mpegtstest.Picture) {
	streams := make([]mp4.Segment, len(segments))
	var seconds float64
	for index, segment := range segments {
		stream, err := mpegts.Demux(segment)
		require.NoError(t, err)
		streams[index], seconds = mp4.Segment{Stream: stream, Discontinuity: saved[index].Discontinuity}, seconds+saved[index].Info.Duration.Seconds()
	}
	file, err := mp4.Join(streams)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "clip.mp4")
	require.NoError(t, os.WriteFile(path, file, 0o600))
	var video, audio []media.Sample // Join has put them on one timeline.
	for _, stream := range streams {
		video, audio = append(video, stream.Video...), append(audio, stream.Audio...)
	}
	slices.SortFunc(video, media.ComparePTS)
	startPTS := video[0].PTS

	pictures := mpegtstest.DecodePictures(t, nil, "-v fatal -i "+path)
	if !saved[0].Info.Dependent {
		require.Len(t, pictures, len(expected))
	}
	require.Greater(t, len(pictures), len(video)-saved[0].Info.FrameCount)
	require.LessOrEqual(t, len(pictures), len(expected))
	require.Zero(t, pictures[0].PTS)
	require.Equal(t, video[len(video)-1].PTS-startPTS, slices.MaxFunc(pictures, func(a, b mpegtstest.Picture) int { return cmp.Compare(a.PTS, b.PTS) }).PTS)
	hasDiscontinuity := slices.ContainsFunc(saved[1:], func(source timeline.Source) bool { return source.Discontinuity })
	expected = expected[len(expected)-len(pictures):]
	for index, picture := range pictures {
		require.Equal(t, expected[index].Hash, picture.Hash, "picture %d", index)
		if index > 1 && !hasDiscontinuity {
			require.Equal(t, expected[index].PTS-expected[1].PTS, picture.PTS-pictures[1].PTS, "picture %d", index)
		}
	}

	parsed, err := boxes.DecodeFile(bytes.NewReader(file))
	require.NoError(t, err)
	require.InDelta(t, seconds, float64(parsed.Moov.Trak.Tkhd.Duration)/media.TicksPerSecond, 0.25)
	if require.Len(t, parsed.Moov.Traks, 1+min(1, len(audio))); len(audio) > 0 {
		checkClipSound(t, path, aac.SplitBlocks(audio), startPTS)
	}
}

// checkClipSound requires the track to have no gap, and each block that needs no conversion at its time.
func checkClipSound(t *testing.T, path string, blocks []aac.Block, startPTS int64) {
	times, nextPTS := map[string][]int64{}, int64(0)
	unified, _ := aac.UnifyBlocks(blocks)
	config := unified[0].Config
	rate := int64(config.GetSampleRate())
	for line := range strings.Lines(string(mpegtstest.RunFFmpeg(t, nil, "-v fatal -copyts -i "+path+" -map 0:a -c copy -f framehash -hash sha256 -"))) {
		var dts, pts, duration, size int64
		var hash string
		if _, err := fmt.Sscan(strings.ReplaceAll(line, ",", " "), new(int), &dts, &pts, &duration, &size, &hash); err == nil {
			require.True(t, len(times) == 0 || pts == nextPTS, "sound has a gap at sample %d", pts)
			times[hash], nextPTS = append(times[hash], pts*media.TicksPerSecond/rate), pts+aac.BlockSize
		}
	}
	tolerance := max(media.TicksPerSecond/20, aac.BlockSize*media.TicksPerSecond/rate)
	for index, block := range unified {
		isNear := func(pts int64) bool { return max(pts+startPTS-block.PTS, block.PTS-startPTS-pts) <= tolerance }
		if block.PTS >= startPTS && !bytes.Equal(block.Data, config.GetSilentBlock()) {
			actual := times[fmt.Sprintf("%x", sha256.Sum256(block.Data))]
			require.True(t, slices.ContainsFunc(actual, isNear), "block %d is at %v, expected at %d", index, actual, block.PTS-startPTS)
		}
	}
}
