package encoder

import (
	"context"
	"errors"

	"github.com/pocket-arena/sparecast/internal/media"
)

// ErrWrongPictures is wrapped by Verify if a result does not show its source, and by Encode if
// the encoder has found that of its own results.
var ErrWrongPictures = errors.New("result has wrong pictures")

// Sample is a published rendition segment, of which another worker encoded Description.Slice.
type Sample struct {
	Description
	Preroll [][]byte
	Source  []byte // As Request.Source for the slice.
	Result  []byte // The whole segment. It has passed the kind's Validator.
	// PartSizes divides Source if Result consists of the parts that a PartMuxer has made of it.
	PartSizes []int
	// Seed selects the compared frames. The worker that made the result cannot predict it.
	Seed uint64
	// IsOwnResult says that the verifier itself is the accused worker.
	IsOwnResult bool
}

// Verifier compares some frames of a result with the source. It is safe for concurrent use.
type Verifier interface {
	// Verify uses one core. It returns nil if the frames are right and wraps ErrWrongPictures if they
	// are wrong. Any other error says nothing about the result.
	Verify(ctx context.Context, sample Sample) error
}

// CountCheckPixels returns the number of source pixels whose decoding costs as much as FFmpeg's Verify.
func CountCheckPixels(info media.SegmentInfo) float64 {
	const decodeShare = 0.3
	return decodeShare * float64(info.Width) * float64(info.Height) * float64(info.FrameCount)
}
