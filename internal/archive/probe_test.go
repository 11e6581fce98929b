package archive

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/bucket"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// smallBucket refuses the uploads above maxSize.
type smallBucket struct {
	bucket.Bucket
	maxSize atomic.Int64
}

func (b *smallBucket) Upload(ctx context.Context, key string, content *io.SectionReader) error {
	if content.Size() > b.maxSize.Load() {
		return syscall.ENOSPC
	}
	return b.Bucket.Upload(ctx, key, content)
}

func TestArchiveWithRoomOnlyForSmallFilesStaysInTheStatus(t *testing.T) {
	f := newFixture(t)
	f.quota.Bytes = 1 << 20
	s, nearlyFull, segment := f.storage, &smallBucket{Bucket: f.options.Bucket}, make([]byte, 10_000)
	s.bucket = nearlyFull
	nearlyFull.maxSize.Store(100)
	upload := func(key string, content []byte) error {
		return s.putInBucket(t.Context(), key, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
	}
	require.Error(t, f.options.Spool.Put(t.Context(), testKey, segment, spool.ClassMedia), "only this server has a spool")
	require.ErrorIs(t, upload(testKey, segment), syscall.ENOSPC)

	ctx, cancel := context.WithCancel(t.Context())
	var probes sync.WaitGroup
	defer probes.Wait()
	defer cancel()
	probes.Go(func() { s.runProbes(ctx, "probes") })
	testenv.WaitUntil(t, time.Minute, "a probe has succeeded", s.isBucketHealthy)
	require.NoError(t, upload("news/1/page", segment[:100]))
	require.Contains(t, s.getFailure(), syscall.ENOSPC.Error())

	nearlyFull.maxSize.Store(1 << 20)
	require.NoError(t, upload("news/1/1-source.ts", segment))
	require.Empty(t, s.getFailure())

	nearlyFull.maxSize.Store(100)
	require.Error(t, upload(testKey, segment))
	require.NoError(t, f.options.Spool.RemoveLocal(testKey))
	testenv.WaitUntil(t, time.Minute, "the status has no failure for a file that has left the spool", func() bool { return s.getFailure() == "" })
}
