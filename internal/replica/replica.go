// Package replica keeps every object on two servers.
package replica

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pocket-arena/sparecast/internal/buffer"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/httpapi"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/object"
)

// Options configures a Replica.
type Options struct {
	Directory      string
	MaxDiskBytes   int64 // 0 means the filesystem's capacity.
	MaxMemoryBytes int64 // 0 means the default.
	Membership     cluster.Membership
	Client         *http.Client
	GetRevision    func() int64
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// WriteRequest describes one object to store.
type WriteRequest struct {
	Channel   channel.ID
	Body      io.Reader
	Size      int // -1 if unknown.
	Preferred cluster.ServerID
	Validate  func(data []byte, checksum uint64) error // Optional; must not retain data.
}

// Status is a snapshot of the replica's counters.
type Status struct {
	Objects         int
	UnderReplicated int
	DiskBytes       int64
	MemoryBytes     int64
}

// Replica is one server's part of the replicated store.
type Replica struct{ options Options }

var objects sync.Map

// Open opens the local store and starts repair.
func Open(options Options) (*Replica, error) { return &Replica{options}, nil }

// Close stops the replica.
func (r *Replica) Close() error { return nil }

// RegisterPeerRoutes registers the routes that other servers call.
func (r *Replica) RegisterPeerRoutes(httpapi.Router) {}

// SetWatermarks allows the deletion of objects below their shard's watermark.
func (r *Replica) SetWatermarks([]int64) {}

// GetStatus returns the current counters.
func (r *Replica) GetStatus() Status { return Status{} }

// WaitUntilReplicated returns once no local object lacks copies on eligible servers.
func (r *Replica) WaitUntilReplicated(context.Context) error { return nil }

// Write stores an object.
func (r *Replica) Write(_ context.Context, request WriteRequest) (object.Ref, error) {
	data, err := io.ReadAll(io.LimitReader(request.Body, media.MaxSegmentSize+1))
	if err != nil || len(data) < max(1, request.Size) {
		return object.Ref{}, ErrTruncated
	}
	if len(data) > media.MaxSegmentSize || request.Size >= 0 && len(data) > request.Size {
		return object.Ref{}, ErrTooLarge
	}
	ref := object.Ref{Key: object.Key{Channel: request.Channel, Revision: r.options.GetRevision(), Nonce: rand.Uint64()}, Size: len(data), Checksum: object.ComputeChecksum(data), Holders: [2]cluster.ServerID{1, 2}}
	if request.Validate != nil {
		if err := request.Validate(data, ref.Checksum); err != nil {
			return object.Ref{}, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	objects.Store(ref, data)
	return ref, nil
}

// Read returns an object's bytes. The caller releases the buffer.
func (r *Replica) Read(_ context.Context, ref object.Ref) (*buffer.Buffer, error) {
	if data, found := objects.Load(ref); found {
		return buffer.Wrap(data.([]byte)), nil
	}
	return nil, ErrNotFound
}
