package audit

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// barCount is the number of bits of a picture's number.
const barCount = 16

// videoChecker checks a channel whose only broadcast is real video.
type videoChecker struct {
	*channelChecker
	t      *testing.T
	source videoSource
	bodies map[string][]byte
}

type frame struct{ number, pts int }

// checkListingTimes counts from the source's listing, because only the publisher knows the time of the upload.
func (c *videoChecker) checkListingTimes() {
	var maxDelay time.Duration
	counts := map[string]int{}
	for sequence := range len(c.listings[sourceLevel]) {
		source := c.listings[sourceLevel][sequence]
		span := interval{source.seenAt, source.seenAt + resultTimeout + maxExtension + commitAllowance}
		if c.history.hasFault(span, scopeServerFailure) {
			span.End += takeoverLimit
		}
		if l := c.listings[0][sequence]; l.GapReason != "" {
			c.t.Logf("%s: %s sequence %d, of second %.1f, is a gap", c.Name, renditions[0], sequence, source.seenAt.Seconds())
		}
		for level, listings := range c.listings[:sourceLevel] {
			l, isListed := listings[sequence]
			if !isListed || l.seenAt > span.End && !c.history.hasFault(span, scopeCluster) {
				c.addViolation("rendition-late", "%s sequence %d (gap %q) was due in %v, and first seen at %v", renditions[level], sequence, l.GapReason, span, l.seenAt)
			}
			maxDelay = max(maxDelay, l.seenAt-source.seenAt)
			counts[strings.TrimSuffix(renditions[level]+"/"+l.GapReason, "/")]++
		}
	}
	c.t.Logf("%s: renditions followed their source within %v: %v", c.Name, maxDelay.Round(time.Millisecond), counts)
	for _, name := range renditions[:sourceLevel] {
		assert.Positive(c.t, counts[name], "%s: the run did not cover %s", c.Name, name)
	}
}

// checkFrames requires all frames in the source. A published segment must have every n-th frame of its
// source segment, from the first, with the same PTS, and the same audio.
func (c *videoChecker) checkFrames(encodedCount int) {
	sources := c.listings[sourceLevel]
	sourceFrames := c.decodeFrames(sourceLevel, 0, len(sources))
	starts := []int{0} // The number of each segment's first frame.
	for sequence := range len(sources) {
		starts = append(starts, starts[sequence]+int(math.Round(sources[sequence].getDuration().Seconds()*c.source.frameRate)))
		if sources[sequence].DiscontinuitySequence != 0 {
			c.addViolation("frames", "source sequence %d follows a discontinuity", sequence)
		}
	}
	for index, f := range sourceFrames {
		if f.number != index {
			c.addViolation("frames", "picture %d of the source has the number %d", index, f.number)
			return
		}
	}
	if len(sourceFrames) != encodedCount {
		c.addViolation("frames", "the source has %d frames, but the encoder has written %d", len(sourceFrames), encodedCount)
	}
	if last := len(sources) - 1; starts[last] < len(sourceFrames) && len(sourceFrames) < starts[last+1] {
		// The last segment lasts until the end of any sound that follows its last frame.
		endTicks := float64(sourceFrames[starts[last]].pts) + 90000*sources[last].getDuration().Seconds()
		if math.Abs(endTicks-float64(c.findAudioEnd(last))) < 90 {
			starts[last+1] = len(sourceFrames)
		}
	}
	if len(sourceFrames) != starts[len(sources)] {
		c.addViolation("frames", "the source has %d frames, but durations for %d", len(sourceFrames), starts[len(sources)])
		return
	}
	frameCount := len(sourceFrames)
	for level, listings := range c.listings[:sourceLevel] {
		_, rate, _ := strings.Cut(renditions[level], "p")
		maxRate, _ := strconv.ParseFloat(rate, 64)
		divisor := int(math.Ceil(c.source.frameRate / maxRate))
		for first, end := 0, 0; first < len(sources); first = end + 1 {
			var expected []frame
			for end = first; listings[end].Segment != "" && listings[end].GapReason == ""; end++ {
				for number := starts[end]; number < starts[end+1]; number += divisor {
					expected = append(expected, sourceFrames[number])
				}
			}
			if end > first {
				c.compareFrames(level, first, end, expected)
				frameCount += len(expected)
			}
		}
	}
	c.t.Logf("%s: decoded %d frames of %d source segments and their renditions", c.Name, frameCount, len(sources))
}

// findAudioEnd returns the time in ticks at which the sound of a source segment ends.
func (c *videoChecker) findAudioEnd(sequence int) int {
	output, _ := c.runFFmpeg(sourceLevel, sequence, sequence+1, "-map 0:a -c copy -f framecrc -")
	require.Contains(c.t, string(output), "#tb 0: 1/90000")
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	var dts, pts, duration int
	_, err := fmt.Sscanf(lines[len(lines)-1], "0, %d, %d, %d,", &dts, &pts, &duration)
	require.NoError(c.t, err)
	return pts + duration
}

// compareFrames checks consecutive published segments, from sequence first to before end.
func (c *videoChecker) compareFrames(level, first, end int, expected []frame) {
	if actual := c.decodeFrames(level, first, end); !slices.Equal(actual, expected) {
		index := 0
		for index < min(len(actual), len(expected)) && actual[index] == expected[index] {
			index++
		}
		c.addViolation("frames", "%s sequences [%d, %d) continue with %v, expected %v", renditions[level], first, end,
			actual[index:min(index+3, len(actual))], expected[index:min(index+3, len(expected))])
	}
	const hashAudio = "-map 0:a -c copy -f md5 -"
	actual, _ := c.runFFmpeg(level, first, end, hashAudio)
	if source, _ := c.runFFmpeg(sourceLevel, first, end, hashAudio); !bytes.Equal(actual, source) {
		c.addViolation("audio", "%s sequences [%d, %d) have other audio than the source", renditions[level], first, end)
	}
}

var (
	ptsPattern     = regexp.MustCompile(`n: *\d+ pts: *(\d+)`)
	problemPattern = regexp.MustCompile(`.*\[(warning|error|fatal)\].*`)
)

func (c *videoChecker) decodeFrames(level, first, end int) (frames []frame) {
	filters := "crop=iw:ih/6:0:0,scale=" + strconv.Itoa(barCount) + ":1:flags=area,format=gray,showinfo"
	pixels, log := c.runFFmpeg(level, first, end, "-an -vf "+filters+" -fps_mode passthrough -enc_time_base 1:90000 -f rawvideo -")
	if problem := problemPattern.FindString(log); problem != "" {
		c.addViolation("decoding", "%s sequences [%d, %d): %s", renditions[level], first, end, problem)
	}
	timestamps := ptsPattern.FindAllStringSubmatch(log, -1)
	require.Len(c.t, pixels, barCount*len(timestamps))
	for bars := range slices.Chunk(pixels, barCount) {
		var f frame
		f.pts, _ = strconv.Atoi(timestamps[len(frames)][1])
		for bit, luma := range bars {
			f.number |= int(luma>>7) << bit
		}
		frames = append(frames, f)
	}
	return frames
}

// runFFmpeg reads the segments of a playlist from sequence first to before end.
func (c *videoChecker) runFFmpeg(level, first, end int, outputArguments string) (output []byte, log string) {
	var input []byte
	for sequence := first; sequence < end; sequence++ {
		body := c.bodies[c.listings[level][sequence].Segment]
		require.NotEmpty(c.t, body, "%s: %s sequence %d could never be read", c.Name, renditions[level], sequence)
		input = append(input, body...)
	}
	inputPath := filepath.Join(c.t.TempDir(), "input.ts")
	require.NoError(c.t, os.WriteFile(inputPath, input, 0o600))
	var stderr strings.Builder
	command := exec.Command("ffmpeg", strings.Fields("-v level+info -nostats -copyts -i "+inputPath+" "+outputArguments)...)
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(c.t, err, "%s: %s", c.Name, stderr.String()[max(0, stderr.Len()-2000):])
	return output, stderr.String()
}
