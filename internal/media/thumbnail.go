package media

const (
	// MaxThumbnailSize is the largest JPEG file of a channel's thumbnail, in bytes.
	MaxThumbnailSize = 64 << 10

	thumbnailLongSide, thumbnailShortSide = 480, 270
)

// FitThumbnail returns the dimensions of the thumbnail of a source with square pixels.
func (f Format) FitThumbnail() (width, height int) { return f.FitAnamorphicThumbnail(1) }

// FitAnamorphicThumbnail takes the ratio of a pixel's width to its height. The thumbnail has the source's display aspect ratio, and is not upscaled.
func (f Format) FitAnamorphicThumbnail(sampleAspectRatio float64) (width, height int) {
	widthScale, heightScale := min(1, sampleAspectRatio), min(1, 1/sampleAspectRatio)
	displayWidth, displayHeight := float64(f.Width)*widthScale, float64(f.Height)*heightScale
	scale := min(1, thumbnailLongSide/max(displayWidth, displayHeight), thumbnailShortSide/min(displayWidth, displayHeight))
	return scaleDimension(f.Width, scale*widthScale), scaleDimension(f.Height, scale*heightScale)
}

// IsThumbnailSize reports whether the dimensions suit some sample aspect ratio, which a Format lacks: they keep every limit, and reach one.
func (f Format) IsThumbnailSize(width, height int) bool {
	maxWidth, maxHeight := scaleDimension(f.Width, 1), scaleDimension(f.Height, 1)
	return min(width, height) >= MinDimension &&
		min(maxWidth-width, maxHeight-height, thumbnailLongSide-max(width, height), thumbnailShortSide-min(width, height)) == 0
}
