package membership

import (
	"cmp"
	"context"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const keyPrefix = "servers/"

// formatKey keys a record by ID, so that colliding names compete for the same key.
func formatKey(name string) string { return keyPrefix + cluster.ComputeServerID(name).String() }

// record is the value of a server's key, which all servers watch. It is rewritten only when it changes:
// by its server, or by another that has found it silent.
type record struct {
	server     cluster.Server // State and Reason are not stored.
	processID  uint64         // Random; identifies the writes of one process.
	hasLeft    bool
	isDraining bool
	isSilent   bool // Set by another server, and cleared by this one; see silence.go.
	// failureRevision is that of the last heartbeat before the server's latest silence or crash, or 0.
	failureRevision int64
	// hasSeenOneKernel is set if all servers ran on the writer's kernel; see kernel.go.
	hasSeenOneKernel bool
	complaints       []complaint
	horizon          int64 // See format3.go.

	// Of the entry; not stored.
	revision int64
	version  byte
}

// complaint is a finding of the writer's probes; see package health.
type complaint struct {
	// subject is the writer itself while that finds itself at fault.
	subject cluster.ServerID
	// revision is that of the commit that first published the complaint. That commit itself has 0 here.
	revision int64
}

func (c *complaint) codeFields(codec *wire.Codec) {
	wire.Int(codec, &c.subject)
	wire.Int(codec, &c.revision)
}

// findComplaint returns the revision of the stored complaint that equals c otherwise, or 0.
func (r *record) findComplaint(c complaint) int64 {
	for _, stored := range r.complaints {
		if stored.subject == c.subject {
			return stored.revision
		}
	}
	return 0
}

func (r *record) isLive() bool { return r.revision != 0 && !r.hasLeft && !r.isSilent }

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
	if r.version = c.Version(); r.version < heartbeatKeyVersion {
		r.codeAccusations(c)
		return
	}
	wire.Bool(c, &r.isSilent)
	wire.Int(c, &r.failureRevision)
	wire.Slice(c, &r.complaints, (*complaint).codeFields)
	wire.Fixed(c, &r.server.BootID)
	wire.Bool(c, &r.hasSeenOneKernel)
	wire.Int(c, &r.server.Derating)
}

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
	for index, c := range r.complaints {
		r.complaints[index].revision = cmp.Or(c.revision, entry.Revision)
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
