package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

const (
	defaultMaxWorkers   = 10_000
	defaultBufferBytes  = 1 << 30
	defaultSpooledBytes = 256 << 20
)

// Pools decides which workers may join.
type Pools interface {
	// AuthenticateWorker returns the pool of a join token. Errors other than
	// registry.ErrInvalidToken and registry.ErrPoolDisabled are temporary.
	AuthenticateWorker(ctx context.Context, token string) (pool string, err error)
	IsPoolEnabled(pool string) bool
}

// Objects is the replicated store.
type Objects interface {
	Allocate(size int) (*buffer.Buffer, error)
	Receive(body io.Reader, size int) (*buffer.Buffer, error)
	Write(ctx context.Context, request replica.WriteRequest) (object.Ref, error)
	ReadInput(ctx context.Context, ref object.Ref) (*buffer.Buffer, error)
}

// JobOwner reaches the current owner of a job's shard, on any server. Its errors wrap job.ErrClosed
// if the job is decided or past its deadline.
type JobOwner interface {
	// GetOwner returns the probable owner, or 0.
	GetOwner(id channel.ID) cluster.ServerID
	CheckJob(ctx context.Context, id job.ID) error
	AcceptResult(ctx context.Context, result job.Result) error
	AcceptPartResults(ctx context.Context, results []job.PartResult) (job.PartReceipt, error)
	RejectInput(ctx context.Context, id job.ID) error
}

// RevisionClock relates the metadata store's revisions to this server's time.
type RevisionClock interface {
	GetRevision() int64
	// GetRevisionAt returns the newest revision that was known at least age ago, or 0.
	GetRevisionAt(age time.Duration) int64
}

// Options configure a Dispatcher.
type Options struct {
	// Secret signs job capabilities. It is the same on all servers, and has at least 16 bytes.
	Secret     []byte
	Encoder    encoder.Settings
	Results    encoder.Format // For Encoder.Kind.
	Membership cluster.Membership
	Clock      RevisionClock
	Pools      Pools
	Objects    Objects
	PeerClient *http.Client

	// The remaining fields are optional.

	// Thumbnails makes the dispatcher ask workers for those.
	Thumbnails Thumbnails
	// GetEncoder replaces Encoder, with the same Kind. Workers with other settings reconnect, a few at a time.
	GetEncoder func() encoder.Settings
	// GetEfforts returns the efforts that channels may be switched to.
	GetEfforts func() shedding.Efforts
	// GetSaturation describes the load of this server's cores, disk and link. With a Bottleneck, the server sheds.
	GetSaturation func() shedding.Saturation
	// HasLongQueues, if set, reports whether the links or cores are too full for hedges, short slices and the usual rate
	// of checks. It is called for each message to a worker.
	HasLongQueues func() bool
	// HasClusterStatus reports whether a server that has just started knows the quarantines, and may admit workers.
	HasClusterStatus func() bool
	// BufferBytes is the memory of Objects. Incomplete uploads may reserve an eighth of it, and the slices of
	// incomplete jobs may hold half. 0 selects 1 GiB.
	BufferBytes int
	// MaxSpooledBytes bounds the heap of the other incomplete uploads. 0 selects 256 MiB.
	MaxSpooledBytes int
	MaxWorkers      int // Sessions on this server; 0 selects 10,000.
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
}

func (o *Options) applyDefaults() error {
	switch {
	case o.Results.Validate == nil || o.Membership == nil || o.Clock == nil || o.Pools == nil || o.Objects == nil || o.PeerClient == nil:
		return errors.New("options Results, Membership, Clock, Pools, Objects and PeerClient are required")
	case o.Encoder.Kind == "":
		return errors.New("option Encoder.Kind is empty")
	case o.MaxWorkers < 0:
		return fmt.Errorf("option MaxWorkers is %d, expected at least 0", o.MaxWorkers)
	case o.MaxWorkers == 0:
		o.MaxWorkers = defaultMaxWorkers
	}
	o.BufferBytes, o.MaxSpooledBytes = cmp.Or(o.BufferBytes, defaultBufferBytes), cmp.Or(o.MaxSpooledBytes, defaultSpooledBytes)
	if o.GetEncoder == nil {
		o.GetEncoder = func() encoder.Settings { return o.Encoder }
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	return nil
}
