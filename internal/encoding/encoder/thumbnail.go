package encoder

import (
	"bytes"
	"fmt"
	"image"
	"image/jpeg"

	"github.com/pocket-arena/sparecast/internal/media"
)

// ThumbnailWriter receives a JPEG file of one of an encode's last pictures, or of a stream's first, with the dimensions
// of media.Format.FitAnamorphicThumbnail. It does not block or modify the file, and may be called from any goroutine. An
// encoder may call it any number of times, and fails no encode for a thumbnail.
type ThumbnailWriter func(file []byte)

// CompressThumbnail returns a JPEG file of at most media.MaxThumbnailSize bytes.
func CompressThumbnail(picture image.Image) []byte {
	var file bytes.Buffer
	for _, quality := range []int{70, 30, 5} { // Only noise needs the lower ones.
		file.Reset()
		_ = jpeg.Encode(&file, picture, &jpeg.Options{Quality: quality}) // It fails only for a side above 65,535.
		if file.Len() <= media.MaxThumbnailSize {
			break
		}
	}
	return file.Bytes()
}

// JPEG markers, each after a byte 0xff.
const (
	markerBaselineFrame      = 0xc0
	markerHuffmanTables      = 0xc4
	markerQuantizationTables = 0xdb
	markerScan               = 0xda
	imageStart, imageEnd     = "\xff\xd8", "\xff\xd9"
)

// ValidateThumbnail checks on a server, without decoding, that file is one baseline JPEG image with the dimensions
// of source's thumbnail. It refuses comments, metadata and trailing bytes, which could carry another file type.
func ValidateThumbnail(source media.Format, file []byte) error {
	if len(file) > media.MaxThumbnailSize {
		return fmt.Errorf("thumbnail has %d bytes, expected at most %d", len(file), media.MaxThumbnailSize)
	}
	if !isBareJPEG(file) {
		return fmt.Errorf("thumbnail starts with %.16q, expected one baseline JPEG image without metadata", file)
	}
	config, err := jpeg.DecodeConfig(bytes.NewReader(file))
	if err != nil {
		return fmt.Errorf("thumbnail: %w", err)
	}
	if width, height := source.FitThumbnail(); !source.IsThumbnailSize(config.Width, config.Height) {
		return fmt.Errorf("thumbnail is %dx%d, expected %dx%d for square pixels", config.Width, config.Height, width, height)
	}
	return nil
}

// isBareJPEG reports whether file has only tables, a frame header and one scan.
func isBareJPEG(file []byte) bool {
	rest, hasStart := bytes.CutPrefix(file, []byte(imageStart))
	rest, hasEnd := bytes.CutSuffix(rest, []byte(imageEnd))
	for hasStart && hasEnd && len(rest) >= 4 && rest[0] == 0xff {
		marker, size := rest[1], 2+int(rest[2])<<8+int(rest[3])
		if size >= len(rest) {
			return false
		}
		switch rest = rest[size:]; marker {
		case markerScan: // Any 0xff that no zero follows is a marker.
			return bytes.Count(rest, []byte{0xff}) == bytes.Count(rest, []byte{0xff, 0})
		case markerBaselineFrame, markerHuffmanTables, markerQuantizationTables:
		default:
			return false
		}
	}
	return false
}
