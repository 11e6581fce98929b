package ffmpeg

import (
	"context"
	"slices"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
)

func isLarge(output media.Output) bool { return output.Width*output.Height > ladderPixels }

// selectLargestGroup returns the outputs of the largest pipeline that encodeWithinMemory cannot divide.
func selectLargestGroup(outputs []media.Output) []media.Output {
	firstLarge := slices.IndexFunc(outputs, isLarge)
	if firstLarge < 0 {
		return outputs
	}
	if highest := outputs[len(outputs)-1:]; countFramePixels(highest) > countFramePixels(outputs[:firstLarge]) {
		return highest
	}
	return outputs[:firstLarge]
}

// encodeWithinMemory is encodeVideos for a bundle that may have outputs above ladderPixels, each of whose lookahead fills a
// slot by itself. They share the others' decode only if Options.SpareMemory has room now. Otherwise each gets its own pipeline.
func (e *Encoder) encodeWithinMemory(ctx context.Context, request encoder.Request, source *track, frames media.FrameRange) (videos [][]media.Sample, err error) {
	outputs, reportProgress, frameCount := request.Outputs, request.ReportProgress, request.Info.FrameCount
	firstLarge := slices.IndexFunc(outputs, isLarge)
	if firstLarge < 0 || len(outputs) == 1 || e.options.SpareMemory == 0 {
		return e.encodeVideos(ctx, request, source, frames)
	}
	groupSize := max(1, firstLarge)
	if size := int64(len(outputs)-groupSize) * sharedMemory; e.spareMemory.TryAcquire(size) {
		defer e.spareMemory.Release(size)
		return e.encodeVideos(ctx, request, source, frames)
	}
	countPixels := func(outputs []media.Output) (count float64) {
		for _, output := range outputs {
			count += float64(output.CountPixels(frameCount))
		}
		return count
	}
	for ; len(videos) < len(outputs); groupSize = 1 {
		request.Outputs = outputs[len(videos):][:groupSize]
		donePixels, groupPixels := countPixels(outputs[:len(videos)]), countPixels(request.Outputs)
		request.ReportProgress = func(fraction float64) { reportProgress((donePixels + fraction*groupPixels) / countPixels(outputs)) }
		group, err := e.encodeVideos(ctx, request, source, frames)
		if err != nil {
			return nil, err
		}
		videos, request.WriteThumbnail = append(videos, group...), nil
	}
	return videos, nil
}
