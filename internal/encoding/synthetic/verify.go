package synthetic

import (
	"bytes"
	"context"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
)

// GenerateWrong is Generate with the padding, which stands for the pictures, inverted. The result
// passes Validate, and fails Verify.
func GenerateWrong(description encoder.Description, salt uint64) []byte {
	result := Generate(description, salt)
	start, end := findPaddingRange(description, description.Info.FindFrames(description.Slice))
	for index := range end - start {
		result[headerSize+index] ^= 0xff
	}
	return appendChecksum(result[:len(result)-trailerSize])
}

// Verify compares the padding of the sample's slice, without spending the encoder's computation.
func Verify(sample encoder.Sample) error {
	if len(sample.PartSizes) > 0 {
		return verifyParts(sample)
	}
	start, end := findPaddingRange(sample.Description, sample.Info.FindFrames(sample.Slice))
	if len(sample.Result) != computeSize(sample.Description) {
		return fmt.Errorf("result has %d bytes, expected %d", len(sample.Result), computeSize(sample.Description))
	}
	if !bytes.Equal(sample.Result[headerSize+start:headerSize+end], appendPadding(nil, sample.Description, start, end)) {
		return fmt.Errorf("%w: padding bytes %d to %d differ", encoder.ErrWrongPictures, start, end)
	}
	return nil
}

// Verify implements encoder.Verifier. Its computation is a share of the decode cost, as FFmpeg's is.
func (e *Encoder) Verify(ctx context.Context, sample encoder.Sample) error {
	if err := e.computeWork(ctx, int64(e.decodeCost*encoder.CountCheckPixels(sample.Info)), 1, func(float64) {}); err != nil {
		return err
	}
	return Verify(sample)
}
