package ffmpeg

import (
	"cmp"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/media"
)

// Code points of ITU-T H.273.
const (
	colorBT709       = 1
	colorUnspecified = 2
	colorBT2020      = 9
	matrixBT2020CL   = 10
)

// Renditions keep the source's sample values and tags, so a player shows all variants alike, even one
// that ignores a tag. FFmpeg's versions disagree on when to convert, so its filters see no tags at all.

// buildColorFilters returns the filters that make untagged 8-bit 4:2:0 frames. They cost nothing for
// the usual source.
func buildColorFilters(source media.Format) string {
	const clearTags = "setparams=field_mode=prog:range=tv:colorspace=unknown:color_primaries=unknown:color_trc=unknown"
	switch {
	case source.Matrix == media.MatrixRGB:
		return "scale=out_color_matrix=bt709:out_range=tv,format=yuv420p," + clearTags
	case source.FullRange:
		return "setparams=colorspace=unknown,scale=in_range=pc:out_range=pc,format=yuv420p," + clearTags
	}
	return clearTags + ",format=yuv420p"
}

// selectColor returns a format with the color tags of a source's renditions. Players guess missing
// tags from the picture size, so the small renditions of an HD source get the guess for HD.
func selectColor(source media.Format) media.Format {
	color := media.Format{FullRange: source.FullRange, ColorPrimaries: source.ColorPrimaries, Transfer: source.Transfer, Matrix: source.Matrix}
	if source.Matrix == media.MatrixRGB {
		color.FullRange, color.Matrix = false, colorBT709
	}
	if isHD := source.Width >= 1280 || source.Height > 576; isHD {
		if color.Matrix == colorBT2020 || color.Matrix == matrixBT2020CL {
			color.ColorPrimaries = cmp.Or(color.ColorPrimaries, colorBT2020)
		}
		color.ColorPrimaries, color.Transfer, color.Matrix = cmp.Or(color.ColorPrimaries, colorBT709), cmp.Or(color.Transfer, colorBT709), cmp.Or(color.Matrix, colorBT709)
	}
	return color
}

// buildTagFilter returns the bitstream filter that writes the tags, for any codec.
func buildTagFilter(source media.Format) string {
	color, fullRangeFlag := selectColor(source), 0
	if color.FullRange {
		fullRangeFlag = 1
	}
	return fmt.Sprintf("h264_metadata=video_full_range_flag=%d:colour_primaries=%d:transfer_characteristics=%d:matrix_coefficients=%d", fullRangeFlag,
		cmp.Or(color.ColorPrimaries, colorUnspecified), cmp.Or(color.Transfer, colorUnspecified), cmp.Or(color.Matrix, colorUnspecified))
}
