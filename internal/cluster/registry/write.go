package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	writeTimeout        = timing.Session
	maxQueuedWriteCount = 10_000
	// maxBatchKeyCount keeps a transaction short enough not to delay the shards' commits.
	maxBatchKeyCount = 500
)

type writeRequest struct {
	ctx      context.Context
	keyCount int
	mutate   func(*draft)
	refusal  error // The result of draftRequest for the latest draft.
	done     chan error
}

// commitWrite commits the effect of mutate, which writes at most keyCount keys. mutate runs again after
// each conflict, and what it drafts is committed even if it returns an error. After an error that
// wraps kv.ErrUnavailable, the write may or may not take effect.
func commitWrite[T any](ctx context.Context, r *Registry, keyCount int, mutate func(*draft) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	var result, zero T
	var mutateErr error
	request := writeRequest{ctx: ctx, keyCount: keyCount, done: make(chan error, 1)}
	request.mutate = func(d *draft) { result, mutateErr = mutate(d) }
	select {
	case r.writes <- &request:
	default:
		return zero, fmt.Errorf("%w: %d registry writes are queued", kv.ErrUnavailable, maxQueuedWriteCount)
	}
	select {
	case err := <-request.done:
		if err != nil {
			return zero, err
		}
		return result, mutateErr
	case <-ctx.Done():
		return zero, newUnavailableError(ctx)
	}
}

// runWrites commits the queued requests in batches. A batch that lost a conflict grows before its retry.
func (r *Registry) runWrites(ctx context.Context) {
	var batch []*writeRequest
	for {
		if len(batch) == 0 {
			select {
			case request := <-r.writes:
				batch = append(batch, request)
			case <-ctx.Done():
				return
			}
		}
		for len(r.writes) > 0 && countKeys(batch) < maxBatchKeyCount {
			batch = append(batch, <-r.writes)
		}
		batch = slices.DeleteFunc(batch, func(request *writeRequest) bool { return request.ctx.Err() != nil })
		if len(batch) == 0 {
			continue
		}
		if isCommitted, err := r.commitBatch(ctx, batch); isCommitted || err != nil {
			for _, request := range batch {
				request.done <- cmp.Or(err, request.refusal)
			}
			batch = nil
		}
	}
}

func countKeys(batch []*writeRequest) (keyCount int) {
	for _, request := range batch {
		keyCount += request.keyCount
	}
	return keyCount
}

// commitBatch returns false and no error after a conflict, once the mirror includes the other write.
// A batch that writes nothing still has its conditions checked, which makes refusals linearizable.
func (r *Registry) commitBatch(ctx context.Context, batch []*writeRequest) (isCommitted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	if err := r.mirror.waitForHead(ctx, 0); err != nil {
		return false, err
	}
	commitID := rand.Text()
	d := r.draftBatch(batch, commitID)
	transaction, err := d.buildTransaction()
	if err != nil {
		return false, err
	}
	results, revision, err := r.options.Store.Commit(ctx, transaction)
	if err != nil || (results[0].Succeeded && len(d.records) == 0) {
		return err == nil, err
	}
	if !results[0].Succeeded {
		receiptIndex := slices.IndexFunc(results[0].Actual, func(entry kv.Entry) bool { return string(entry.Value) == strconv.Quote(commitID) })
		if receiptIndex < 0 {
			head, _, err := r.options.Store.Get(ctx, headKey)
			if err != nil {
				return false, err
			}
			return false, r.mirror.waitForHead(ctx, head.Revision)
		}
		revision = results[0].Actual[receiptIndex].Revision
	}
	// The write is durable even if the mirror lags; the wait only lets this server's lookups see it.
	ctx, cancel = context.WithTimeout(ctx, timing.Failure)
	defer cancel()
	_ = r.mirror.waitForHead(ctx, revision)
	return true, nil
}

// draftBatch makes a batch that writes also read and replace this server's receipt. The store may
// submit a transaction twice: the duplicate then fails, and the receipt shows that the first took effect.
func (r *Registry) draftBatch(batch []*writeRequest, commitID string) *draft {
	r.mirror.mutex.RLock()
	defer r.mirror.mutex.RUnlock()
	d := newDraft(r.mirror)
	for _, request := range batch {
		request.refusal = d.draftRequest(request)
	}
	if len(d.records) > 0 {
		d.receipts.getDrafted(d, r.options.ServerName)
		d.receipts.putDrafted(d, r.options.ServerName, commitID)
		d.records[headKey] = r.options.ServerName
	}
	return d
}
