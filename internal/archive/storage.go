package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/bucket"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/archive/transfer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// requestTimeout is how long the bucket may take to answer a request without a large body, and to continue a response.
	requestTimeout = timing.Failover
	// fullSpoolDelay is how long uploads wait after the spool has refused one. Each attempt reads a segment from a disk.
	fullSpoolDelay = timing.Failover
)

// errUnavailable is all that a viewer learns about a failure of the storage.
var errUnavailable = errors.New("the archive is unavailable; retry later")

// storage is the bucket, with the spool behind it. A file moves only from the spool to the bucket.
type storage struct {
	bucket  bucket.Bucket // May be nil.
	spool   *spool.Spool
	marker  *markerState
	metrics *metrics
	logger  *slog.Logger
	// ctx ends with the service. It is for the work that outlasts its caller.
	ctx    context.Context
	cancel context.CancelFunc

	// failure is the error of a request since the last successful probe, or nil. While it is set, the spool is asked first.
	failure          atomic.Pointer[string]
	failedRead       atomic.Pointer[failedRead]
	failedUpload     atomic.Pointer[failedUpload]
	keepsPurgedFiles atomic.Bool
	// unknownDirectories are some of those with local copies whose item the catalog lacks.
	unknownDirectories atomic.Pointer[[]string]
	// hedgedWeight sums the uploads that continue although they are slow. New files go to the spool while they fill a window.
	hedgedWeight atomic.Int64
	// purgeFailure is the error of this server's latest pass of purges, or nil.
	purgeFailure atomic.Pointer[string]
	// spoolRetryAt is a value of monotonic.Now, or nil.
	spoolRetryAt atomic.Pointer[time.Duration]
}

func newStorage(options Options, items *catalog.Catalog, metrics *metrics) *storage {
	s := &storage{bucket: options.Bucket, spool: options.Spool, metrics: metrics, logger: options.Logger}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.marker = newMarkerState(s.ctx, options.Store, items, options.BucketURL)
	return s
}

func (s *storage) getFailure() string {
	return cmp.Or(*cmp.Or(s.failure.Load(), new("")), cmp.Or(s.failedRead.Load(), &failedRead{}).message, cmp.Or(s.failedUpload.Load(), &failedUpload{}).message)
}

func (s *storage) isBucketHealthy() bool { return s.bucket != nil && s.failure.Load() == nil }

// isFull reports whether a segment would now be refused.
func (s *storage) isFull() bool {
	retryAt := s.spoolRetryAt.Load()
	return !s.isBucketHealthy() && retryAt != nil && monotonic.Now() < *retryAt
}

func (s *storage) putInBucket(ctx context.Context, key string, content *io.SectionReader) error {
	err := s.confirmMarker(ctx)
	if err == nil {
		err = s.bucket.Upload(ctx, key, content)
		s.recordUpload(ctx, key, content.Size(), err)
	}
	if err == nil {
		err = s.confirmMarker(ctx)
	}
	if err == nil {
		s.metrics.archivedBytes.Add(float64(content.Size()))
	} else {
		s.recordFailure(ctx, err)
	}
	return err
}

// recordFailure ignores the errors that say nothing about the bucket.
func (s *storage) recordFailure(ctx context.Context, err error) {
	if ctx.Err() != nil || errors.Is(err, errNoMetadata) {
		return
	}
	if s.failure.Swap(new(err.Error())) == nil {
		s.logger.Warn("a request to the archive failed; using the spool", "error", err)
	}
}

// recordPurge takes the outcome of each pass of purges for the status and its alert. It is nil on a server that does not purge.
func (s *storage) recordPurge(err error) {
	if err == nil {
		s.purgeFailure.Store(nil)
	} else {
		s.purgeFailure.Store(new(err.Error()))
	}
}

// putMode says how a file is stored.
type putMode struct {
	class spool.Class
	// isLate media has waited for other uploads, so the bucket is too slow. It goes there only if the spool refuses it.
	isLate bool
}

// selectPutMode returns the mode for an item's file of a class. Every file of evidence may use the spool's reserve for it.
func selectPutMode(item *catalog.Item, class spool.Class) putMode {
	if item.Kind == catalog.KindEvidence {
		class = spool.ClassEvidence
	}
	return putMode{class: class}
}

func (s *storage) checkBucket(ctx context.Context, key string) error {
	if s.bucket == nil {
		return bucket.ErrNotFound
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.bucket.Check(ctx, key)
}

func (s *storage) putSmallFile(ctx context.Context, key, content string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.bucket.Put(ctx, key, []byte(content))
}

// mayLack reports whether the bucket is not known to have a file.
func (s *storage) mayLack(ctx context.Context, key string) bool {
	return !s.isBucketHealthy() || s.checkBucket(ctx, key) != nil || s.confirmMarker(ctx) != nil
}

// openFile returns the content that putFile has stored. The error wraps ErrNotFound or errUnavailable.
func (s *storage) openFile(ctx context.Context, key string) (*verifiedFile, error) {
	body, size, err := s.openRange(ctx, key, 0)
	if err != nil {
		return nil, err
	}
	open := func(offset int64) (io.ReadCloser, error) {
		body, _, err := s.openRange(ctx, key, offset)
		return body, err
	}
	file := &verifiedFile{key: key, stored: &seekableFile{open: open, body: body, size: size}, reportCorruption: s.reportCorruption}
	if err := file.readStart(); err != nil {
		_ = file.Close() // Its rest is of no use.
		return nil, err
	}
	return file, nil
}

func (s *storage) reportCorruption(err error) {
	s.metrics.corruptReads.Inc()
	s.logger.Error("reading from the archive failed", "error", err)
}

// openRange returns the stored bytes of a file from offset on, and their number. It asks the bucket last,
// where a file may have moved meanwhile. The error wraps ErrNotFound or errUnavailable.
func (s *storage) openRange(ctx context.Context, key string, offset int64) (body io.ReadCloser, size int64, err error) {
	bucketErr := bucket.ErrNotFound
	openBucket := func() {
		if body, size, bucketErr = s.openInBucket(ctx, key, offset); bucketErr != nil && !errors.Is(bucketErr, bucket.ErrNotFound) && ctx.Err() == nil {
			s.recordFailure(ctx, bucketErr)
			s.failedRead.Store(&failedRead{key, bucketErr.Error()})
		}
	}
	if s.isBucketHealthy() {
		if openBucket(); bucketErr == nil {
			return body, size, nil
		}
	}
	if body, size, err = s.spool.Open(ctx, key, offset); err == nil {
		return body, size, nil
	}
	if s.bucket != nil && errors.Is(bucketErr, bucket.ErrNotFound) {
		openBucket()
	}
	switch {
	case bucketErr == nil:
		return body, size, nil
	case errors.Is(bucketErr, bucket.ErrNotFound) && errors.Is(err, spool.ErrNotFound) && s.verifyArchive(ctx) == nil:
		return nil, 0, fmt.Errorf("%w: the archive has no file %s", ErrNotFound, key)
	}
	s.logger.Debug("reading from the archive failed", "key", key, "error", errors.Join(bucketErr, err))
	return nil, 0, errUnavailable
}

func (s *storage) openInBucket(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	body, size, err := transfer.Receive(ctx, requestTimeout, func(ctx context.Context) (io.ReadCloser, int64, error) { return s.bucket.Open(ctx, key, offset) })
	if errors.Is(err, transfer.ErrSilent) {
		err = fmt.Errorf("read %s: %w", key, err)
	}
	return body, size, err
}

func (s *storage) readFile(ctx context.Context, key string) ([]byte, error) {
	file, err := s.openFile(ctx, key)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, file.size)
	if _, err := io.ReadFull(file, data); err != nil {
		return nil, err
	}
	return data, nil
}
