package membership

// Silence is measured in the store's own progress, never by a timer: a server is silent once a neighbor has
// committed a second's worth of heartbeats after its last one. An election, a pause of the observer or a lagging
// watch therefore never makes a peer appear silent. The neighbor writes the verdict into the server's record, on
// the condition that no heartbeat has arrived meanwhile.

import (
	"context"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	silentIntervalCount = int(timing.Failure / timing.Heartbeat)
	// maxExtraIntervalCount covers a heartbeat that takes until its server gives up the quorum.
	maxExtraIntervalCount = int(quorumTimeout / timing.Heartbeat)
)

// beatWindow holds this server's latest periodic heartbeats, oldest first.
type beatWindow []beat

type beat struct {
	revision int64
	latency  time.Duration // Of all writes since the previous one, also the failed ones.
}

func (w *beatWindow) add(b beat) {
	*w = append(*w, b)
	*w = (*w)[max(0, len(*w)-1-silentIntervalCount-maxExtraIntervalCount):]
}

// getMinimumHorizon returns the revision of the heartbeat silentIntervalCount intervals ago, or 0.
func (w beatWindow) getMinimumHorizon() int64 {
	if len(w) <= silentIntervalCount {
		return 0
	}
	return w[len(w)-1-silentIntervalCount].revision
}

// getHorizon returns the revision before which a server's last heartbeat makes it silent, or 0. When a slow store
// recovers, another server's heartbeat may still wait as long as this one's did, so that time is added.
func (w beatWindow) getHorizon() int64 {
	extraCount := 0
	for index, b := range slices.Backward(w) {
		if count := min(maxExtraIntervalCount, int(b.latency/timing.Heartbeat)); len(w)-1-index <= silentIntervalCount+count {
			extraCount = max(extraCount, count)
		}
	}
	return w[:max(0, len(w)-extraCount)].getMinimumHorizon()
}

// getNextHorizon is getHorizon as of the heartbeat that is about to be committed.
func (w beatWindow) getNextHorizon() int64 { return append(slices.Clip(w), beat{}).getHorizon() }

// findFailureRevision returns failureRevision for the case that the server's process has just failed.
func (r *record) findFailureRevision(heartbeatRevision int64) int64 {
	if !r.isLive() {
		return r.failureRevision
	}
	return max(r.revision, heartbeatRevision)
}

// isOverdueLocked allows for no slow store if the server also fails its probes.
func (t *Tracker) isOverdueLocked(beats beatWindow, stored record, heartbeatRevision int64) bool {
	horizon := beats.getHorizon()
	if slices.Contains(t.health.Accusations[t.view.Self], stored.server.ID) {
		horizon = beats.getMinimumHorizon()
	}
	return stored.isLive() && stored.server.ID != t.view.Self && max(stored.revision, heartbeatRevision) < horizon
}

// runSilenceSearches runs beside the heartbeats, which must not wait for it.
func (t *Tracker) runSilenceSearches(ctx context.Context) {
	for {
		select {
		case <-t.suspicion:
		case <-ctx.Done():
			return
		}
		if err := t.markSilentServers(ctx); err != nil && ctx.Err() == nil {
			t.logger.Warn("marking silent servers failed", "error", err)
		}
	}
}

// markSilentServers checks all servers, because one that is silent may have failed together with its other neighbors.
func (t *Tracker) markSilentServers(ctx context.Context) error {
	t.mutex.Lock()
	beats := slices.Clone(t.beats) // A later horizon would be newer than the list.
	t.mutex.Unlock()
	entries, _, err := t.store.List(ctx, heartbeatPrefix)
	if err != nil {
		return err
	}
	revisions := map[string]int64{}
	for _, entry := range entries {
		revisions[entry.Key] = entry.Revision
	}
	var verdicts []kv.Transaction
	t.mutex.Lock()
	for key, stored := range t.records {
		if heartbeatKey := formatHeartbeatKey(key); t.isOverdueLocked(beats, stored, revisions[heartbeatKey]) {
			stored.failureRevision = stored.findFailureRevision(revisions[heartbeatKey])
			stored.isSilent = true
			verdicts = append(verdicts, kv.Transaction{
				Conditions: []kv.Condition{{Key: key, Revision: stored.revision}, {Key: heartbeatKey, Revision: revisions[heartbeatKey]}},
				Puts:       []kv.Entry{{Key: key, Value: wire.Append(nil, t.format.GetVersion(), &stored)}},
			})
		}
	}
	t.mutex.Unlock()
	if len(verdicts) > 0 {
		_, _, err = t.store.Commit(ctx, verdicts...)
	}
	return err
}
