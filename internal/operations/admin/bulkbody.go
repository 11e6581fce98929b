package admin

import (
	"errors"
	"io"

	"golang.org/x/sync/semaphore"
)

// maxBulkBytes bounds the bodies of all requests that a server is handling, beyond maxBodySize each, unless one restore may have more.
const maxBulkBytes = 2 * maxBulkBodySize

var errTooManyBulkBytes = errors.New("the bodies of concurrent requests exceed this server's limit; retry")

// budgetedBody reserves bytes as they arrive, so a request that only announces them delays no other.
type budgetedBody struct {
	io.ReadCloser
	budget                 *semaphore.Weighted
	readSize, reservedSize int64
}

func (b *budgetedBody) Read(data []byte) (int, error) {
	count, err := b.ReadCloser.Read(data)
	b.readSize += int64(count)
	if size := b.readSize - maxBodySize - b.reservedSize; size > 0 {
		if !b.budget.TryAcquire(size) {
			return 0, errTooManyBulkBytes
		}
		b.reservedSize += size
	}
	return count, err
}

func (b *budgetedBody) releaseBytes() { b.budget.Release(b.reservedSize) }
