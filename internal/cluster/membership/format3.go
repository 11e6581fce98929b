package membership

// Before heartbeatKeyVersion, every heartbeat rewrites the record, and no one stores a verdict. The record has the
// writer's horizon, and a server whose record is older than any horizon is silent. This file converts such records.

import (
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// heartbeatKeyVersion is the format version from which heartbeats have their own keys.
const heartbeatKeyVersion = 4

// codeAccusations gives all complaints the same revision, so that they rank by their subjects.
func (r *record) codeAccusations(c *wire.Codec) {
	if c.Version() < 2 {
		wire.Int(c, new(int64)) // The latency of the writer's heartbeats.
		return
	}
	var accused []cluster.ServerID
	for _, complaint := range r.complaints {
		accused = append(accused, complaint.subject)
	}
	wire.Slice(c, &accused, func(id *cluster.ServerID, c *wire.Codec) { wire.Int(c, id) })
	if c.IsDecoding() {
		for _, id := range accused {
			r.complaints = append(r.complaints, complaint{subject: id, revision: 1})
		}
	}
}

// inheritSilenceLocked sets the fields that stored lacks. A silence ends with the second timely heartbeat.
func (t *Tracker) inheritSilenceLocked(stored *record, previous record) {
	stored.failureRevision = previous.failureRevision
	switch stored.processID {
	case previous.processID:
		stored.isSilent = previous.revision < t.horizon
	case t.self.processID: // The watch may start too late to see the earlier process.
		stored.failureRevision = t.self.failureRevision
	default:
		stored.failureRevision = previous.findFailureRevision(0)
	}
}

func (t *Tracker) applyHorizonLocked() {
	for key, stored := range t.records {
		if stored.version < heartbeatKeyVersion && stored.isLive() && stored.revision < t.horizon {
			stored.isSilent, stored.failureRevision = true, stored.revision
			t.storeRecordLocked(key, stored)
		}
	}
}
