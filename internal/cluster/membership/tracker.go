// Package membership tracks which servers are live, through heartbeats in the metadata store.
//
// A heartbeat reaches only the store, where the server's neighbors read it. All servers watch the records,
// which change rarely, and derive the same states from them. So the traffic grows linearly with the cluster.
// silence.go decides which servers are down, and slowness.go which are slow.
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

	suspicion chan struct{} // Requests a search for silent servers.

	mutex     sync.Mutex
	self      record            // What the next heartbeat writes.
	records   map[string]record // As seen by the watch.
	horizon   int64             // Maximum over all records seen; see format3.go.
	hasQuorum bool
	health    health.Report
	beats     beatWindow
	view      *cluster.View
	replaced  chan struct{}
	neighbors []string // The keys of the records of the view's live neighbors.

	// earlierFailures holds each server's failureRevision before its current silence.
	earlierFailures map[cluster.ServerID]int64

	confirmedAt time.Time // No later than the last heartbeat's commit.
	answeredAt  time.Time // No earlier than that.
	reportedAt  time.Time // Of health.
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
		suspicion: make(chan struct{}, 1),
		view:      &cluster.View{Self: cluster.ComputeServerID(options.Name)},
		replaced:  make(chan struct{}),

		earlierFailures: map[cluster.ServerID]int64{},
	}, nil
}

// Run registers the server and maintains the view until ctx ends, and then returns nil. It outlasts
// any failure of the store, and returns an error only if another process holds the server's ID.
func (t *Tracker) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { t.store.Watch(ctx, keyPrefix, t.applyChange) })
	tasks.Go(func() { t.runSilenceSearches(ctx) })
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
	return t.waitForRecord(ctx, func(stored record) bool { return !stored.isLive() })
}

// RemoveServer forgets a server that is not live, and waits until the view agrees.
// If that server runs again, it registers as a new one.
func (t *Tracker) RemoveServer(ctx context.Context, name string) error {
	key := formatKey(name)
	t.mutex.Lock()
	stored, isKnown := t.records[key]
	isLive := stored.isLive()
	t.mutex.Unlock()
	if !isKnown || stored.server.Name != name {
		return fmt.Errorf("remove server %q: %w", name, ErrUnknownServer)
	}
	if !isLive {
		results, _, err := t.store.Commit(ctx, kv.Transaction{
			Conditions: []kv.Condition{{Key: key, Revision: stored.revision}},
			Deletes:    []kv.Range{{Start: key}, {Start: formatHeartbeatKey(key)}},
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
				if stored.version < heartbeatKeyVersion {
					t.inheritSilenceLocked(&stored, previous)
				}
				t.storeRecordLocked(entry.Key, stored)
				t.horizon = max(t.horizon, stored.horizon)
			}
		}
		t.applyHorizonLocked()
	})
}

// hasQuorumLocked also requires that the watch has delivered this process's record. The first
// heartbeat can commit before that, and a view with a quorum is trusted to list every server.
func (t *Tracker) hasQuorumLocked() bool {
	return t.hasQuorum && t.records[t.key].processID == t.self.processID
}

// update runs modify under the mutex, and replaces the view if that changed it.
func (t *Tracker) update(modify func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	modify()
	t.updateViewLocked()
}

func (t *Tracker) updateViewLocked() {
	view := &cluster.View{Self: t.view.Self, HasQuorum: t.hasQuorumLocked(), Servers: make([]cluster.Server, 0, len(t.records))}
	slowReasons, isCommitted := t.selectSlowServersLocked()
	for _, stored := range t.records {
		server := t.describeLocked(stored, slowReasons[stored.server.ID])
		server.IsProvisional = server.IsSlow() && server.ID != view.Self && !isCommitted[server.ID]
		view.Servers = append(view.Servers, server)
	}
	slices.SortFunc(view.Servers, func(a, b cluster.Server) int { return strings.Compare(a.Name, b.Name) })
	if view.HasQuorum == t.view.HasQuorum && slices.Equal(view.Servers, t.view.Servers) {
		return
	}
	if self := view.GetSelf(); self.IsSlow() != t.view.GetSelf().IsSlow() {
		t.self.server.RecoveryRevision = t.GetRevision() // Another server has become the controller.
		t.logger.Warn("slowness changed; the others take over the work of a slow server", "slow", self.IsSlow(), "reason", self.Reason)
	}
	t.neighbors = nil
	for _, neighbor := range view.ListNeighbors() {
		if neighbor.IsLive() {
			t.neighbors = append(t.neighbors, formatKey(neighbor.Name))
		}
	}
	close(t.replaced)
	t.view, t.replaced = view, make(chan struct{})
}

// describeLocked derives a server's state. slowReason is empty unless the cluster counts the server as slow.
func (t *Tracker) describeLocked(stored record, slowReason cluster.Reason) cluster.Server {
	server := stored.server
	server.BootID = stored.getBootID(stored.isLive())
	if stored.processID == t.self.processID && !stored.hasLeft {
		slowReason = t.refineOwnReasonLocked(stored, slowReason)
	}
	switch {
	case slowReason != "":
		server.State, server.Reason = cluster.StateSlow, slowReason
	case stored.isLive() && stored.isDraining:
		server.State, server.Reason = cluster.StateDraining, cluster.ReasonDrain
	case stored.isLive():
		server.State = cluster.StateServing
	case stored.isDraining:
		server.Reason = cluster.ReasonDrain
	default:
		server.Reason = cluster.ReasonSilent
	}
	return server
}
