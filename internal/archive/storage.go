package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive/bucket"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// requestTimeout is how long the bucket may take to answer, besides the transfer at minTransferRate bytes per second.
	requestTimeout  = timing.Failover
	minTransferRate = 4 << 20
	// fullSpoolDelay is how long uploads wait after the spool has refused one. Each attempt reads a segment from a disk.
	fullSpoolDelay = timing.Failover
	// spoolUploadCount files at a time leave the spool. With 100 ms each, that is ten times what one server records.
	spoolUploadCount = 16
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

	// failure is the error of a request since the last successful upload, or nil. While it is set, the spool is asked first.
	failure atomic.Pointer[string]
	// purgeFailure is the error of this server's latest pass of purges, or nil.
	purgeFailure atomic.Pointer[string]
	// spoolRetryAt is a value of monotonic.Now, or nil.
	spoolRetryAt atomic.Pointer[time.Duration]
}

func newStorage(options Options, items *catalog.Catalog, metrics *metrics) *storage {
	s := &storage{bucket: options.Bucket, spool: options.Spool, marker: newMarkerState(options.Store, items, options.BucketURL), metrics: metrics, logger: options.Logger}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

func (s *storage) getFailure() string { return *cmp.Or(s.failure.Load(), new("")) }

func (s *storage) isBucketHealthy() bool { return s.bucket != nil && s.failure.Load() == nil }

// isFull reports whether a segment would now be refused.
func (s *storage) isFull() bool {
	retryAt := s.spoolRetryAt.Load()
	return !s.isBucketHealthy() && retryAt != nil && monotonic.Now() < *retryAt
}

func (s *storage) putInBucket(ctx context.Context, key string, pieces ...[]byte) error {
	size := bucket.SumSizes(pieces)
	putCtx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(size)*time.Second/minTransferRate)
	defer cancel()
	err := s.confirmMarker(ctx)
	if err == nil {
		err = s.bucket.Put(putCtx, key, pieces...)
	}
	if err == nil {
		err = s.confirmMarker(ctx)
	}
	switch {
	case err == nil:
		if s.metrics.archivedBytes.Add(float64(size)); s.failure.Swap(nil) != nil {
			s.logger.Info("requests to the archive succeed again")
		}
	case ctx.Err() == nil:
		s.recordFailure(err)
	}
	return err
}

func (s *storage) recordFailure(err error) {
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

// putFile returns once the bucket or the spool has the file.
func (s *storage) putFile(ctx context.Context, key string, data []byte, mode putMode) error {
	header := buildFileHeader(key, data)
	if !mode.isLate && s.isBucketHealthy() && s.putInBucket(ctx, key, header, data) == nil {
		return nil
	}
	err := s.spool.Put(ctx, key, slices.Concat(header, data), mode.class)
	switch {
	case err == nil:
		s.metrics.spooledBytes.Add(float64(len(data)))
	case mode.isLate && s.isBucketHealthy():
		return s.putInBucket(ctx, key, header, data)
	case errors.Is(err, spool.ErrFull):
		s.spoolRetryAt.Store(new(monotonic.Now() + fullSpoolDelay))
	}
	return err
}

func (s *storage) checkBucket(ctx context.Context, key string) error {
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
	return !s.isBucketHealthy() || s.checkBucket(ctx, key) != nil
}

// openedFile ends its request when it is closed.
type openedFile struct {
	io.ReadCloser
	cancel func()
}

func (f openedFile) Close() error {
	defer f.cancel()
	return f.ReadCloser.Close()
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
		if body, size, bucketErr = openWithTimeout(ctx, s.bucket.Open, key, offset); bucketErr != nil && !errors.Is(bucketErr, bucket.ErrNotFound) && ctx.Err() == nil {
			s.recordFailure(bucketErr)
		}
	}
	if s.isBucketHealthy() {
		if openBucket(); bucketErr == nil {
			return body, size, nil
		}
	}
	if body, size, err = openWithTimeout(ctx, s.spool.Open, key, offset); err == nil {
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

// openWithTimeout bounds the time until the response, but not that of reading it.
func openWithTimeout(ctx context.Context, open func(context.Context, string, int64) (io.ReadCloser, int64, error), key string, offset int64) (io.ReadCloser, int64, error) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(requestTimeout, cancel)
	body, size, err := open(ctx, key, offset)
	if !timer.Stop() && err != nil {
		err = fmt.Errorf("no response for %s within %v", key, requestTimeout)
	}
	if err != nil {
		cancel()
		return nil, 0, err
	}
	return openedFile{body, cancel}, size, nil
}

func (s *storage) readFile(ctx context.Context, key string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*timing.Session)
	defer cancel()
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

// runSpoolUploads moves this server's copies to the bucket, and finds out when that works again.
func (s *Service) runSpoolUploads(ctx context.Context) {
	if s.options.Bucket != nil {
		s.probeBucket(ctx) // Wrong credentials show before the first recording.
	}
	monotonic.Repeat(ctx, timing.Failure, func() {
		if s.options.Bucket != nil && s.storage.failure.Load() != nil {
			s.probeBucket(ctx)
		}
		// An item precedes its files, so one that the catalog lacks after this list was purged.
		keys := s.options.Spool.ListLocalKeys()
		if len(keys) == 0 || s.catalog.Confirm(ctx) != nil {
			return
		}
		var group errgroup.Group
		group.SetLimit(spoolUploadCount)
		for _, key := range keys {
			var id recording.ID
			_ = id.UnmarshalText([]byte(path.Base(path.Dir(key)))) // No item has ID 0.
			if item := s.catalog.FindItem(id); item == nil || item.State == catalog.StatePurging {
				_ = s.options.Spool.RemoveLocal(key) // The next start finds a file that remains.
			} else if s.storage.isBucketHealthy() && !s.options.IsSaturated() && ctx.Err() == nil {
				group.Go(func() error { return s.storage.uploadSpooledFile(ctx, key) })
			}
		}
		if err := group.Wait(); err != nil {
			s.options.Logger.Debug("uploading a spooled file failed", "error", err)
		}
	})
}

// probeBucket sets or clears the storage's failure. No channel's name starts with a dot.
func (s *Service) probeBucket(ctx context.Context) {
	view, _ := s.options.Membership.GetView()
	directory := ".probe-" + view.Self.String()
	if s.storage.putInBucket(ctx, directory+"/probe", []byte("probe")) != nil {
		return
	}
	deleteCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := s.options.Bucket.DeleteDirectory(deleteCtx, directory); err != nil && ctx.Err() == nil {
		s.options.Logger.Warn("deleting from the archive failed; purging needs the rights to list and delete objects", "error", err)
	}
}

func (s *storage) uploadSpooledFile(ctx context.Context, key string) error {
	if s.mayLack(ctx, key) { // The other holder may have been first.
		if err := s.spool.ReadLocal(ctx, key, func(content []byte) error { return s.putInBucket(ctx, key, content) }); err != nil {
			return err
		}
	}
	return s.spool.RemoveLocal(key)
}
