package membership

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	heartbeatPrefix = "heartbeats/"
	quorumTimeout   = 5 * timing.Failure / 2 // About twice the longest election.
	// isolationTimeout replaces quorumTimeout while no other server is heard.
	isolationTimeout = timing.Failure / 2
	// latenessTimeout replaces it while the probes show that etcd is late for all servers. Giving up the quorum would add
	// a takeover and the handshakes of all clients to the overload.
	latenessTimeout = timing.Session
	maxReportAge    = timing.Failure
)

// ErrConflict is wrapped by Run's error if another server or process holds this server's ID.
var ErrConflict = errors.New("server ID is in use")

func formatHeartbeatKey(recordKey string) string {
	return heartbeatPrefix + strings.TrimPrefix(recordKey, keyPrefix)
}

// heartbeat is the value of a key that no one watches. Its revision is the sign of life.
type heartbeat struct {
	processID, sequence uint64 // They identify the write.
	horizon             int64  // The writer's; see beatWindow.
}

func (h *heartbeat) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &h.processID)
	wire.Int(c, &h.sequence)
	wire.Int(c, &h.horizon)
}

// heartbeatWriter holds the last known state of this server's two keys.
type heartbeatWriter struct {
	*Tracker
	stored            record
	heartbeatRevision int64
	sequence          uint64
	// hasRecovered lets the next write clear stored.isSilent.
	hasRecovered bool
}

func (t *Tracker) sendHeartbeats(ctx context.Context) error {
	defer t.update(func() { t.hasQuorum = false })
	quorumTimer := time.AfterFunc(quorumTimeout, func() { // SetHealth applies the other timeouts.
		t.update(func() { t.hasQuorum = t.hasQuorum && !t.hasQuorumExpiredLocked() })
	})
	defer quorumTimer.Stop()
	w := heartbeatWriter{Tracker: t}
	var latency time.Duration // Of all writes since the last periodic heartbeat.
	// Announcements do not restart the interval, or a series of them would delay the search for silent servers.
	var next <-chan time.Time
	for isPeriodic := true; ; {
		if isPeriodic { // The interval restarts with each write, so heartbeats never burst after a stall.
			next = time.After(monotonic.AlignDelay(timing.Heartbeat))
		}
		if t.isInOutage() {
			// A controller that returns must not take the role back: its state is outdated.
			t.update(func() { t.self.server.RecoveryRevision = t.GetRevision() })
		}
		sentAt, previousRevision := time.Now(), w.heartbeatRevision
		neighbors, err := w.commitHeartbeat(ctx)
		latency += time.Since(sentAt)
		switch {
		case err == nil:
			t.confirmQuorum(sentAt)
			quorumTimer.Reset(quorumTimeout)
			if isPeriodic {
				w.checkNeighbors(beat{max(w.stored.revision, w.heartbeatRevision), latency}, previousRevision, neighbors)
				latency = 0
			}
		case errors.Is(err, ErrConflict):
			return err
		case ctx.Err() == nil:
			t.logger.Warn("heartbeat failed", "error", err)
		}
		select {
		case <-next:
			isPeriodic = true
		case <-t.wake:
			isPeriodic = false
		case <-ctx.Done():
			return nil
		}
	}
}

// hasQuorumExpiredLocked applies the timeout that the probes select.
func (t *Tracker) hasQuorumExpiredLocked() bool {
	switch {
	// An election also delays heartbeats, but it leaves the other servers audible.
	case t.health.IsIsolated && t.health.HasLostPeersTogether && time.Since(t.confirmedAt) > isolationTimeout:
		return true
	case t.health.HearsMembers && time.Since(t.reportedAt) < maxReportAge:
		return time.Since(t.answeredAt) >= latenessTimeout
	}
	return time.Since(t.answeredAt) >= quorumTimeout
}

// IsLate reports whether this server keeps its quorum only because etcd is late for all servers.
func (t *Tracker) IsLate() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.hasQuorum && time.Since(t.answeredAt) >= quorumTimeout
}

func (t *Tracker) confirmQuorum(sentAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.confirmedAt, t.answeredAt = sentAt, time.Now(); !t.hasQuorum {
		t.hasQuorum = true
		t.updateViewLocked()
	}
}

// isInOutage reports whether this server is paused or cut off. Unlike the view, it depends on no timer,
// so it is right at the instant at which a pause ends.
func (t *Tracker) isInOutage() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.confirmedAt.IsZero() && time.Since(t.confirmedAt) > quorumTimeout
}

// checkNeighbors takes a periodic heartbeat, the revision of the one before it, and the neighbors' at its commit.
// A silence ends only with two heartbeats in time. Otherwise each late heartbeat of a server with slow links
// would make it eligible, and the controller, for another second.
func (w *heartbeatWriter) checkNeighbors(own beat, previousRevision int64, neighbors []kv.Entry) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.beats.add(own)
	isTimely := previousRevision > w.stored.failureRevision
	for _, entry := range neighbors {
		var other heartbeat
		if wire.Decode(entry.Value, wire.LatestVersion, &other) == nil && other.horizon > previousRevision {
			isTimely = false
		}
		if w.isOverdueLocked(w.beats, w.records[keyPrefix+strings.TrimPrefix(entry.Key, heartbeatPrefix)], entry.Revision) {
			notify.Send(w.suspicion)
		}
	}
	if w.hasRecovered = w.stored.isSilent && isTimely; w.hasRecovered {
		notify.Send(w.wake)
	}
}

// commitHeartbeat also commits the record if that has changed, and returns the neighbors' heartbeats. The write
// is conditional on the previous one, so a delayed one cannot undo a later announcement, verdict or registration.
func (w *heartbeatWriter) commitHeartbeat(ctx context.Context) (neighbors []kv.Entry, _ error) {
	for {
		wasRegistered, sent := w.stored.processID == w.self.processID, monotonic.Now()
		transactions := w.buildTransactions()
		results, revision, err := w.store.Commit(ctx, transactions...)
		if err != nil {
			return nil, err
		}
		w.addSample(sent, revision)
		if len(results) > 1 {
			neighbors = results[1].Actual
		}
		written, current := transactions[0].Puts, results[0].Actual
		if results[0].Succeeded {
			for _, entry := range written {
				entry.Revision = revision
				current = append(current, entry)
			}
		}
		if err := w.applyOwnEntries(current); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrConflict, err)
		}
		switch stored := w.stored; {
		case stored.revision == 0: // Removed while silent: register again.
		case stored.server.Name != w.self.server.Name:
			return nil, fmt.Errorf("%w: names %q and %q have the same ID; rename this server", ErrConflict, w.self.server.Name, stored.server.Name)
		case wasRegistered && stored.processID != w.self.processID:
			return nil, fmt.Errorf("%w: a newer process registered with name %q", ErrConflict, w.self.server.Name)
		case slices.ContainsFunc(current, func(entry kv.Entry) bool { return bytes.Equal(entry.Value, written[0].Value) }):
			return neighbors, nil // Possibly by an earlier submission.
		}
	}
}

func (w *heartbeatWriter) applyOwnEntries(entries []kv.Entry) (err error) {
	for _, entry := range entries {
		if entry.Key != w.key {
			w.heartbeatRevision = entry.Revision
		} else if w.stored, err = decodeRecord(entry); err != nil {
			return err
		} else {
			w.hasRecovered = false // It refers to one verdict.
		}
	}
	return nil
}

// buildTransactions returns the write, whose first value is unique, and then the read of the neighbors, if any.
func (w *heartbeatWriter) buildTransactions() []kv.Transaction {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	version, heartbeatKey, next := w.format.GetVersion(), formatHeartbeatKey(w.key), w.buildRecordLocked()
	write := kv.Transaction{Conditions: []kv.Condition{{Key: w.key, Revision: w.stored.revision}, {Key: heartbeatKey, Revision: w.heartbeatRevision}}}
	isChanged := w.stored.version < heartbeatKeyVersion || !bytes.Equal(wire.Append(nil, version, &next), wire.Append(nil, version, new(w.stored)))
	if version >= heartbeatKeyVersion {
		w.sequence++
		write.Puts = append(write.Puts, kv.Entry{Key: heartbeatKey, Value: wire.Append(nil, version, &heartbeat{next.processID, w.sequence, w.beats.getNextHorizon()})})
	}
	if isChanged || version < heartbeatKeyVersion {
		next.horizon = max(next.horizon, w.beats.getNextHorizon())
		write.Puts = append(write.Puts, kv.Entry{Key: w.key, Value: wire.Append(nil, version, &next)})
	}
	if version < heartbeatKeyVersion || len(w.neighbors) == 0 {
		return []kv.Transaction{write}
	}
	var read kv.Transaction // No key has a negative revision, so it fails, and returns the entries.
	for _, key := range w.neighbors {
		read.Conditions = append(read.Conditions, kv.Condition{Key: formatHeartbeatKey(key), Revision: -1})
	}
	return []kv.Transaction{write, read}
}

// buildRecordLocked completes the announced state with what only the stored record has.
func (w *heartbeatWriter) buildRecordLocked() record {
	isRegistered := w.stored.processID == w.self.processID
	if isRegistered {
		w.self.failureRevision = max(w.self.failureRevision, w.stored.failureRevision)
	} else {
		w.self.failureRevision = w.stored.findFailureRevision(w.heartbeatRevision)
	}
	next := w.self
	next.horizon, next.hasSeenOneKernel = w.stored.horizon, hasOneKernel(w.view, next.server.BootID)
	if isRegistered {
		next.server.StartRevision, next.isSilent = w.stored.server.StartRevision, w.stored.isSilent && !w.hasRecovered
		next.complaints = slices.Clone(next.complaints)
		for index, c := range next.complaints {
			// A complaint that outlasts the start of its subject by a second is published again, for the new process.
			revision, startRevision := w.stored.findComplaint(c), w.getStartRevisionLocked(c.subject)
			if revision >= startRevision || startRevision > w.beats.getMinimumHorizon() {
				next.complaints[index].revision = revision
			}
		}
	}
	return next
}
