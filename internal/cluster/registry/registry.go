// Package registry holds the channels, stream keys, worker pools and tokens of a cluster.
//
// Every server mirrors the registry and answers a successful lookup from memory, without locks.
//
//   - A write is computed from the mirror and commits only if every key that it read is unchanged,
//     so writes are serializable.
//   - Every write also replaces one key, the head. One linearizable read of the head tells how far
//     the mirror must advance to be current. A lookup is refused only after that, so a new channel,
//     key or token works at once on every server.
//   - A write with a Precondition undoes no later one, however long it is delayed.
package registry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// Metadata keys. Values are JSON; the leading v1 is their format version.
const (
	settingsPrefix = "v1/registry/settings/" // Mirrored.
	headKey        = settingsPrefix + "head"
	statusPrefix   = "v1/registry/status/" // Read on demand.
)

// Errors, in addition to those of package channel. Any other error means that the caller should retry.
var (
	ErrInvalidArgument = errors.New("invalid request")
	ErrConflict        = errors.New("conflict")
	ErrNotFound        = errors.New("not found")
	ErrInvalidToken    = errors.New("token is missing, wrong, expired or revoked")
	// ErrUnknownToken is for a join token. None is ever deleted, so one that has worked is unknown only after a loss of data.
	ErrUnknownToken = fmt.Errorf("%w", ErrInvalidToken)
	ErrPoolDisabled = errors.New("worker pool is disabled")
)

// Options configures a Registry.
type Options struct {
	// GetTime, if set, replaces time.Now for the expiry of tokens and tombstones.
	GetTime    func() time.Time
	ServerName string // Unique in the cluster.
	Store      kv.Store
	Logger     *slog.Logger
	// Seed has the tokens in the server's files. Each is added unless the registry has seen it before, so a
	// revoked one stays revoked.
	Seed      Seed
	SeedTrust SeedTrust
	// ClusterSecret, if set, lets a retry of RotateStreamKey succeed.
	ClusterSecret string
	// CountServers, if set, returns the number of servers that share the rate of status writes.
	CountServers func() int
	// DefaultLadder is the configured one. Nil selects media.NewDefaultLadder.
	DefaultLadder media.Ladder
	// Format is the cluster's format version.
	Format *wire.Format
	// IsStoreFull, if set, reports whether the store has no room for more channels.
	IsStoreFull func() bool
	// ValidateSettings, if set, checks the keys and values of an update.
	ValidateSettings func(Settings) error
	// ResolveSettings, if set, returns the values in effect under overrides, by key. Each is comparable.
	ResolveSettings func(overrides Settings) map[string]any
	// HasArchive says that channels may be recorded.
	HasArchive bool
}

// Registry is one server's access to the registry. It is safe for concurrent use while Run runs.
type Registry struct {
	options  Options
	mirror   *mirror
	statuses statusRecorder
	writes   chan *writeRequest
	loaded   chan struct{}

	barrierMutex sync.Mutex
	nextBarrier  *barrier      // Its read has not started.
	hasBarrier   chan struct{} // Holds one element while nextBarrier is set.
	confirmed    atomic.Pointer[confirmation]
}

// New returns a registry. Call Run to start it.
func New(options Options) (*Registry, error) {
	if options.ServerName == "" || options.Store == nil || options.Logger == nil {
		return nil, errors.New("registry options ServerName, Store and Logger are required")
	}
	if err := options.Seed.validate(); err != nil {
		return nil, err
	}
	if options.DefaultLadder == nil {
		options.DefaultLadder = media.NewDefaultLadder()
	}
	r := &Registry{
		options:    options,
		mirror:     newMirror(options.Logger),
		statuses:   newStatusRecorder(),
		writes:     make(chan *writeRequest, maxQueuedWriteCount),
		loaded:     make(chan struct{}),
		hasBarrier: make(chan struct{}, 1),
	}
	if options.GetTime != nil {
		r.mirror.getTime = options.GetTime
	}
	r.confirmed.Store(&confirmation{replaced: make(chan struct{})})
	return r, nil
}

// GetTime returns the time by which tokens and tombstones expire.
func (r *Registry) GetTime() time.Time { return r.mirror.getTime() }

// Run maintains the mirror and commits writes until ctx ends.
func (r *Registry) Run(ctx context.Context) {
	var group sync.WaitGroup
	hasLiveIDs := make(chan struct{})
	markLiveIDsLoaded := sync.OnceFunc(func() { close(hasLiveIDs) })
	group.Go(func() { r.options.Store.Watch(ctx, settingsPrefix, r.mirror.apply) })
	group.Go(func() {
		r.options.Store.Watch(ctx, channel.LiveKeyPrefix, func(change kv.Change) {
			r.mirror.applyLiveChange(change)
			markLiveIDsLoaded()
		})
	})
	group.Go(func() { r.runBarriers(ctx) })
	group.Go(func() { r.runConfirmations(ctx) })
	group.Go(func() { r.runWrites(ctx) })
	group.Go(func() { runPeriodically(ctx, statusFlushInterval, r.flushStatuses) })
	group.Go(func() { runPeriodically(ctx, tombstoneLifetime/4, r.deleteExpiredTombstones) })
	group.Go(func() { runPeriodically(ctx, tombstoneLifetime/4, r.deleteObsoleteReadTokens) })
	if waitForSignal(ctx, hasLiveIDs) == nil && r.addConfiguredTokens(ctx) == nil {
		close(r.loaded)
	}
	group.Wait()
}

// WaitUntilLoaded returns once the mirror is complete and the initial tokens are stored.
func (r *Registry) WaitUntilLoaded(ctx context.Context) error { return waitForSignal(ctx, r.loaded) }

// IsLoaded reports whether WaitUntilLoaded would return at once.
func (r *Registry) IsLoaded() bool {
	select {
	case <-r.loaded:
		return true
	default:
		return false
	}
}

// waitForSignal wraps kv.ErrUnavailable if ctx ends first, because every signal depends on the store.
func waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return newUnavailableError(ctx)
	}
}

func newUnavailableError(ctx context.Context) error {
	return fmt.Errorf("%w: %w", kv.ErrUnavailable, ctx.Err())
}

func runPeriodically(ctx context.Context, interval time.Duration, run func(context.Context)) {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ticks:
			run(ctx)
		case <-ctx.Done():
			return
		}
	}
}
