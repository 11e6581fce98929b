package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	// readTimeout is how long a fetch may go without progress.
	readTimeout = timing.Failover
	// maxHedgeSilence is the longest silence before a fetch asks another server.
	maxHedgeSilence = readTimeout / 3
	// maxSearches bounds the reads that ask servers other than the holders, as invented refs do.
	maxSearches = 64
)

// fetchKey keeps the input of a job from waiting for a fetch in another stream.
type fetchKey struct {
	ref   object.Ref
	class streamClass
}

// newFetchKey omits the holders of an input, because its put may name others. A viewer can invent them.
func newFetchKey(ref object.Ref, class streamClass) fetchKey {
	if class == classInput {
		clear(ref.Holders[:])
	}
	return fetchKey{ref, class}
}

// sharedFetch is one fetch and the reads that wait for it. Replica.fetchesMutex guards waiterCount
// and the closing of done.
type sharedFetch struct {
	done        chan struct{}
	arrived     chan struct{} // Signalled when a put has brought the object into the cache.
	waiterCount int
	content     *buffer.Buffer // Has one reference for each waiter.
	err         error
}

// Read returns the verified content of an object. The caller must not modify it, and releases it
// exactly once. Errors wrap ErrNotFound or ErrUnavailable.
func (r *Replica) Read(ctx context.Context, ref object.Ref) (*buffer.Buffer, error) {
	return r.readObject(ctx, ref, classRead)
}

// ReadInput is Read for the input of a job. It does not queue behind calls of Read.
func (r *Replica) ReadInput(ctx context.Context, ref object.Ref) (*buffer.Buffer, error) {
	return r.readObject(ctx, ref, classInput)
}

func (r *Replica) readObject(ctx context.Context, ref object.Ref, class streamClass) (*buffer.Buffer, error) {
	if ref.Size <= 0 || ref.Size > media.MaxSegmentSize || r.store.IsExpired(ref.Key) {
		return nil, ErrNotFound
	}
	if content := r.pool.FindCached(ref); content != nil {
		return content, nil
	}
	key := newFetchKey(ref, class)
	r.fetchesMutex.Lock()
	shared := r.fetches[key]
	if shared == nil {
		shared = &sharedFetch{done: make(chan struct{}), arrived: make(chan struct{}, 1)}
		r.fetches[key] = shared
		go r.runSharedFetch(ref, key, shared)
	}
	shared.waiterCount++
	r.fetchesMutex.Unlock()

	select {
	case <-shared.done:
		return shared.content, shared.err
	case <-ctx.Done():
	}
	r.fetchesMutex.Lock()
	defer r.fetchesMutex.Unlock()
	if r.fetches[key] != shared {
		return shared.content, shared.err
	}
	shared.waiterCount--
	return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
}

// IsStored reports whether the first of ref's holders confirms it, with its size. It transfers no content,
// and after false the object may still exist.
func (r *Replica) IsStored(ctx context.Context, ref object.Ref) bool {
	if r.store.IsExpired(ref.Key) {
		return false
	}
	if content := r.pool.FindCached(ref); content != nil {
		content.Release()
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout/3)
	defer cancel()
	holders := r.listHolders(r.getTargets(), ref)
	return len(holders) > 0 && slices.Equal(holders[0].queryObjects(ctx, classRead, refList{ref}), []byte{1})
}

// reportArrival ends the fetch of an input whose put was still in transit.
func (r *Replica) reportArrival(ref object.Ref) {
	r.fetchesMutex.Lock()
	defer r.fetchesMutex.Unlock()
	if shared := r.fetches[newFetchKey(ref, classInput)]; shared != nil {
		notify.Send(shared.arrived)
	}
}

func (r *Replica) runSharedFetch(ref object.Ref, key fetchKey, shared *sharedFetch) {
	content, err := r.fetchObject(ref, key.class, shared)
	if err == nil {
		defer content.Release()
		r.pool.AddToCache(key.ref, content)
	}
	r.fetchesMutex.Lock()
	defer r.fetchesMutex.Unlock()
	for index := 0; err == nil && index < shared.waiterCount; index++ {
		content.Retain()
	}
	shared.content, shared.err = content, err
	delete(r.fetches, key)
	close(shared.done)
}

// listHolders returns this server if it has a copy, and then the holders. Unresponsive ones and a failing disk come last.
func (r *Replica) listHolders(set *targetSet, ref object.Ref) (holders []*target) {
	var unresponsive []*target
	if r.store.HasObject(ref) {
		holders = append(holders, &target{Server: cluster.Server{ID: set.view.Self, Name: set.view.GetSelf().Name}, replica: r})
		if r.store.GetStatus().Failing {
			holders, unresponsive = nil, holders
		}
	}
	first, second := set.targets[ref.Holders[0]], set.targets[ref.Holders[1]]
	if first != nil && second != nil && second.computeReadScore(ref) < first.computeReadScore(ref) {
		first, second = second, first
	}
	for _, t := range []*target{first, second} {
		switch {
		case t == nil || t.client == nil:
		case t.IsLive() && !t.IsSlow() && !t.isSuspect():
			holders = append(holders, t)
		default:
			unresponsive = append(unresponsive, t)
		}
	}
	return append(holders, unresponsive...)
}

// listOthers returns the remaining live servers, in the order in which repair would choose them.
func (s *targetSet) listOthers(ref object.Ref) []*target {
	others := slices.DeleteFunc(slices.Clone(s.ordered), func(t *target) bool {
		return t.client == nil || !t.IsLive() || slices.Contains(ref.Holders[:], t.ID)
	})
	slices.SortFunc(others, func(a, b *target) int { return cmp.Compare(a.computeScore(ref), b.computeScore(ref)) })
	return others
}
