package etcd

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// workload increments a counter by compare-and-swap, reads it back and watches it. It fails the test
// if an acknowledged value is lost, a revision goes backward, or the watch skips or repeats a value.
type workload struct {
	t                     *testing.T
	acknowledged, watched atomic.Int64
	longestStall          atomic.Int64 // Between acknowledgements, since the last call of takeLongestStall.
}

func startWorkload(t *testing.T, store kv.Store, key string) *workload {
	w := &workload{t: t}
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { assert.NoError(t, w.write(t.Context(), store, key)) })
	tasks.Go(func() {
		store.Watch(t.Context(), key, func(change kv.Change) {
			for _, entry := range change.Entries {
				value, previous := parseCount(entry), w.watched.Load()
				assert.True(t, value == previous+1 || (change.IsSnapshot && value >= previous), "watch delivered %d after %d", value, previous)
				w.watched.Store(value)
			}
		})
	})
	w.waitForProgress()
	return w
}

func parseCount(entry kv.Entry) int64 {
	count, _ := strconv.ParseInt(string(entry.Value), 10, 64)
	return count
}

func (w *workload) write(ctx context.Context, store kv.Store, key string) error {
	var (
		current        kv.Entry
		newestRevision int64
	)
	for lastSuccess := time.Now(); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		next := parseCount(current) + 1
		_, commitRevision, err := store.Commit(ctx, kvtest.NewPut(key, current.Revision, strconv.FormatInt(next, 10)))
		var (
			entry        kv.Entry
			readRevision int64
		)
		if err == nil {
			entry, readRevision, err = store.Get(ctx, key)
		}
		switch {
		case errors.Is(err, kv.ErrUnavailable):
			continue
		case err != nil:
			return err
		case parseCount(entry) != next:
			return fmt.Errorf("counter is %d after the commit of %d", parseCount(entry), next)
		case commitRevision < newestRevision || readRevision < commitRevision:
			return fmt.Errorf("revisions %d, %d, %d go backward", newestRevision, commitRevision, readRevision)
		}
		current, newestRevision = entry, readRevision
		w.acknowledged.Store(next)
		w.longestStall.Store(max(w.longestStall.Load(), int64(time.Since(lastSuccess))))
		lastSuccess = time.Now()
	}
	return nil
}

// waitForProgress waits until new writes have been acknowledged and watched.
func (w *workload) waitForProgress() {
	w.t.Helper()
	target := w.acknowledged.Load() + 5
	testenv.WaitUntil(w.t, testTimeout, "the workload progresses", func() bool {
		return w.t.Failed() || (w.acknowledged.Load() >= target && w.watched.Load() >= target)
	})
	require.False(w.t, w.t.Failed())
}

func (w *workload) takeLongestStall() time.Duration {
	return time.Duration(w.longestStall.Swap(0)).Round(time.Millisecond)
}
