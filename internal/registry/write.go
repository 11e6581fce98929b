package registry

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/kv"
)

const (
	writeTimeout        = 10 * time.Second
	maxQueuedWriteCount = 10_000
	// maxBatchKeyCount keeps a transaction short enough not to delay the shards' commits.
	maxBatchKeyCount = 500
	// headHistoryLength is the number of commit IDs in the head's value, newest first.
	headHistoryLength = 32
)

// draft is the mirror at one revision plus the writes of one batch.
type draft struct {
	*mirror
	records   map[string]any    // By metadata key; nil deletes the key.
	keyOwners map[string]string // Channel name by stream key hash; "" if released.
}

func newDraft(m *mirror) *draft {
	return &draft{mirror: m, records: map[string]any{}, keyOwners: map[string]string{}}
}

func (t *table[Record]) getDrafted(d *draft, name string) *Record {
	value, found := d.records[t.prefix+name]
	if !found {
		return t.get(name)
	}
	record, _ := value.(*Record)
	return record
}

func (t *table[Record]) putDrafted(d *draft, name string, record Record) {
	d.records[t.prefix+name] = &record
}

type writeRequest struct {
	ctx      context.Context
	keyCount int
	mutate   func(*draft)
	done     chan error
}

// write commits the effect of mutate, which writes at most keyCount keys. mutate runs again after
// each conflict, and what it drafts is committed even if it returns an error. After an error that
// wraps kv.ErrUnavailable, the write may or may not take effect.
func write[T any](ctx context.Context, r *Registry, keyCount int, mutate func(*draft) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	var result, zero T
	var mutateErr error
	request := &writeRequest{ctx, keyCount, func(d *draft) { result, mutateErr = mutate(d) }, make(chan error, 1)}
	select {
	case r.writes <- request:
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
				request.done <- err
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
func (r *Registry) commitBatch(ctx context.Context, batch []*writeRequest) (isCommitted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	if err := r.mirror.waitForHead(ctx, 0); err != nil {
		return false, err
	}
	d := newDraft(r.mirror)
	r.mirror.mutex.RLock()
	base := r.mirror.head
	for _, request := range batch {
		request.mutate(d)
	}
	r.mirror.mutex.RUnlock()

	commitID := rand.Text()[:12]
	transaction, err := d.buildTransaction(base, commitID)
	if err != nil {
		return false, err
	}
	results, revision, err := r.options.Store.Commit(ctx, transaction)
	if err != nil || (results[0].Succeeded && len(d.records) == 0) {
		return err == nil, err
	}
	if !results[0].Succeeded {
		// The store may have submitted the transaction twice. The history tells if it took effect.
		head := results[0].Actual[0]
		revision = head.Revision
		if history := parseHistory(head); !slices.Contains(history, commitID) {
			if len(d.records) > 0 && !coversCommitsSince(history, base) {
				return false, fmt.Errorf("%w: the mirror was over %d writes behind", kv.ErrUnavailable, headHistoryLength)
			}
			return false, r.mirror.waitForHead(ctx, revision)
		}
	}
	// The write is durable even if the mirror lags; the wait only lets this server's lookups see it.
	ctx, cancel = context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = r.mirror.waitForHead(ctx, revision)
	return true, nil
}

// buildTransaction only checks the head if nothing is written, which makes refusals linearizable too.
func (d *draft) buildTransaction(base kv.Entry, commitID string) (kv.Transaction, error) {
	transaction := kv.Transaction{Conditions: []kv.Condition{{Key: headKey, Revision: base.Revision}}}
	for key, record := range d.records {
		if record == nil {
			transaction.Deletes = append(transaction.Deletes, kv.Range{Start: key})
			continue
		}
		value, err := json.Marshal(record)
		if err != nil {
			return transaction, fmt.Errorf("encode registry record: %w", err)
		}
		transaction.Puts = append(transaction.Puts, kv.Entry{Key: key, Value: value})
	}
	if len(d.records) > 0 {
		history := append([]string{commitID}, parseHistory(base)...)
		value := strings.Join(history[:min(len(history), headHistoryLength)], " ")
		transaction.Puts = append(transaction.Puts, kv.Entry{Key: headKey, Value: []byte(value)})
	}
	return transaction, nil
}

func parseHistory(head kv.Entry) []string { return strings.Fields(string(head.Value)) }

func coversCommitsSince(history []string, base kv.Entry) bool {
	baseHistory := parseHistory(base)
	return len(history) < headHistoryLength || (len(baseHistory) > 0 && slices.Contains(history, baseHistory[0]))
}
