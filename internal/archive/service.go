// Package archive records broadcasts, cuts clips, keeps the evidence of bans, and serves all three.
//
// It only follows what shards have committed, and the live path never waits for it. Every file is immutable and is
// named by a sequence number or by its content, so an upload may be repeated by any server at any time.
// What a recording consists of is decided in the shard's log (package recording), and then in the catalog.
package archive

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/pocket-arena/sparecast/internal/archive/bucket"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/wallclock"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	// cachedPageCount pages take about 50 MB if all are full.
	cachedPageCount = 1024
)

// Errors that the APIs report with a status of their own.
var (
	ErrNotFound        = errors.New("not found")
	ErrInvalidArgument = errors.New("invalid argument")
	ErrConflict        = errors.New("conflict")
)

// Shards gives access to the recordings of the owned shards.
type Shards interface {
	ListArchiveWork(ctx context.Context, retention time.Duration, isExpired func(object.Key) bool, findEvidence shard.EvidenceFinder) []shard.ArchiveWork
	SubmitRecordingChange(id channel.ID, epoch int64, change recording.Change)
}

// Owners asks the owner of any channel.
type Owners interface {
	ReadRecordings(ctx context.Context, query recording.Query) (recording.Reply, error)
	CutRecording(ctx context.Context, id channel.ID, recordingID recording.ID) error
}

// LiveStore reads the segments of live playlists.
type LiveStore interface {
	// ReadSegment takes the last path element of a URI. isFound is false if the segment has expired or is lost.
	ReadSegment(ctx context.Context, id channel.ID, name string) (content *buffer.Buffer, isFound bool, err error)
}

// Registry tells which channels exist.
type Registry interface {
	GetChannel(id channel.ID) (channel.Channel, bool)
	IsDeleted(ctx context.Context, id channel.ID) (bool, error)
	IsLive(id channel.ID) bool
}

// Options configure a Service.
type Options struct {
	// Bucket is nil without an archive. Only evidence is kept then, in the spool.
	Bucket    bucket.Bucket
	BucketURL string
	Spool     *spool.Spool
	// GetRetention returns how long an item is kept after it became ready, or 0 for ever.
	GetRetention func() time.Duration
	// GetLiveRetention returns the setting retention, which is how far back a ban reaches.
	GetLiveRetention func() time.Duration
	// GetOldestCheckpoint is shard.Manager.GetOldestCheckpoint.
	GetOldestCheckpoint func() (revision int64, exists bool)
	// MaxUploadBytes bounds the sources of the segments that are being uploaded, for recordings and again for evidence. MaxClipBytes bounds
	// those of the clips that are being cut, and so of one clip.
	MaxUploadBytes, MaxClipBytes int64
	// MaxExportBytes bounds the memory that admins' exports hold, since their clients decide when they end.
	MaxExportBytes int64

	Store       kv.Store
	Membership  cluster.Membership
	Clock       *wallclock.Clock
	Shards      Shards
	Owners      Owners
	Live        LiveStore
	Registry    Registry
	IsExpired   func(object.Key) bool // In the live store.
	IsSaturated func() bool           // Requests queue for this server's CPU, disk or link.
	GetRevision func() int64
	Format      *wire.Format
	PeerClient  *http.Client
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Service is one server's part of the archive.
type Service struct {
	options      Options
	catalog      *catalog.Catalog
	storage      *storage
	metrics      *metrics
	pages        *lru.Cache[uint64, *recording.Page] // By checksum.
	bans         *lru.Cache[banKey, []recording.WindowRange]
	evidenceSlot *semaphore.Weighted
	clipBytes    *semaphore.Weighted
	exportBytes  *semaphore.Weighted

	recordingCount atomic.Int64
	offeredPages   sync.Map // The *pageCopy values of this server's recorders, by checksum.
	emptiedIDs     sync.Map // Of the purging items whose files this process has deleted from the bucket.
	failedPurgeIDs sync.Map // Of the purging items whose latest attempt has failed.
}

// New returns a service that does nothing until Run.
func New(options Options) (*Service, error) {
	if options.MaxUploadBytes <= 0 || options.MaxClipBytes <= 0 || options.MaxExportBytes <= 0 {
		return nil, errors.New("archive options MaxUploadBytes, MaxClipBytes and MaxExportBytes must be positive")
	}
	s := &Service{
		options: options, catalog: catalog.New(options.Store, options.Format, options.Logger),
		evidenceSlot: semaphore.NewWeighted(1), clipBytes: semaphore.NewWeighted(options.MaxClipBytes), exportBytes: semaphore.NewWeighted(options.MaxExportBytes),
	}
	s.pages, _ = lru.New[uint64, *recording.Page](cachedPageCount) // It fails only for a size below 1.
	s.bans, _ = lru.New[banKey, []recording.WindowRange](cachedBanCount)
	s.metrics = newMetrics(s)
	s.storage = newStorage(options, s.catalog, s.metrics)
	return s, nil
}

// RegisterPeerRoutes registers the routes that other servers call.
func (s *Service) RegisterPeerRoutes(router httpapi.Router) {
	s.options.Spool.RegisterPeerRoutes(router)
	getRetention.Handle(router, func(context.Context, struct{}) (time.Duration, error) { return s.options.GetRetention(), nil })
	getPageCopy.Handle(router, s.servePageCopy)
}

// Run does the background work until ctx ends.
func (s *Service) Run(ctx context.Context) {
	context.AfterFunc(ctx, s.storage.cancel)
	var group sync.WaitGroup
	group.Go(func() { s.catalog.Run(ctx) })
	group.Go(func() { s.followShards(ctx) })
	group.Go(func() {
		view, _ := s.options.Membership.GetView()
		s.storage.runProbes(ctx, ".probe-"+view.Self.String())
	})
	group.Go(func() { s.runSpoolUploads(ctx) })
	group.Go(func() { s.options.Spool.RunRepair(ctx, s.storage.mayLack) })
	group.Go(func() { s.runPurges(ctx) })
	group.Go(func() { s.runEarlierBans(ctx) })
	group.Wait()
}
