package synthetic

import (
	"image"
	"image/color"
	"sync"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
)

var barColors = [...]color.RGBA{
	{191, 191, 191, 255}, {191, 191, 0, 255}, {0, 191, 191, 255}, {0, 191, 0, 255}, {191, 0, 191, 255}, {191, 0, 0, 255}, {0, 0, 191, 255}, {16, 16, 16, 255},
}

// thumbnailKey selects a thumbnail. Each seed below thumbnailSeedCount gives another order of the bars.
type thumbnailKey struct{ width, height, seed int }

const thumbnailSeedCount = len(barColors) * len(barColors) / 2

// thumbnails maps each thumbnailKey to its file, since timers that stand in for encoders have no CPU time to compress one.
var thumbnails sync.Map

// WriteThumbnail passes color bars to write, unless that is nil. Their order follows seed.
func WriteThumbnail(write encoder.ThumbnailWriter, source media.Format, seed uint64) {
	if write == nil {
		return
	}
	key := thumbnailKey{seed: int(seed % uint64(thumbnailSeedCount))}
	key.width, key.height = source.FitThumbnail()
	file, exists := thumbnails.Load(key)
	if !exists {
		file, _ = thumbnails.LoadOrStore(key, encoder.CompressThumbnail(drawBars(key)))
	}
	write(file.([]byte))
}

func drawBars(key thumbnailKey) image.Image {
	const barCount = len(barColors)
	picture := image.NewRGBA(image.Rect(0, 0, key.width, key.height))
	first, stride := key.seed%barCount, key.seed/barCount*2+1
	for x := range key.width {
		picture.SetRGBA(x, 0, barColors[(first+stride*(x*barCount/key.width))%barCount])
	}
	for y := 1; y < key.height; y++ {
		copy(picture.Pix[y*picture.Stride:], picture.Pix[:picture.Stride])
	}
	return picture
}
