package media

const (
	// MaxThumbnailSize is the largest JPEG file of a channel's thumbnail, in bytes.
	MaxThumbnailSize = 64 << 10

	thumbnailLongSide, thumbnailShortSide = 480, 270
)

// FitThumbnail returns the dimensions of a source's thumbnail. It has the source's aspect ratio, and is not upscaled.
func (f Format) FitThumbnail() (width, height int) {
	scale := min(1, thumbnailLongSide/float64(max(f.Width, f.Height)), thumbnailShortSide/float64(min(f.Width, f.Height)))
	return scaleDimension(f.Width, scale), scaleDimension(f.Height, scale)
}
