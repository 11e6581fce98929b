package membership

import (
	"context"
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const keyPrefix = "servers/"

// formatKey keys a record by ID, so that colliding names compete for the same key.
func formatKey(name string) string { return keyPrefix + cluster.ComputeServerID(name).String() }

// record is the value of a server's key. Every heartbeat rewrites it.
type record struct {
	server     cluster.Server // State and Reason are not stored.
	processID  uint64         // Random; identifies the writes of one process.
	hasLeft    bool
	isDraining bool
	// hasSeenOneKernel is set if all servers ran on the writer's kernel; see kernel.go.
	hasSeenOneKernel bool
	// horizon is the revision of one of the writer's heartbeats, at least silentIntervalCount
	// intervals ago. A server whose record is older than any horizon is silent.
	horizon  int64
	accused  []cluster.ServerID // See package health. It includes the writer while that finds itself at fault.
	revision int64              // Revision of the entry; not stored.
	// endsSilence is set by the watch on a process's first heartbeat after it was silent; not stored.
	endsSilence bool
}

func (r *record) CodeFields(c *wire.Codec) {
	wire.Bytes(c, &r.server.Name)
	wire.Bytes(c, &r.server.Zone)
	wire.Bytes(c, &r.server.PeerURL)
	wire.Bytes(c, &r.server.PublicURL)
	wire.Int(c, &r.server.StartRevision)
	wire.Int(c, &r.server.RecoveryRevision)
	wire.Bool(c, &r.isDraining)
	wire.Fixed(c, &r.processID)
	wire.Bool(c, &r.hasLeft)
	wire.Int(c, &r.horizon)
	if c.Version() < 2 {
		wire.Int(c, new(int64)) // The latency of the writer's heartbeats.
		return
	}
	wire.Slice(c, &r.accused, func(id *cluster.ServerID, c *wire.Codec) { wire.Int(c, id) })
	if c.Version() >= 4 {
		wire.Fixed(c, &r.server.BootID)
		wire.Bool(c, &r.hasSeenOneKernel)
		wire.Int(c, &r.server.Derating)
	}
}

func (r *record) accusesItself() bool { return slices.Contains(r.accused, r.server.ID) }

// decodeRecord returns the zero record for an absent entry.
func decodeRecord(entry kv.Entry) (record, error) {
	r := record{revision: entry.Revision}
	if entry.Revision == 0 {
		return r, nil
	}
	if err := wire.Decode(entry.Value, wire.LatestVersion, &r); err != nil {
		return r, fmt.Errorf("decode key %q: %w", entry.Key, err)
	}
	r.server.ID = cluster.ComputeServerID(r.server.Name)
	if r.server.StartRevision == 0 { // The registering write cannot contain its own revision.
		r.server.StartRevision = entry.Revision
	}
	return r, nil
}

// ListRegistered returns the servers that have a record, live or not, for a caller that has not registered itself.
func ListRegistered(ctx context.Context, store kv.Store) (servers []cluster.Server, err error) {
	entries, _, err := store.List(ctx, keyPrefix)
	for _, entry := range entries {
		if stored, err := decodeRecord(entry); err == nil { // A Tracker logs and ignores the others too.
			servers = append(servers, stored.server)
		}
	}
	return servers, err
}
