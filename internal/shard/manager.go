// Package shard owns shards and commits their decisions.
//
// A shard has one owner per epoch. The owner appends to the shard's log in a transaction that
// compares the epoch and the log's head, and acknowledges and lists only what it has committed. It
// answers a read only after the store has confirmed its epoch. Failure detection therefore affects
// only availability: a deposed owner can neither commit nor serve an older playlist.
//
// The transaction is safe to repeat. A confirmation serves all reads that arrived before it began. A
// result is committed at once and listed by a later record, so it survives its owner, and a successor
// lists it neither early nor twice. At least every 400 commits, a shard writes a snapshot to its log
// and deletes the earlier records. A split ends the epoch and creates the new shard from a snapshot,
// in one transaction.
//
// Lock order: shard.mutex, then the dispatcher's and the registry's.
package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/batch"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// MaxCount is the largest number of shards.
const MaxCount = 1024

// ErrNotOwner means that this server cannot answer for the shard now. A request that was waiting
// for its commit may have been committed; repeating it at the next owner is safe.
var ErrNotOwner = errors.New("server does not own the channel's shard")

// Dispatcher runs the jobs of the owned shards. Its methods must not block or call the Manager.
type Dispatcher interface {
	SelectJobs(settings channel.Channel, ladder media.Ladder, info media.SegmentInfo, outputs []media.Output, isStreamed bool) job.Selection
	CountSelectedJobs(settings channel.Channel, ladder media.Ladder) int
	AddJob(newJob job.Job)
	CloseJob(id job.ID)
	// FeedSegment follows each save of a segment whose renditions have parts, and a takeover. Results go to Manager.AcceptPartResults.
	FeedSegment(feed job.Feed)
	// RemoveChannel says that this server expects no more segments of the channel.
	RemoveChannel(id channel.ID)
	// ReleaseChannel says that another server will receive the channel's next segment.
	ReleaseChannel(id channel.ID)
}

// Registry provides the channels' settings.
type Registry interface {
	// GetChannel reads a mirror, which may lag.
	GetChannel(id channel.ID) (channel.Channel, bool)
	// IsDeleted is linearizable: when it returns, the mirror includes every earlier write.
	IsDeleted(ctx context.Context, id channel.ID) (bool, error)
}

// Membership provides the view and relates the store's revisions to the local monotonic clock.
type Membership interface {
	cluster.Membership
	// GetInstantBefore returns an instant no later than the commit of revision.
	GetInstantBefore(revision int64) (time.Duration, bool)
	// GetRevisionAt returns a revision that was committed at least age ago, or 0.
	GetRevisionAt(age time.Duration) int64
	// GetServedTime returns for how long, since the commit of revision, the store has never stalled for maxGap.
	GetServedTime(revision int64, maxGap time.Duration) time.Duration
}

// Options configure a Manager.
type Options struct {
	ShardCount int // At the cluster's creation.
	// MinShardsPerServer makes the shards split while there are fewer for each eligible server.
	MinShardsPerServer int
	Settings           timeline.Settings
	// GetCommitInterval returns the time between transactions. All owned shards share one.
	GetCommitInterval func() time.Duration
	// EmitsEvents, if set, reports whether events go to the outbox under channel.EventKeyPrefix.
	EmitsEvents func() bool

	Store      kv.Store
	Membership Membership
	Registry   Registry
	Dispatcher Dispatcher
	Admission  *admission.Controller // If nil, every broadcast is admitted.
	// IsOverloaded, if set, reports whether the open jobs beyond the cut line must be given up.
	IsOverloaded func() bool
	// GetLadder returns a named ladder from the registry's mirror, or nil. It is called only for a channel that names one.
	GetLadder func(name string) *media.NamedLadder
	// IsDeletedDuringBan, if set, reads the registry's mirror.
	IsDeletedDuringBan func(name string, id channel.ID) bool
	// OnRecord, if set, receives each record that this server has committed. It must not block.
	OnRecord func(record *timeline.Record, confirmedAt time.Duration)
	// Abort ends the process if the commits are deadlocked. The default prints all stacks.
	Abort func(error)
	// Now reads the monotonic clock that Membership and Dispatcher use.
	Now        func() time.Duration
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Manager claims this server's share of the shards and serves them.
type Manager struct {
	options    Options
	metrics    *metrics
	shards     []atomic.Pointer[shard] // By index; nil unless owned and loaded.
	directory  *directory
	history    history
	loadMirror loadMirror
	// claims holds, by index, a channel that is closed when the latest claim of the shard has failed or been loaded.
	claims   []atomic.Pointer[<-chan struct{}]
	failures []atomic.Pointer[failure] // By index; nil after a successful load.
	// loadedEpochs holds the newest epoch of each shard that this process has used. Only runPlacement uses it.
	loadedEpochs []int64

	// commitRoundAt is the time.Duration at which the latest round of commits began. Earlier outages have ended for all channels.
	commitRoundAt atomic.Int64
	watchdog      watchdog

	revisionWrites *batch.Group[struct{}, int64]
	confirmations  *batch.Group[struct{}, []int64]
	cachedEpochs   atomic.Pointer[versionedEpochs]
}

// NewManager returns a manager that owns nothing until Run.
func NewManager(options Options) (*Manager, error) {
	if options.ShardCount < 1 || options.ShardCount > MaxCount {
		return nil, fmt.Errorf("shard count is %d, expected 1 to %d", options.ShardCount, MaxCount)
	}
	if options.GetCommitInterval == nil || options.Settings.GetReconnectWindow == nil {
		return nil, errors.New("options GetCommitInterval and Settings.GetReconnectWindow are required")
	}
	if err := options.Settings.Ladder.Validate(); err != nil {
		return nil, err
	}
	if options.Abort == nil {
		options.Abort = abortProcess
	}
	options.Settings.GetDate = time.Now
	options.Settings.IsServerRunning = func(id uint32, revision int64) bool {
		view, _ := options.Membership.GetView()
		server, _ := view.FindServer(cluster.ServerID(id))
		return server.IsLive() && server.StartRevision < revision
	}
	m := &Manager{options: options, shards: make([]atomic.Pointer[shard], MaxCount), directory: newDirectory(options.ShardCount)}
	m.claims = make([]atomic.Pointer[<-chan struct{}], MaxCount)
	m.failures = make([]atomic.Pointer[failure], MaxCount)
	m.loadedEpochs = make([]int64, MaxCount)
	m.metrics = newMetrics(options.Registerer, options.Settings.Ladder, m)
	m.confirmations = batch.NewGroup(minConfirmationInterval, maxConfirmationWait, m.readEpochs)
	m.revisionWrites = batch.NewGroup(timing.Tick, maxConfirmationWait, m.writeRevisionKey)
	return m, nil
}

// Run claims shards and commits their logs until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { m.directory.watch(ctx, m.options.Store, m.options.Logger) })
	group.Go(func() { m.watchLoads(ctx) })
	group.Go(func() { m.publishLoads(ctx) })
	group.Go(func() { m.runPlacement(ctx) })
	group.Go(func() { m.runCommits(ctx) })
	group.Go(func() { m.watchdog.run(ctx, m.options.Abort) })
	group.Go(func() { m.runSweeps(ctx) })
	group.Wait()
	for _, s := range m.listShards() {
		m.release(s, "server is stopping")
	}
}

func (m *Manager) listShards() []*shard {
	var shards []*shard
	for index := range m.getPartition().count {
		if s := m.shards[index].Load(); s != nil {
			shards = append(shards, s)
		}
	}
	return shards
}

// lockShard returns the channel's shard with its mutex held.
func (m *Manager) lockShard(id channel.ID) (*shard, error) {
	s := m.shards[m.getPartition().findShard(id)].Load()
	if s == nil || !m.holdsChannel(s, id) {
		return nil, ErrNotOwner
	}
	s.mutex.Lock()
	if s.isReleased {
		s.mutex.Unlock()
		return nil, ErrNotOwner
	}
	return s, nil
}

// release stops serving a shard. Its jobs stay with the dispatcher until their deadlines, because
// their results are routed to the next owner.
func (m *Manager) release(s *shard, reason string) {
	if !m.shards[s.index].CompareAndSwap(s, nil) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isReleased = true
	close(s.released)
	for id := range s.channels {
		m.options.Dispatcher.ReleaseChannel(id)
	}
	var lastDeadline time.Duration
	for _, open := range s.openJobs {
		lastDeadline = max(lastDeadline, open.deadline)
	}
	time.AfterFunc(lastDeadline-m.options.Now(), func() {
		for id := range s.openJobs {
			m.options.Dispatcher.CloseJob(id)
		}
	})
	m.options.Logger.Debug("released shard", "shard", s.index, "epoch", s.epoch, "reason", reason)
}
