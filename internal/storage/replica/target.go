package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/store"
)

// target is a server that can hold copies: this one or a peer.
type target struct {
	cluster.Server
	replica *Replica
	client  *peerClient  // nil for this server.
	isFull  *atomic.Bool // By the outcome of the latest write to it.
}

func (t *target) isSuspect() bool { return t.replica.options.Health.IsSuspect(t.ID) }
func (t *target) reportLate()     { t.replica.options.Health.ReportLate(t.ID) }

func (t *target) sharesZone(holders []*target) bool {
	return t.Zone != "" && slices.ContainsFunc(holders, func(holder *target) bool { return holder.Zone == t.Zone })
}

// getWeight ranks the servers for one object. This is rendezvous hashing, so all servers agree.
func (t *target) getWeight(ref object.Ref) uint64 {
	return rand.NewPCG(ref.Nonce, uint64(t.ID)).Uint64()
}

// startPut calls done exactly once: with nil if the copy is durable, or ErrNotFound if it has expired.
// cancel withdraws a put that still waits in a queue.
func (t *target) startPut(ref object.Ref, content *buffer.Buffer, level priority.Level, class streamClass, done func(error)) (cancel func()) {
	if t.client != nil {
		request := frame{kind: kindPut, ref: ref, level: level, payload: content.Retain()}
		return t.client.startCall(class, request, func(_ *buffer.Buffer, err error) { done(err) })
	}
	return t.replica.store.Put(ref, content, level, func(err error) {
		if errors.Is(err, store.ErrExpired) {
			err = ErrNotFound
		}
		done(err)
	})
}

func (t *target) startGet(ref object.Ref, class streamClass, done responseHandler) (cancel func()) {
	if t.client == nil {
		t.replica.getLocally(ref, done)
		return func() {}
	}
	request := frame{kind: kindGet, ref: ref}
	if class != classInput {
		request.level = priority.Lowest
	}
	return t.client.startCall(class, request, done)
}

// describeError hides err's identity: one server's ErrNotFound says nothing about the cluster.
func (t *target) describeError(err error) error {
	return fmt.Errorf("server %s: %s", t.Name, err.Error())
}

func containsServer(targets []*target, id cluster.ServerID) bool {
	return slices.ContainsFunc(targets, func(t *target) bool { return t.ID == id })
}

// targetSet is immutable. A target's client lasts as long as the server's process.
type targetSet struct {
	view    *cluster.View
	changed <-chan struct{} // Closed once view is outdated.
	targets map[cluster.ServerID]*target
	ordered []*target // As in view.
}

// getTargets returns the targets of the current view.
func (r *Replica) getTargets() *targetSet {
	if view, _ := r.options.Membership.GetView(); r.targets.Load().view == view {
		return r.targets.Load()
	}
	r.targetsMutex.Lock()
	defer r.targetsMutex.Unlock()
	previous, current := r.targets.Load(), &targetSet{targets: map[cluster.ServerID]*target{}}
	current.view, current.changed = r.options.Membership.GetView()
	for _, server := range current.view.Servers {
		t := &target{Server: server, replica: r, isFull: new(atomic.Bool)}
		if old := previous.targets[server.ID]; old != nil && old.StartRevision == server.StartRevision && old.PeerURL == server.PeerURL {
			t.client, t.isFull = old.client, old.isFull
		} else if server.ID != current.view.Self {
			t.client = newPeerClient(r, server)
		}
		current.targets[t.ID], current.ordered = t, append(current.ordered, t)
	}
	for _, old := range previous.ordered {
		if t := current.targets[old.ID]; old.client != nil && (t == nil || t.client != old.client) {
			old.client.cancel()
		}
	}
	r.targets.Store(current)
	return current
}

// selectTarget returns the best eligible server for another copy of ref, or nil. Servers in excluded
// are not considered, and holders have or are expected to get a copy. In order of importance, the
// best server is not suspect, is in another zone, is this one, is the preferred one, and has the lowest weight.
func (s *targetSet) selectTarget(ref object.Ref, preferred cluster.ServerID, excluded, holders []*target) (best *target) {
	var bestRank [4]uint64
	for _, t := range s.ordered {
		if !t.IsEligible() || containsServer(excluded, t.ID) {
			continue
		}
		rank := [4]uint64{3: t.getWeight(ref)}
		if t.sharesZone(holders) {
			rank[1] = 1
		}
		if t.client != nil && t.ID == preferred {
			rank[2] = 1
		} else if t.client != nil {
			rank[2] = 2
		}
		if best != nil && slices.Compare(rank[:], bestRank[:]) > 0 {
			continue // This spares most servers the lookup of their health.
		}
		if t.isSuspect() {
			rank[0] = 1
		}
		if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank = t, rank
		}
	}
	return best
}

// selectDrainingTarget returns a live server that drains and is not in excluded, or nil. It is the last
// resort of a write: of three servers, one failure during a drain would otherwise leave only one.
// A slow server comes last.
func (s *targetSet) selectDrainingTarget(excluded []*target) (best *target) {
	for _, t := range s.ordered {
		if t.Live && t.Draining && !containsServer(excluded, t.ID) && (best == nil || best.Slow) {
			best = t
		}
	}
	return best
}
