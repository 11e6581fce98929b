package kvtest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

// CallTimeout is how long a call waits for a stalled or partitioned store.
const CallTimeout = 3 * time.Second

var errInjected = errors.New("injected fault")

// Method identifies a method of kv.Store.
type Method string

// The methods that a fault hook observes.
const (
	MethodGet    Method = "Get"
	MethodList   Method = "List"
	MethodCommit Method = "Commit"
)

// Call describes one call to a fault hook.
type Call struct {
	Method       Method
	Key          string           // The key of Get or the prefix of List.
	Transactions []kv.Transaction // The arguments of Commit.
}

// Fault describes what happens to one call. The zero value is a normal call; fields combine.
type Fault struct {
	RequestDelay  time.Duration // Latency before the call is applied.
	ResponseDelay time.Duration // Latency after the call is applied.
	DropRequest   bool          // The call is not applied and fails with kv.ErrUnavailable.
	DropResponse  bool          // The call is applied and fails with kv.ErrUnavailable.
	Refusal       error         // The call is not applied and fails with this error, as an invalid request does.
	ApplyTwice    bool          // A commit is applied twice; the caller gets the second result.
	// ApplyAfter, if positive, applies a copy of a commit this much later, even if the client is
	// partitioned by then. With DropRequest it models a request that outlives its timeout.
	ApplyAfter time.Duration
}

// Client is one process's connection to a Store.
type Client struct {
	store *Store

	// Guarded by store.mutex.
	faultHook     func(Call) Fault
	isPartitioned bool
	isWatchPaused bool
}

var _ kv.Store = (*Client)(nil)

// NewClient returns a connection without faults.
func (s *Store) NewClient() *Client { return &Client{store: s} }

// SetFaultHook registers the function that decides the fault of every call, or removes it if hook
// is nil. The hook runs concurrently on the callers' goroutines, and may block or call the store.
func (c *Client) SetFaultHook(hook func(Call) Fault) {
	c.store.update(func() { c.faultHook = hook })
}

// SetPartitioned blocks or unblocks the calls and watches of this client.
func (c *Client) SetPartitioned(isPartitioned bool) {
	c.store.update(func() { c.isPartitioned = isPartitioned })
}

// SetWatchPaused makes this client's watches lag while its calls succeed.
func (c *Client) SetWatchPaused(isPaused bool) {
	c.store.update(func() { c.isWatchPaused = isPaused })
}

// Get implements kv.Store.
func (c *Client) Get(ctx context.Context, key string) (kv.Entry, int64, error) {
	return invoke(ctx, c, Call{Method: MethodGet, Key: key}, func() kv.Entry { return c.store.getLocked(key) })
}

// List implements kv.Store.
func (c *Client) List(ctx context.Context, prefix string) ([]kv.Entry, int64, error) {
	return invoke(ctx, c, Call{Method: MethodList, Key: prefix}, func() []kv.Entry { return c.store.listLocked(matchPrefix(prefix)) })
}

// Commit implements kv.Store.
func (c *Client) Commit(ctx context.Context, transactions ...kv.Transaction) ([]kv.Result, int64, error) {
	transactions, err := copyTransactions(transactions)
	if err != nil {
		return nil, 0, err
	}
	call := Call{Method: MethodCommit, Transactions: transactions}
	return invoke(ctx, c, call, func() []kv.Result { return c.store.commitLocked(transactions) })
}

// Watch implements kv.Store.
func (c *Client) Watch(ctx context.Context, prefix string, apply func(kv.Change)) {
	store, w := c.store, &watcher{prefix: prefix}
	if c.runWhen(ctx, c.isConnectedLocked, func() {
		w.pending = []kv.Change{{Revision: store.revision, IsSnapshot: true, Entries: store.listLocked(matchPrefix(prefix))}}
		store.watchers[w] = struct{}{}
	}) != nil {
		return
	}
	defer store.update(func() { delete(store.watchers, w) })
	isDeliverable := func() bool { return len(w.pending) > 0 && !c.isPartitioned && !c.isWatchPaused }
	var change kv.Change
	for c.runWhen(ctx, isDeliverable, func() { change, w.pending = w.pending[0], w.pending[1:] }) == nil {
		apply(change)
	}
}

func (c *Client) isConnectedLocked() bool { return !c.isPartitioned && !c.store.isStalled }

// runWhen calls run once isReady holds. Both run with the store locked.
func (c *Client) runWhen(ctx context.Context, isReady func() bool, run func()) error {
	for ctx.Err() == nil {
		c.store.mutex.Lock()
		if isReady() {
			run()
			c.store.mutex.Unlock()
			return nil
		}
		changed := c.store.changed
		c.store.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func invoke[T any](ctx context.Context, c *Client, call Call, applyLocked func() T) (result T, revision int64, err error) {
	c.store.mutex.Lock()
	hook := c.faultHook
	c.store.mutex.Unlock()
	var fault Fault
	if hook != nil {
		fault = hook(call)
	}
	if fault.Refusal != nil {
		return result, 0, fault.Refusal
	}
	if fault.ApplyAfter > 0 {
		time.AfterFunc(fault.ApplyAfter, func() { c.store.update(func() { applyLocked() }) })
	}
	if err = transmit(ctx, fault.RequestDelay, fault.DropRequest); err == nil {
		timeoutContext, cancel := context.WithTimeout(ctx, CallTimeout)
		defer cancel()
		err = c.runWhen(timeoutContext, c.isConnectedLocked, func() {
			if fault.ApplyTwice {
				applyLocked()
			}
			result = applyLocked()
			revision = c.store.revision
		})
	}
	if err == nil {
		err = transmit(ctx, fault.ResponseDelay, fault.DropResponse)
	}
	if err != nil {
		var zero T
		return zero, 0, fmt.Errorf("%w: %s: %w", kv.ErrUnavailable, call.Method, err)
	}
	return result, revision, nil
}

func transmit(ctx context.Context, delay time.Duration, isDropped bool) error {
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if isDropped {
		return errInjected
	}
	return nil
}
