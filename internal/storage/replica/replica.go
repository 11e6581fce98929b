// Package replica keeps every object on two hosts. It confirms a write only when two disks have
// it, reads from whichever copy answers, and restores lost copies.
//
// # Writes
//
// The receiving server validates the whole body first, so a bad body stores nothing. Among servers that
// are far enough apart, it prefers responsive ones, itself, the shard's owner, and five fixed peers by
// weight and free space. A holder is late after four times the mean latency, at least 100 ms, plus the
// transfer time. While only one host is writable, a write leaves no copy on it.
//
// Each disk and each peer has one queue with strict priority, and the lowest rendition has its own
// connection to each peer. A copy that has waited for 4 s is refused. Hedges, retries, and repair during
// congestion are each limited to a tenth of the successful operations, or to half for sources and the
// lowest rendition. Neither a hung disk nor a slow peer can take all buffer memory.
//
// # Reads and repair
//
// A read tries memory, the local disk, the holders, and then the servers that repair would choose.
// Workers' inputs have their own connection to each peer, so they never wait behind viewers' reads. A read
// from peers fails after 3 s without progress, and a connection after 5 s. A server that is slow or has no
// quorum times out after 3 s in total, so that its client tries another.
//
// Repair copies to one server at a time, and leaves the last tenth of a disk to new segments. Repair and
// scrubbing start with the newest object.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/bytelimit"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/scrub"
	"github.com/pocket-arena/sparecast/internal/storage/store"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

// Defaults and limits of Options.
const (
	DefaultMaxMemoryBytes       = 768 << 20
	MinMemoryBytes              = 2 * media.MaxSegmentSize
	DefaultRepairBytesPerSecond = bytelimit.DefaultRepairRate
)

// Options configures a Replica.
type Options struct {
	// Directory is the path of the local store. It is created and locked.
	Directory string
	// Disk, if set, is used instead of Directory.
	Disk vfs.Directory
	// MaxDiskBytes bounds the local store; 0 means the filesystem's capacity.
	MaxDiskBytes int64
	// MaxMemoryBytes bounds the bytes of uploads, reads and cached objects together; 0 means the default.
	MaxMemoryBytes int64
	// RepairBytesPerSecond bounds the copies that this server sends for repair, and those that it reads
	// back for verification; 0 means the default.
	RepairBytesPerSecond int64
	Membership           cluster.Membership
	Health               cluster.Health
	// IsCPUBusy, if set, reports whether this server has no CPU time to spare for repair.
	IsCPUBusy func() bool
	// AreLinksBusy, if set, reports whether the links of the whole cluster have little room for repair.
	// A server also sets it while it lacks CPU time like its neighbors.
	AreLinksBusy func() bool
	// HasLongQueues, if set, reports whether the links are too full for early hedges.
	HasLongQueues func() bool
	// AddSpoolCounts, if set, adds the copies in the archive's spool to the status from which the metrics derive, so the same alerts cover them.
	AddSpoolCounts func(*Status)
	// Client reaches the peers' routes over HTTP/1.1. Its Timeout must be 0.
	Client *http.Client
	// GetRevision returns the newest known metadata revision.
	GetRevision func() int64
	// Format is the cluster's format version; nil means the latest.
	Format     *wire.Format
	Logger     *slog.Logger          // Optional.
	Registerer prometheus.Registerer // Optional.
}

// Status is a snapshot of the replica's counters.
type Status struct {
	store.Status
	// UnderReplicated counts the local objects that are not confirmed to be at redundancy.Full on eligible
	// servers, or whose local copy waits for its verification.
	UnderReplicated int
	// Unresponsive names the servers that writes do not wait for, although they would add a zone.
	Unresponsive []string
	// LacksSpace is set while this server's writes fail because too many of the cluster's disks are full.
	LacksSpace bool
	// MemoryBytes is the buffer memory in use, without objects that are only cached.
	MemoryBytes int64
	Hedges      int64 // Additional requests sent because of a slow server.
	Repairs     int64 // Copies restored by this server.
	// Replications counts the successful writes. ReplicationTime sums what all writes have taken from the end of their
	// bodies to copies on two hosts, also those that failed or are in progress, without the round trips to other zones.
	Replications    int64
	ReplicationTime time.Duration
}

// Replica is one server's part of the replicated store.
type Replica struct {
	options Options
	pool    *buffer.Pool
	store   *store.Store
	repair  *repairer
	scrub   *scrub.Scrubber[store.Extent]

	ctx        context.Context // Ends with Close.
	cancel     context.CancelFunc
	background sync.WaitGroup

	targets       atomic.Pointer[targetSet]
	targetsMutex  sync.Mutex // Serializes the replacement of targets.
	fetchesMutex  sync.Mutex
	fetches       map[fetchKey]*sharedFetch
	diskReadBytes *semaphore.Weighted
	sendingBytes  atomic.Int64 // Of the responses to peers' gets.
	searchSlots   chan struct{}
	writeHedging  [streamClassCount][repairLevel]hedgeTimer // By class and level.
	readHedging   [streamClassCount]hedgeTimer
	hedgeCount    atomic.Int64
	budgets       budgets
	replications  latencyMeter
	// lacksSpaceUntil is a value of monotonic.Now, or 0.
	lacksSpaceUntil atomic.Int64
}

func (o *Options) validate() error {
	switch {
	case o.Directory == "" && o.Disk == nil:
		return errors.New("option Directory is empty")
	case o.Membership == nil || o.Health == nil || o.Client == nil || o.GetRevision == nil:
		return errors.New("options Membership, Health, Client and GetRevision must not be nil")
	case o.Client.Timeout != 0:
		return fmt.Errorf("option Client.Timeout is %v, expected 0", o.Client.Timeout)
	case o.MaxMemoryBytes < MinMemoryBytes:
		return fmt.Errorf("option MaxMemoryBytes is %d, expected at least %d", o.MaxMemoryBytes, MinMemoryBytes)
	case o.RepairBytesPerSecond < 0:
		return fmt.Errorf("option RepairBytesPerSecond is %d, expected at least 0", o.RepairBytesPerSecond)
	}
	return nil
}

// getMaxDiskReadBytes bounds the memory that a hung disk can hold, which leaves the rest to reads from peers.
func (o *Options) getMaxDiskReadBytes() int64 { return o.MaxMemoryBytes / 2 }

// Open recovers the local store and starts repair.
func Open(options Options) (*Replica, error) {
	options.MaxMemoryBytes = cmp.Or(options.MaxMemoryBytes, DefaultMaxMemoryBytes)
	options.RepairBytesPerSecond = cmp.Or(options.RepairBytesPerSecond, DefaultRepairBytesPerSecond)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if err := options.validate(); err != nil {
		return nil, err
	}
	pool, err := buffer.NewPool(options.MaxMemoryBytes)
	if err == nil && options.Disk == nil {
		options.Disk, err = vfs.OpenDirectory(options.Directory)
	}
	if err != nil {
		return nil, err
	}
	local, err := store.Open(store.Options{
		Directory: options.Disk, Pool: pool, MaxDiskBytes: options.MaxDiskBytes, MaxHeadroomBytes: store.DefaultFileSize,
		MaxQueuedBytes: options.MaxMemoryBytes / 2, Logger: options.Logger,
	})
	if err != nil {
		return nil, fmt.Errorf("open object store %q: %w", options.Directory, err)
	}
	r := &Replica{
		options: options, pool: pool, store: local, fetches: map[fetchKey]*sharedFetch{},
		diskReadBytes: semaphore.NewWeighted(options.getMaxDiskReadBytes()), searchSlots: make(chan struct{}, maxSearches),
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.targets.Store(&targetSet{})
	r.repair, r.scrub = newRepairer(r), newScrubber(r)
	if options.Registerer != nil {
		if err := options.Registerer.Register(collector{r}); err != nil {
			return nil, errors.Join(err, r.Close())
		}
	}
	r.background.Go(r.repair.run)
	r.background.Go(func() { r.scrub.Run(r.ctx) })
	return r, nil
}

// Close ends repair and all peer streams, completes the queued disk writes and unlocks the directory.
func (r *Replica) Close() error {
	r.cancel()
	r.background.Wait()
	return r.store.Close()
}

// SetFloors allows the deletion of every object whose Key.Revision is below the element for its
// channel's shard. Such objects can no longer be read or written.
func (r *Replica) SetFloors(floors []int64) { r.store.SetFloors(floors) }

// IsExpired reports whether key is below its floor.
func (r *Replica) IsExpired(key object.Key) bool { return r.store.IsExpired(key) }

// GetStatus returns the current counters.
func (r *Replica) GetStatus() Status {
	replicationCount, replicationTime := r.replications.getTotals()
	// The scrubber reports a loss before it counts the copy as done, so it is read first.
	local := r.store.GetStatus()
	unverifiedCount := r.scrub.CountUnverified(local.Objects)
	var unresponsiveNames []string
	for _, t := range r.targets.Load().listUnresponsive() {
		unresponsiveNames = append(unresponsiveNames, t.Name)
	}
	return Status{
		Status: local, UnderReplicated: max(unverifiedCount, r.repair.countDeficits(local)),
		MemoryBytes: r.pool.GetUsedBytes(), Hedges: r.hedgeCount.Load(), Repairs: r.repair.copyCount.Load(),
		Replications: replicationCount, ReplicationTime: replicationTime, LacksSpace: r.lacksSpace(), Unresponsive: unresponsiveNames,
	}
}

// MeasureAvailableBytes returns how much the local store can grow.
func (r *Replica) MeasureAvailableBytes() (int64, error) { return r.store.MeasureAvailableBytes() }
