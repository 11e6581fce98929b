package membership

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	silentIntervalCount = int(timing.Failure / timing.Heartbeat)
	quorumTimeout       = 5 * timing.Failure / 2 // About twice the longest election.
	// isolationTimeout replaces quorumTimeout while no other server is heard.
	isolationTimeout = timing.Failure / 2
)

// ErrConflict is wrapped by Run's error if another server or process holds this server's ID.
var ErrConflict = errors.New("server ID is in use")

func (t *Tracker) sendHeartbeats(ctx context.Context) error {
	dropQuorum := func() { t.update(func() { t.hasQuorum = false }) }
	defer dropQuorum()
	quorumTimer := time.AfterFunc(quorumTimeout, dropQuorum)
	defer quorumTimer.Stop()
	var (
		stored    record  // The last known state of this server's key.
		revisions []int64 // Of the latest periodic heartbeats.
	)
	for isPeriodic := true; ; {
		// The interval restarts with each write, so heartbeats never burst after a stall.
		next := time.After(timing.Heartbeat)
		if t.isInOutage() {
			// A controller that returns must not take the role back: its state is outdated.
			t.update(func() { t.self.server.RecoveryRevision = t.GetRevision() })
		}
		sentAt := time.Now()
		err := t.writeRecord(ctx, &stored)
		switch {
		case err == nil:
			if isPeriodic {
				revisions = append(revisions, stored.revision)
			}
			quorumTimer.Reset(quorumTimeout)
			t.update(func() {
				t.hasQuorum, t.confirmedAt = true, sentAt
				if len(revisions) == silentIntervalCount {
					t.self.horizon, revisions = revisions[0], revisions[1:]
				}
			})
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

// isInOutage reports whether this server is paused or cut off. Unlike the view, it depends on no timer,
// so it is right at the instant at which a pause ends.
func (t *Tracker) isInOutage() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.confirmedAt.IsZero() && time.Since(t.confirmedAt) > quorumTimeout
}

// writeRecord commits this server's record and updates stored. The write is conditional on the
// previous one, so a delayed heartbeat cannot undo a later announcement or registration.
func (t *Tracker) writeRecord(ctx context.Context, stored *record) error {
	for {
		t.mutex.Lock()
		self := t.self
		self.hasSeenOneKernel = hasOneKernel(t.view, self.server.BootID)
		t.mutex.Unlock()
		isRegistered := stored.processID == self.processID
		if isRegistered {
			self.server.StartRevision = stored.server.StartRevision
		}
		self.horizon = max(self.horizon, stored.horizon)
		written := kv.Entry{Key: t.key, Value: wire.Append(nil, t.format.GetVersion(), &self)}
		sent := monotonic.Now()
		results, revision, err := t.store.Commit(ctx, kv.Transaction{
			Conditions: []kv.Condition{{Key: t.key, Revision: stored.revision}},
			Puts:       []kv.Entry{written},
		})
		if err != nil {
			return err
		}
		t.addSample(sent, revision)
		written.Revision = revision
		current := written
		if !results[0].Succeeded {
			current = results[0].Actual[0]
		}
		if *stored, err = decodeRecord(current); err != nil {
			return fmt.Errorf("%w: %w", ErrConflict, err)
		}
		switch {
		case string(current.Value) == string(written.Value): // Possibly by an earlier submission.
			return nil
		case current.Revision == 0: // Removed while silent: register again.
		case stored.server.Name != self.server.Name:
			return fmt.Errorf("%w: names %q and %q have the same ID; rename this server", ErrConflict, self.server.Name, stored.server.Name)
		case isRegistered && stored.processID != self.processID:
			return fmt.Errorf("%w: a newer process registered with name %q", ErrConflict, self.server.Name)
		case stored.processID != self.processID: // The watch may start too late to see the earlier process.
			t.update(func() { t.recordFailureLocked(*stored) })
		}
	}
}
