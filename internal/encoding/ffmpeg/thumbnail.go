package ffmpeg

import (
	"fmt"
	"image"

	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/media"
)

// A thumbnail is one more output of the pipeline: one uncompressed picture, which branches off before the renditions' filters.

var thumbnailOutput = resident.Output{Codec: rawCodec, Options: []string{"-threads", "1"}}

// addThumbnail makes the timeline's pipeline end with a thumbnail output, and appends its writer. It has no effect if write is nil.
// first is a frame with the SPS.
func (t *timeline) addThumbnail(writers []frameWriter, write encoder.ThumbnailWriter, first media.Sample) []frameWriter {
	if t.hasThumbnail = write != nil; !t.hasThumbnail {
		return writers
	}
	var parser h264.PictureParser
	parser.Parse(first.Data)
	pixelWidth, pixelHeight := parser.Parameters.GetSampleAspectRatio()
	t.thumbnailWidth, t.thumbnailHeight = t.format.FitAnamorphicThumbnail(float64(pixelWidth) / float64(pixelHeight))
	picture, filledSize := image.NewRGBA(image.Rect(0, 0, t.thumbnailWidth, t.thumbnailHeight)), 0
	return append(writers, func(piece media.Sample) error {
		size := copy(picture.Pix[filledSize:], piece.Data)
		if filledSize += size; size > 0 && filledSize == len(picture.Pix) {
			convertToSRGB(picture, selectColor(t.format))
			write(encoder.CompressThumbnail(picture))
		}
		return nil
	})
}

// buildThumbnailFilters returns filters that follow buildSelectionFilters, and pass its frames on.
func (t *timeline) buildThumbnailFilters(outputIndex int) string {
	if !t.hasThumbnail {
		return ""
	}
	frameIndex := t.frames.Count() - 1
	if t.frames.End == openEnd {
		frameIndex = 0
	}
	color, matrix, sampleRange := selectColor(t.format), "bt601", "tv"
	switch color.Matrix {
	case colorBT709:
		matrix = "bt709"
	case colorBT2020, matrixBT2020CL:
		matrix = "bt2020"
	}
	if color.FullRange {
		sampleRange = "pc"
	}
	return fmt.Sprintf(",split[renditions][thumbnail];[thumbnail]select='eq(n,%d)',scale=%d:%d:flags=area:in_color_matrix=%s:in_range=%s,format=rgba[output%d];[renditions]null",
		frameIndex, t.thumbnailWidth, t.thumbnailHeight, matrix, sampleRange, outputIndex)
}
