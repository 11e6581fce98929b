package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/benchmarks/internal/reference"
	"github.com/pocket-arena/sparecast/internal/encoding/ffmpeg"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// stepSeconds is the time on each side of a boundary over which the step in quality is measured.
const stepSeconds = 0.25

var ssimPattern = regexp.MustCompile(`All:([0-9.]+)`)

// point is one rendition of one variant.
type point struct {
	bitrate  float64 // Of the H.264 stream.
	decibels float64 // The mean SSIM.
	step     float64 // SSIM after the start of each slice less that before it, in dB.
}

// measureQuality returns each variant's points, and each rendition's curve: the reference at its
// own bitrate, and at three around that of the variant "full".
func measureQuality(c *clip, directory string) (points, curves [][]point, err error) {
	points = make([][]point, len(variantNames))
	var group errgroup.Group
	for index, name := range variantNames {
		group.Go(func() (err error) {
			points[index], err = measurePoints(c, filepath.Join(directory, name))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	factors := []float64{0.65, 0.85, 1.3}
	referencePoints := make([][]point, len(factors))
	for index, factor := range factors {
		group.Go(func() (err error) {
			outputs, outputDirectory := slices.Clone(c.outputs), filepath.Join(directory, fmt.Sprint(factor))
			for rendition, p := range points[slices.Index(variantNames, "full")] {
				outputs[rendition].Bitrate = int(p.bitrate * factor)
			}
			if _, err = runCommand(reference.BuildCommand(*program, c.path, c.format, outputs, outputDirectory), outputDirectory); err == nil {
				referencePoints[index], err = measurePoints(c, outputDirectory)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	curves = make([][]point, len(c.outputs))
	for _, ladder := range append(referencePoints, points[0]) {
		for rendition, p := range ladder {
			curves[rendition] = append(curves[rendition], p)
		}
	}
	return points, curves, nil
}

// findBitrate interpolates the logarithm of the bitrate at which a curve has an SSIM.
func findBitrate(curve []point, decibels float64) float64 {
	slices.SortFunc(curve, func(a, b point) int { return cmp.Compare(a.bitrate, b.bitrate) })
	index := 1
	for index < len(curve)-1 && curve[index].decibels < decibels {
		index++
	}
	low, high := curve[index-1], curve[index]
	return low.bitrate * math.Pow(high.bitrate/low.bitrate, (decibels-low.decibels)/(high.decibels-low.decibels))
}

// measurePoints compares each output in a directory with the clip, through a scaler that no variant uses.
func measurePoints(c *clip, directory string) ([]point, error) {
	points, graph := make([]point, len(c.outputs)), ""
	command := []string{ffmpeg.DefaultProgram, "-v", "error", "-i", c.path}
	for index, output := range c.outputs {
		path := filepath.Join(directory, strconv.Itoa(index))
		size, err := extractVideo(directory, index, path+".h264")
		if err != nil {
			return nil, err
		}
		points[index].bitrate, command = 8*float64(size)/c.duration.Seconds(), append(command, "-i", path+".h264")
		width, height := output.Width, output.Height
		if *isUpscaled {
			width, height = c.format.Width, c.format.Height
		}
		align := fmt.Sprintf("settb=1/1000,setpts=N,scale=%d:%d:flags=lanczos+accurate_rnd", width, height)
		graph += fmt.Sprintf("[0:v]framestep=%d,%s[source%d];[%[3]d:v]%[2]s[result%[3]d];[result%[3]d][source%[3]d]ssim=%s.txt;", output.FrameDivisor, align, index+1, path)
	}
	if _, err := runCommand(append(command, "-filter_complex", strings.TrimSuffix(graph, ";"), "-an", "-f", "null", "-"), directory); err != nil {
		return nil, err
	}
	for index := range points {
		text, err := os.ReadFile(filepath.Join(directory, strconv.Itoa(index)+".txt"))
		if err != nil {
			return nil, err
		}
		var values []float64
		for _, match := range ssimPattern.FindAllSubmatch(text, -1) {
			value, _ := strconv.ParseFloat(string(match[1]), 64) // The pattern admits only numbers.
			values = append(values, value)
		}
		points[index].decibels, points[index].step = convertToDecibels(values), measureStep(c, index, values)
	}
	return points, nil
}

// extractVideo joins the video of an output's segments in a file, and returns its size.
func extractVideo(directory string, outputIndex int, path string) (int, error) {
	var video []byte
	for sequence := 0; ; sequence++ {
		data, err := os.ReadFile(formatSegmentPath(directory, outputIndex, sequence))
		if errors.Is(err, fs.ErrNotExist) && sequence > 0 {
			return len(video), os.WriteFile(path, video, 0o600)
		} else if err != nil {
			return 0, err
		}
		stream, err := mpegts.Demux(data)
		if err != nil {
			return 0, err
		}
		for _, frame := range stream.Video {
			video = append(video, frame.Data...)
		}
	}
}

func measureStep(c *clip, outputIndex int, values []float64) float64 {
	output, segmentStart := c.outputs[outputIndex], 0
	length := int(stepSeconds * output.GetFrameRate(c.format.FrameRate))
	var before, after []float64
	for _, segment := range c.segments {
		for index := range *sliceCount {
			start := segmentStart + output.SelectFrames(segment.Info.FindFrames(getSlice(index))).Start
			if start >= length && start+length <= len(values) {
				before, after = append(before, values[start-length:start]...), append(after, values[start:start+length]...)
			}
		}
		segmentStart += output.SelectFrames(segment.Info.FindFrames(getSlice(*sliceCount - 1))).End
	}
	return convertToDecibels(after) - convertToDecibels(before)
}

func convertToDecibels(values []float64) float64 {
	var sum float64
	for _, value := range values {
		sum += value
	}
	return -10 * math.Log10(1-sum/float64(len(values)))
}
