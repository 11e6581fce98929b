package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/store"
)

// probeInterval is the least time between two probes of a suspect server.
const probeInterval = 250 * time.Millisecond

// health remembers whether a server has been slow or failing. A server stays suspect until it
// completes a put in time, and is avoided meanwhile, so only the first few writes wait for it.
type health struct {
	mutex        sync.Mutex
	suspect      bool
	suspectedAt  time.Duration
	succeededAt  time.Duration
	probedAt     time.Duration
	putsInFlight int
}

func (h *health) markSuspect() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.suspect {
		h.suspect, h.suspectedAt = true, monotonic.Now()
	}
}

func (h *health) getState() (suspect bool, succeededAt time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.suspect, h.succeededAt
}

// claimProbe reports whether the caller should send an additional copy to test the server.
func (h *health) claimProbe() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.suspect || h.putsInFlight > 0 || monotonic.Now() < h.probedAt+probeInterval {
		return false
	}
	h.probedAt = monotonic.Now()
	return true
}

func (h *health) beginPut() (start time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.putsInFlight++
	return monotonic.Now()
}

func (h *health) endPut(start, hedgeDelay time.Duration, err error) {
	if err != nil && !errors.Is(err, ErrNotFound) {
		h.markSuspect()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.putsInFlight--; err == nil {
		h.succeededAt = monotonic.Now()
		h.suspect = h.suspect && (start < h.suspectedAt || h.succeededAt > start+hedgeDelay)
	}
}

// target is a server that can hold copies: this one or a peer.
type target struct {
	cluster.Server
	*health
	replica *Replica
	client  *peerClient // nil for this server.
}

// startPut calls done exactly once: with nil if the copy is durable, or ErrNotFound if it has expired.
func (t *target) startPut(ref object.Ref, content *buffer.Buffer, done func(error)) {
	start := t.beginPut()
	finish := func(err error) {
		if errors.Is(err, store.ErrExpired) {
			err = ErrNotFound
		}
		t.endPut(start, t.replica.hedging.getDelay(ref.Size), err)
		if err == nil {
			t.replica.hedging.observePut(ref.Size, monotonic.Now()-start)
		}
		done(err)
	}
	if t.client == nil {
		t.replica.store.Put(ref, content, finish)
		return
	}
	t.client.startCall(frame{kind: kindPut, ref: ref, payload: content.Retain()}, func(_ *buffer.Buffer, err error) { finish(err) })
}

func (t *target) startGet(ref object.Ref, done responseHandler) {
	if t.client == nil {
		t.replica.getLocally(ref, done)
		return
	}
	t.client.startCall(frame{kind: kindGet, ref: ref}, done)
}

// describeError hides err's identity: one server's ErrNotFound says nothing about the cluster.
func (t *target) describeError(err error) error {
	return fmt.Errorf("server %s: %s", t.Name, err.Error())
}

// targetSet is immutable. A target's health and client last as long as the server's process.
type targetSet struct {
	view    *cluster.View
	targets []*target
}

func (s *targetSet) findTarget(id cluster.ServerID) *target {
	if index := slices.IndexFunc(s.targets, func(t *target) bool { return t.ID == id }); index >= 0 {
		return s.targets[index]
	}
	return nil
}

// getTargets returns the targets of the current view.
func (r *Replica) getTargets() *targetSet {
	if view, _ := r.options.Membership.GetView(); r.targets.Load().view == view {
		return r.targets.Load()
	}
	r.targetsMutex.Lock()
	defer r.targetsMutex.Unlock()
	view, _ := r.options.Membership.GetView()
	previous, current := r.targets.Load(), &targetSet{view: view}
	for _, server := range view.Servers {
		t := &target{Server: server, health: &health{}, replica: r}
		if old := previous.findTarget(server.ID); old != nil && old.StartRevision == server.StartRevision && old.PeerURL == server.PeerURL {
			t.health, t.client = old.health, old.client
		} else if server.ID != view.Self {
			t.client = &peerClient{replica: r, url: server.PeerURL + streamPath + server.ID.String()}
			t.client.ctx, t.client.cancel = context.WithCancel(r.ctx)
		}
		current.targets = append(current.targets, t)
	}
	for _, old := range previous.targets {
		if t := current.findTarget(old.ID); old.client != nil && (t == nil || t.client != old.client) {
			old.client.cancel()
		}
	}
	r.targets.Store(current)
	return current
}

// selectTarget returns the best eligible server for another copy of ref, or nil. Servers in excluded
// are not considered, and holders have or are expected to get a copy. In order of importance, the
// best server is not suspect, is in another zone, is this one, and is the preferred one. Ties are
// broken by rendezvous hashing, which spreads the load and makes concurrent repairs agree.
func (s *targetSet) selectTarget(ref object.Ref, preferred cluster.ServerID, excluded, holders []*target) (best *target, suspect bool) {
	var bestRank [4]uint64
	for _, t := range s.targets {
		if !t.IsEligible() || slices.ContainsFunc(excluded, func(other *target) bool { return other.ID == t.ID }) {
			continue
		}
		rank := [4]uint64{3: rand.NewPCG(ref.Nonce, uint64(t.ID)).Uint64()}
		if isSuspect, succeededAt := t.getState(); isSuspect { // A slow server is better than a silent one.
			rank[0] = 1 + uint64(max(0, monotonic.Now()-succeededAt)/time.Second)
		}
		if t.Zone != "" && slices.ContainsFunc(holders, func(holder *target) bool { return holder.Zone == t.Zone }) {
			rank[1] = 1
		}
		if t.client != nil && t.ID == preferred {
			rank[2] = 1
		} else if t.client != nil {
			rank[2] = 2
		}
		if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank = t, rank
		}
	}
	return best, bestRank[0] != 0
}

// selectDrainingTarget returns a live server that drains and is not in excluded, or nil. It is the last
// resort of a write: of three servers, one failure during a drain would otherwise leave only one.
func (s *targetSet) selectDrainingTarget(excluded []*target) (selected *target, suspect bool) {
	for _, t := range s.targets {
		if t.Live && t.Draining && !slices.Contains(excluded, t) {
			suspect, _ = t.getState()
			return t, suspect
		}
	}
	return nil, false
}
