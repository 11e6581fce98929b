package archive

import (
	"context"
	"errors"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/archive/transfer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// An upload is hedged after hedgeDelay, plus its size at hedgeRate bytes per second.
const (
	hedgeDelay = timing.Failover
	hedgeRate  = 32 << 20
)

// putFile returns once the bucket or the spool has the file. It does not read data afterward.
func (s *storage) putFile(ctx context.Context, key string, data []byte, mode putMode) error {
	content := transfer.NewMemory(buildFileHeader(key, data), data)
	if !s.isBucketHealthy() {
		return s.putInSpool(ctx, key, content, mode.class)
	}
	isSlow := mode.isLate || s.hedgedWeight.Load() >= transfer.WindowSize
	if isSlow && s.putInSpool(ctx, key, content, mode.class) == nil {
		return nil
	}
	return s.uploadWithHedge(ctx, key, content, mode.class)
}

func (s *storage) putInSpool(ctx context.Context, key string, content *transfer.Memory, class spool.Class) error {
	data := content.Detach()
	err := s.spool.Put(ctx, key, data, class)
	if err == nil {
		s.metrics.spooledBytes.Add(float64(len(data)))
	} else if errors.Is(err, spool.ErrFull) {
		s.spoolRetryAt.Store(new(monotonic.Now() + fullSpoolDelay))
	}
	return err
}

// uploadWithHedge also puts the file in the spool if its upload fails or is slow. A slow upload then
// continues in the background, because a restart would waste what the link has carried.
func (s *storage) uploadWithHedge(ctx context.Context, key string, content *transfer.Memory, class spool.Class) error {
	uploadCtx, cancel := context.WithCancel(s.ctx)
	stopCancellation := context.AfterFunc(ctx, cancel)
	defer stopCancellation()
	reader, result := content.NewReader(), make(chan error, 1)
	endUpload := s.spool.BeginUpload(key)
	go func() {
		err := s.putInBucket(uploadCtx, key, reader)
		endUpload()
		cancel()
		result <- err
	}()
	select {
	case err := <-result:
		if err == nil || ctx.Err() != nil {
			return err
		}
		return s.putInSpool(ctx, key, content, class)
	case <-time.After(hedgeDelay + time.Duration(reader.Size())*time.Second/hedgeRate):
	}
	// The bound on the weights in putFile is one on the memory of the detached copies too.
	weight := max(reader.Size(), transfer.ComputeWeight(reader.Size()))
	s.hedgedWeight.Add(weight)
	waitForUpload := func() error {
		defer s.hedgedWeight.Add(-weight)
		return <-result
	}
	spoolErr := s.putInSpool(ctx, key, content, class)
	if spoolErr == nil {
		go waitForUpload() //nolint:errcheck // After a failure, the holders upload the file.
		return nil
	} else if err := waitForUpload(); err != nil {
		return errors.Join(spoolErr, err)
	}
	return nil
}
