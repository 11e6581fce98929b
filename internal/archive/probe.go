package archive

import (
	"context"
	"errors"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/bucket"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// markerRenewalInterval keeps a bucket's rule that expires old objects from removing the marker.
const markerRenewalInterval = 12 * time.Hour

// failedRead stays in the status until its file can be read or is gone.
type failedRead struct{ key, message string }

// failedUpload stays in the status until an upload of half its size succeeds, or its file is not in the spool. A nearly
// full archive still takes the probe.
type failedUpload struct {
	key, message string
	size         int64
	failedAt     time.Duration
}

func (s *storage) recordUpload(ctx context.Context, key string, size int64, err error) {
	if err != nil && ctx.Err() == nil {
		s.failedUpload.Store(&failedUpload{key, err.Error(), size, monotonic.Now()})
	} else if failed := s.failedUpload.Load(); err == nil && failed != nil && size >= failed.size/2 {
		s.failedUpload.CompareAndSwap(failed, nil)
	}
}

func (s *storage) forgetFailedUpload(ctx context.Context) {
	// The file may still be on its way to the spool.
	if failed := s.failedUpload.Load(); failed != nil && monotonic.Now() > failed.failedAt+timing.Failover && s.spool.Check(ctx, failed.key) != nil {
		s.failedUpload.CompareAndSwap(failed, nil)
	}
}

// runProbes finds out when the archive fails and when it works again, also while nothing is recorded.
func (s *storage) runProbes(ctx context.Context, probeDirectory string) {
	var verifyAt, versioningCheckAt time.Duration
	isProbed, renewAt := false, monotonic.Now()+markerRenewalInterval
	for isRunning := true; isRunning; isRunning = monotonic.Sleep(ctx, timing.Failure) {
		s.retryFailedRead(ctx)
		s.forgetFailedUpload(ctx)
		now, needsProbe := monotonic.Now(), !isProbed || s.failure.Load() != nil
		if !needsProbe && now < verifyAt {
			continue
		}
		err := s.verifyArchive(ctx)
		if verifyAt = now + timing.Session; err == nil && s.bucket != nil {
			if needsProbe { // Wrong credentials show before the first recording.
				err = s.probeBucket(ctx, probeDirectory)
			} else if now >= renewAt && !s.bucket.IsDirectory() {
				err, renewAt = s.putSmallFile(ctx, *s.marker.verifiedKey.Load(), markerContent), now+markerRenewalInterval
			}
		}
		if err != nil {
			s.recordFailure(ctx, err)
			continue
		}
		if isProbed = true; needsProbe && s.failure.Swap(nil) != nil {
			s.logger.Info("requests to the archive succeed again")
		}
		if s.bucket != nil && now >= versioningCheckAt {
			versioningCheckAt = now + timing.Housekeeping
			s.checkVersioning(ctx)
		}
	}
}

func (s *storage) probeBucket(ctx context.Context, directory string) error {
	if err := s.putSmallFile(ctx, directory+"/probe", "probe"); err != nil {
		return err
	}
	deleteCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := s.bucket.DeleteDirectory(deleteCtx, directory); err != nil && ctx.Err() == nil {
		s.logger.Warn("deleting from the archive failed; purging needs the rights to list and delete objects", "error", err)
	}
	return nil
}

func (s *storage) retryFailedRead(ctx context.Context) {
	failed := s.failedRead.Load()
	if failed == nil {
		return
	}
	body, _, err := s.openInBucket(ctx, failed.key, 0)
	if err == nil {
		_ = body.Close() // Its content is of no use.
	}
	if err == nil || errors.Is(err, bucket.ErrNotFound) {
		s.failedRead.CompareAndSwap(failed, nil)
	}
}

func (s *storage) checkVersioning(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if keepsVersions, err := s.bucket.KeepsDeletedFiles(ctx); err == nil {
		s.keepsPurgedFiles.Store(keepsVersions)
	} else {
		s.logger.Debug("reading the bucket's versioning failed", "error", err)
	}
}
