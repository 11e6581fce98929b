package replica

import (
	"errors"
	"fmt"
	"io"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
)

// unknownSizeSteps are the buffer sizes tried for a body of unknown size. The last exceeds the limit,
// so that filling it proves that the body is too large.
var unknownSizeSteps = []int{128 << 10, 4 << 20, 12 << 20, media.MaxSegmentSize + 1}

// receiveBody reads a whole body into a pooled buffer. size is negative if unknown.
func receiveBody(pool *buffer.Pool, body io.Reader, size int) (*buffer.Buffer, error) {
	limit, steps := media.MaxSegmentSize, unknownSizeSteps
	if size > limit {
		return nil, fmt.Errorf("%w: size is %d bytes, expected at most %d", ErrTooLarge, size, limit)
	} else if size >= 0 {
		limit, steps = size, []int{size + 1}
	}
	content, length := buffer.Wrap(nil), 0
	var err error
	for step := 0; err == nil && step < len(steps); step++ {
		larger, allocationErr := pool.Allocate(steps[step], buffer.ForWrite)
		if allocationErr != nil {
			content.Release()
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, allocationErr)
		}
		copy(larger.Bytes(), content.Bytes())
		content.Release()
		// io.ReadFull would report a complete short body and a broken connection as the same error.
		for content = larger; err == nil && length < steps[step]; {
			var count int
			count, err = body.Read(content.Bytes()[length:])
			length += count
		}
	}
	switch {
	case length > limit:
		err = fmt.Errorf("%w: expected at most %d bytes", ErrTooLarge, limit)
	case !errors.Is(err, io.EOF):
		err = fmt.Errorf("%w after %d bytes: %w", ErrTruncated, length, err)
	case length < max(size, 1):
		err = fmt.Errorf("%w: received %d bytes, expected %d", ErrTruncated, length, max(size, 1))
	default:
		content.Truncate(length)
		return content, nil
	}
	content.Release()
	return nil, err
}
