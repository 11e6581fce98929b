// Package membership tracks which servers are live, through heartbeats in the metadata store.
//
// Silence is measured in the store's own progress, never by a timer: a server is silent once another
// server has committed a second's worth of heartbeats after its last one. An election, a pause of
// the observer or a lagging watch therefore never makes a peer appear silent, and all servers
// that have watched a server's last two heartbeats derive the same view from the same revision.
package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/health"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// Errors of RemoveServer.
var (
	ErrUnknownServer = errors.New("server is not registered")
	ErrServerLive    = errors.New("server is live")
)

// Options configures a Tracker.
type Options struct {
	Store                          kv.Store
	Name, Zone, PeerURL, PublicURL string
	BootID                         uint64 // See cluster.Server.
	// History is how far back the revision clock reaches. It must cover the retention. Default: 10 minutes.
	History time.Duration
	Format  *wire.Format // Of the records that this server writes.
	Logger  *slog.Logger
}

// Tracker registers this server, provides the view of all servers, and is the revision clock.
type Tracker struct {
	clock
	store  kv.Store
	logger *slog.Logger
	key    string
	format *wire.Format
	wake   chan struct{} // Requests a write ahead of the next heartbeat.

	mutex     sync.Mutex
	self      record            // What the next heartbeat writes.
	records   map[string]record // As seen by the watch.
	horizon   int64             // Maximum over all records seen.
	hasQuorum bool
	health    health.Report
	accusedAt map[cluster.ServerID]time.Time // When each server last had enough accusers.
	view      *cluster.View
	replaced  chan struct{}

	// failureRevisions holds the last heartbeat before each server's latest silence or crash from which it has returned.
	failureRevisions map[cluster.ServerID]int64

	confirmedAt time.Time // No later than the last heartbeat's commit.
}

var _ cluster.Membership = (*Tracker)(nil)

// New returns a tracker with an empty view. It does not use the store before Run.
func New(options Options) (*Tracker, error) {
	if options.Store == nil || options.Name == "" || options.History < 0 {
		return nil, fmt.Errorf("membership requires a Store, a Name (%q) and a non-negative History (%v)", options.Name, options.History)
	}
	server := cluster.Server{Name: options.Name, Zone: options.Zone, PeerURL: options.PeerURL, PublicURL: options.PublicURL, BootID: options.BootID}
	return &Tracker{
		clock:     clock{history: cmp.Or(options.History, 10*timing.Housekeeping)},
		store:     options.Store,
		logger:    cmp.Or(options.Logger, slog.Default()),
		key:       formatKey(options.Name),
		format:    options.Format,
		wake:      make(chan struct{}, 1),
		self:      record{server: server, processID: rand.Uint64()},
		records:   map[string]record{},
		accusedAt: map[cluster.ServerID]time.Time{},
		view:      &cluster.View{Self: cluster.ComputeServerID(options.Name)},
		replaced:  make(chan struct{}),

		failureRevisions: map[cluster.ServerID]int64{},
	}, nil
}

// Run registers the server and maintains the view until ctx ends, and then returns nil. It outlasts
// any failure of the store, and returns an error only if another process holds the server's ID.
func (t *Tracker) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var watch sync.WaitGroup
	defer watch.Wait()
	defer cancel()
	watch.Go(func() { t.store.Watch(ctx, keyPrefix, t.applyChange) })
	return t.sendHeartbeats(ctx)
}

// GetView implements cluster.Membership.
func (t *Tracker) GetView() (*cluster.View, <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.view, t.replaced
}

// WaitUntilRegistered returns once the view has a quorum and includes this process.
func (t *Tracker) WaitUntilRegistered(ctx context.Context) error {
	return t.waitForRecord(ctx, func(record) bool { return t.hasQuorumLocked() })
}

// SetDraining announces at once whether this server is handing over its work.
func (t *Tracker) SetDraining(isDraining bool) {
	t.announce(func() { t.self.isDraining = isDraining })
}

// Leave announces that this process is no longer live, and waits until its own view agrees.
// Run must still be running.
func (t *Tracker) Leave(ctx context.Context) error {
	t.announce(func() { t.self.hasLeft = true })
	return t.waitForRecord(ctx, func(stored record) bool { return !t.isLiveLocked(stored) })
}

// RemoveServer forgets a server that is not live, and waits until the view agrees.
// If that server runs again, it registers as a new one.
func (t *Tracker) RemoveServer(ctx context.Context, name string) error {
	key := formatKey(name)
	t.mutex.Lock()
	stored, isKnown := t.records[key]
	isLive := t.isLiveLocked(stored)
	t.mutex.Unlock()
	if !isKnown || stored.server.Name != name {
		return fmt.Errorf("remove server %q: %w", name, ErrUnknownServer)
	}
	if !isLive {
		results, _, err := t.store.Commit(ctx, kv.Transaction{
			Conditions: []kv.Condition{{Key: key, Revision: stored.revision}},
			Deletes:    []kv.Range{{Start: key}},
		})
		if err != nil {
			return fmt.Errorf("remove server %q: %w", name, err)
		}
		if results[0].Succeeded || results[0].Actual[0].Revision == 0 {
			return t.waitForRecord(ctx, func(record) bool { return t.records[key].revision != stored.revision })
		}
	}
	return fmt.Errorf("remove server %q: %w", name, ErrServerLive)
}

func (t *Tracker) announce(modifySelf func()) {
	t.update(modifySelf)
	notify.Send(t.wake)
}

// waitForRecord waits for a condition on this server's stored record. isMet runs under the mutex.
func (t *Tracker) waitForRecord(ctx context.Context, isMet func(stored record) bool) error {
	for {
		t.mutex.Lock()
		isDone, replaced := isMet(t.records[t.key]), t.replaced
		t.mutex.Unlock()
		if isDone {
			return nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return fmt.Errorf("wait for the membership record %q: %w", t.key, context.Cause(ctx))
		}
	}
}

func (t *Tracker) applyChange(change kv.Change) {
	t.advanceRevision(change.Revision)
	t.update(func() {
		if change.IsSnapshot {
			clear(t.records)
		}
		for _, entry := range change.Entries {
			stored, err := decodeRecord(entry)
			switch {
			case err != nil:
				t.logger.Error("ignoring a membership record", "error", err)
			case entry.Revision == 0:
				delete(t.records, entry.Key)
			default:
				previous := t.records[entry.Key]
				stored.endsSilence = previous.processID == stored.processID && previous.revision < t.horizon
				if stored.endsSilence || previous.processID != stored.processID {
					t.recordFailureLocked(previous)
				}
				t.records[entry.Key] = stored
				t.horizon = max(t.horizon, stored.horizon)
			}
		}
	})
}

// hasQuorumLocked also requires that the watch has delivered this process's record. The first
// heartbeat can commit before that, and a view with a quorum is trusted to list every server.
func (t *Tracker) hasQuorumLocked() bool {
	return t.hasQuorum && t.records[t.key].processID == t.self.processID
}

// isLiveLocked requires two timely heartbeats after a silence. Otherwise each late heartbeat of a
// server with slow links would make it eligible, and the controller, for another second.
func (t *Tracker) isLiveLocked(stored record) bool {
	return !stored.hasLeft && !stored.endsSilence && stored.revision >= t.horizon
}

// update runs modify under the mutex, and replaces the view if that changed it.
func (t *Tracker) update(modify func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	modify()
	accuserCounts := t.countSlowAccusersLocked()
	if t.isViewCurrentLocked(accuserCounts) {
		return
	}
	view := &cluster.View{Self: t.view.Self, HasQuorum: t.hasQuorumLocked()}
	for _, stored := range t.records {
		view.Servers = append(view.Servers, t.describeLocked(stored, accuserCounts))
	}
	slices.SortFunc(view.Servers, func(a, b cluster.Server) int { return strings.Compare(a.Name, b.Name) })
	if isSlow := view.GetSelf().IsSlow(); isSlow != t.view.GetSelf().IsSlow() {
		t.self.server.RecoveryRevision = t.GetRevision() // Another server has become the controller.
		t.logger.Warn("slowness changed; the others take over the work of a slow server", "slow", isSlow)
	}
	close(t.replaced)
	t.view, t.replaced = view, make(chan struct{})
}

func (t *Tracker) describeLocked(stored record, accuserCounts map[cluster.ServerID]int) cluster.Server {
	server, isLive := stored.server, t.isLiveLocked(stored)
	server.BootID = stored.getBootID(isLive)
	isSelf := stored.processID == t.self.processID && !stored.hasLeft
	switch {
	case isSelf && !isLive: // This process runs, so its heartbeats are late.
		server.State, server.Reason = cluster.StateSlow, cluster.ReasonSilent
	case t.isSlowLocked(stored, accuserCounts) || isSelf && t.isSelfAtFaultLocked():
		server.State, server.Reason = cluster.StateSlow, cluster.ReasonLateProbes
	case isLive && stored.isDraining:
		server.State, server.Reason = cluster.StateDraining, cluster.ReasonDrain
	case isLive:
		server.State = cluster.StateServing
	case stored.isDraining:
		server.Reason = cluster.ReasonDrain
	default:
		server.Reason = cluster.ReasonSilent
	}
	return server
}

// isViewCurrentLocked runs for every heartbeat of every server, so it does not allocate.
func (t *Tracker) isViewCurrentLocked(accuserCounts map[cluster.ServerID]int) bool {
	if t.view.HasQuorum != t.hasQuorumLocked() || len(t.view.Servers) != len(t.records) {
		return false
	}
	for _, stored := range t.records {
		index, found := slices.BinarySearchFunc(t.view.Servers, stored.server.Name, func(s cluster.Server, name string) int {
			return strings.Compare(s.Name, name)
		})
		if !found || t.view.Servers[index] != t.describeLocked(stored, accuserCounts) {
			return false
		}
	}
	return true
}
