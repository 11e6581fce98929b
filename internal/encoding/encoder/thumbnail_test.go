package encoder

import (
	"bytes"
	"image"
	"image/png"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
)

var thumbnailSource = media.Format{Width: 1920, Height: 1080}

func drawNoise(width, height int) *image.RGBA {
	picture := image.NewRGBA(image.Rect(0, 0, width, height))
	_, _ = rand.NewChaCha8([32]byte{}).Read(picture.Pix) // It never fails.
	return picture
}

func TestThumbnailOfNoiseKeepsTheSizeLimit(t *testing.T) {
	require.NoError(t, ValidateThumbnail(thumbnailSource, CompressThumbnail(drawNoise(480, 270))))
}

func TestValidateThumbnailRefusesOtherFiles(t *testing.T) {
	valid := CompressThumbnail(image.NewRGBA(image.Rect(0, 0, 480, 270)))
	require.NoError(t, ValidateThumbnail(thumbnailSource, valid))
	var other bytes.Buffer
	require.NoError(t, png.Encode(&other, image.NewRGBA(image.Rect(0, 0, 480, 270))))
	const wrongType = "expected one baseline JPEG image"
	for name, c := range map[string]struct {
		file            []byte
		expectedMessage string
	}{
		"empty":          {nil, wrongType},
		"PNG":            {other.Bytes(), wrongType},
		"truncated":      {valid[:len(valid)-10], wrongType},
		"trailing bytes": {slices.Concat(valid, []byte("<html>")), wrongType},
		"two images":     {slices.Concat(valid, valid), wrongType},
		"comment":        {slices.Concat(valid[:2], []byte("\xff\xfe\x00\x08<html>"), valid[2:]), wrongType},
		"dimensions":     {CompressThumbnail(drawNoise(64, 36)), "is 64x36, expected 480x270"},
		"size":           {slices.Concat(valid[:len(valid)-2], make([]byte, media.MaxThumbnailSize), valid[len(valid)-2:]), "expected at most 65536"},
	} {
		require.ErrorContains(t, ValidateThumbnail(thumbnailSource, c.file), c.expectedMessage, name)
	}
}

func FuzzValidateThumbnail(f *testing.F) {
	f.Add(CompressThumbnail(drawNoise(16, 16)))
	f.Fuzz(func(t *testing.T, file []byte) {
		if ValidateThumbnail(media.Format{Width: 16, Height: 16}, file) == nil {
			require.True(t, bytes.HasPrefix(file, []byte(imageStart)))
		}
	})
}
