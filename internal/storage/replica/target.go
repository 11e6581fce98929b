package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
	"github.com/pocket-arena/sparecast/internal/storage/store"
)

// target is a server that can hold copies: this one or a peer.
type target struct {
	cluster.Server
	replica     *Replica
	client      *peerClient // nil for this server.
	state       *targetState
	location    redundancy.Location
	isInCopyset bool
	// weight is the effective one, so that copies gather on no server more than shards do.
	weight float64
}

// targetState is what this server has learned from its requests to one process.
type targetState struct {
	putHistory
	distance distanceMeter
	space    diskSpace
}

func (t *target) isSuspect() bool { return t.replica.options.Health.IsSuspect(t.ID) }
func (t *target) reportLate()     { t.replica.options.Health.ReportLate(t.ID) }

// startPut calls done exactly once: with nil if the copy is durable, or ErrNotFound if it has expired.
// cancel withdraws a put that still waits in a queue.
func (t *target) startPut(ref object.Ref, content *buffer.Buffer, level priority.Level, class streamClass, done func(error)) (cancel func()) {
	start, transferTime := monotonic.Now(), t.estimateTransferTime(ref.Size)
	complete := func(err error) {
		t.state.recordPut(level, monotonic.Now()-start-transferTime, err)
		done(err)
	}
	if t.client != nil {
		request := frame{kind: kindPut, ref: ref, level: level, payload: content.Retain()}
		return t.client.startCall(class, request, func(_ *buffer.Buffer, err error) { complete(err) })
	}
	return t.replica.store.Put(ref, content, level, func(err error) {
		if errors.Is(err, store.ErrExpired) {
			err = ErrNotFound
		}
		complete(err)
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

func measureSpread(targets ...*target) (spread redundancy.Spread) {
	for _, t := range targets {
		spread = spread.Add(t.location)
	}
	return spread
}

// selectHolders returns the first pair of targets that has the level of them all.
func selectHolders(targets []*target) (holders holderPair) {
	level := measureSpread(targets...).GetLevel()
	for index, first := range targets {
		holders[0] = first.ID
		for _, second := range targets[index+1:] {
			if measureSpread(first, second).GetLevel() == level {
				return holderPair{first.ID, second.ID}
			}
		}
	}
	return holders
}

// targetSet is immutable, except for the comparison of its disks. A target's client lasts as long as the server's process.
type targetSet struct {
	view    *cluster.View
	changed <-chan struct{} // Closed once view is outdated.
	targets map[cluster.ServerID]*target
	ordered []*target // As in view.
	// maxLevel is the highest that copies on the eligible servers can reach.
	maxLevel redundancy.Level
	copyset  []*target
	draining []*target // Without the slow ones.

	nextComparisonAt atomic.Int64 // See compareSpace.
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
	locations, weights := redundancy.Locate(current.view.Servers), current.view.ListEffectiveWeights()
	for index, server := range current.view.Servers {
		t := &target{Server: server, replica: r, state: new(targetState), location: locations[index], weight: cmp.Or(weights[index], server.GetWeight())}
		if old := previous.targets[server.ID]; old != nil && old.StartRevision == server.StartRevision && old.PeerURL == server.PeerURL {
			t.client, t.state = old.client, old.state
		} else if server.ID != current.view.Self {
			t.client = newPeerClient(r, server)
		}
		current.targets[t.ID], current.ordered = t, append(current.ordered, t)
		if server.State == cluster.StateDraining {
			current.draining = append(current.draining, t)
		}
	}
	for _, old := range previous.ordered {
		if t := current.targets[old.ID]; old.client != nil && (t == nil || t.client != old.client) {
			old.client.cancel()
		}
	}
	current.maxLevel = redundancy.MeasureLevel(current.view.Servers, cluster.Server.IsEligible)
	current.copyset = selectCopyset(current.ordered, current.targets[current.view.Self])
	for _, t := range current.copyset {
		t.isInCopyset = true
	}
	r.targets.Store(current)
	return current
}
