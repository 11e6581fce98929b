package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/ffmpeg"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// clip is a file, cut as ingest would cut it.
type clip struct {
	path     string
	segments []segmenter.Segment
	format   media.Format
	duration time.Duration
	outputs  []media.Output
}

func loadClip(path string) (*clip, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c := &clip{path: path}
	cutter, err := segmenter.New(segmenter.Options{OnSegment: func(segment segmenter.Segment) error {
		c.segments, c.duration = append(c.segments, segment), c.duration+segment.Info.Duration
		return nil
	}})
	if err != nil {
		return nil, err
	}
	demuxer := mpegts.NewDemuxer(cutter)
	_, err = demuxer.Write(data)
	if err := errors.Join(err, demuxer.Flush(), cutter.Flush()); err != nil {
		return nil, err
	}
	c.format = c.segments[0].Info.Format
	if c.outputs = media.NewDefaultLadder().Fit(c.format); len(c.outputs) == 0 || c.format.Interlaced {
		return nil, fmt.Errorf("format is %+v, expected progressive video above the lowest rendition", c.format)
	}
	c.outputs = c.outputs[:min(len(c.outputs), *renditionCount)]
	return c, nil
}

func (c *clip) listPreroll(sequence int) (preroll [][]byte) {
	for ; sequence > 0 && c.segments[sequence].Info.Dependent; sequence-- {
		preroll = slices.Insert(preroll, 0, c.segments[sequence-1].Data)
	}
	return preroll
}

func formatSegmentPath(directory string, outputIndex, sequence int) string {
	return filepath.Join(directory, fmt.Sprintf("output%d-%d.ts", outputIndex, sequence))
}

// newEncoder fails if it would measure the FFmpeg program in place of residentPath.
func newEncoder(residentPath string) (*ffmpeg.Encoder, error) {
	e, err := ffmpeg.New(ffmpeg.Options{Program: *program, ResidentProgram: residentPath, KeepsPriority: true, Timeout: time.Hour})
	if err == nil && residentPath != "" {
		err = e.GetFallbackReason()
	}
	return e, err
}

func getSlice(index int) media.Slice {
	return media.Slice{Start: index * media.SliceUnitCount / *sliceCount, End: (index + 1) * media.SliceUnitCount / *sliceCount}
}

// encodeClip does the work of workers and of a server's joiner. It names its files as FFmpeg's HLS muxer
// does, and prints the CPU seconds of its preparation.
func encodeClip(path, outputDirectory, variant string) error {
	c, err := loadClip(path)
	if err != nil {
		return err
	}
	residentPath := *residentProgram
	if variant == "program" {
		residentPath = ""
	}
	e, err := newEncoder(residentPath)
	if err != nil {
		return err
	}
	defer e.StopIdleProcesses()   // That adds their CPU time to this process's.
	fmt.Println(readCPUSeconds()) // A worker starts once, and does not cut segments.
	for index := range c.outputs {
		c.outputs[index].Effort = variantEfforts[variant]
	}
	for sequence, segment := range c.segments {
		results, err := encodeSegment(e, encoder.Request{
			SourceSize: len(segment.Data), Info: segment.Info, Outputs: c.outputs, Threads: *threadCount, Preroll: c.listPreroll(sequence), Source: segment.Data, ReportProgress: func(float64) {},
		})
		if err != nil {
			return fmt.Errorf("segment %d: %w", sequence, err)
		}
		for index, result := range results {
			if err := os.WriteFile(formatSegmentPath(outputDirectory, index, sequence), result, 0o600); err != nil {
				return err
			}
		}
	}
	return nil
}

func encodeSegment(e *ffmpeg.Encoder, request encoder.Request) (results [][]byte, err error) {
	parts, source := make([][][]byte, len(request.Outputs)), request.Source
	for sliceIndex := range *sliceCount {
		request.Slice = getSlice(sliceIndex)
		request.Source = ffmpeg.SelectInput(request.Info, source, request.Slice)
		if results, err = e.Encode(context.Background(), request); err != nil || request.Slice.IsWhole() {
			return results, err
		}
		for index, part := range results {
			parts[index] = append(parts[index], part)
		}
	}
	join, err := ffmpeg.OpenSource(request.Info, source)
	if err != nil {
		return nil, err
	}
	for index := range results {
		if results[index], err = join(nil, request.Describe(index), parts[index]); err != nil {
			return nil, err
		}
	}
	return results, nil
}
