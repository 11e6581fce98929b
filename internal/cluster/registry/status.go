package registry

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// All servers together write at most clusterFlushKeyCount status keys per statusFlushInterval, and
	// one at most maxFlushKeyCount. Statuses change most in a failover, when the store has the least room.
	statusFlushInterval  = timing.Failure / 2
	maxFlushKeyCount     = 100
	clusterFlushKeyCount = 300
	// inputRefreshInterval is the shortest interval between writes that only change measurements.
	inputRefreshInterval = timing.Housekeeping
	// inputIdleTimeout makes a server write a status again if the publisher may have been elsewhere.
	inputIdleTimeout = 3 * timing.Session
)

func getInputKey(id channel.ID) string      { return statusPrefix + id.String() + "/input" }
func getDisconnectKey(id channel.ID) string { return statusPrefix + id.String() + "/disconnect" }
func getEndKey(id channel.ID) string        { return statusPrefix + id.String() + "/end" }

// statusRecorder queues the newest value of each status key. A key keeps its position in the queue,
// so a channel that changes constantly does not starve the others.
type statusRecorder struct {
	mutex   sync.Mutex
	queue   []string
	pending map[string]any
	inputs  map[channel.ID]*recordedInput
}

type recordedInput struct {
	status           channel.InputStatus
	queuedAt, seenAt time.Time
}

func newStatusRecorder() statusRecorder {
	return statusRecorder{pending: map[string]any{}, inputs: map[channel.ID]*recordedInput{}}
}

func (s *statusRecorder) enqueueLocked(key string, value any) {
	if s.pending[key] == nil {
		s.queue = append(s.queue, key)
	}
	s.pending[key] = value
}

// RecordInput stores a channel's input status in the background. It may be called for every segment.
func (r *Registry) RecordInput(id channel.ID, status channel.InputStatus) {
	s, now := &r.statuses, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.inputs[id]; previous != nil && !previous.isOutdated(status, now) {
		previous.seenAt = now
		return
	}
	status.Warnings = slices.Clone(status.Warnings)
	s.inputs[id] = &recordedInput{status: status, queuedAt: now, seenAt: now}
	s.enqueueLocked(getInputKey(id), status)
}

func (previous *recordedInput) isOutdated(b channel.InputStatus, now time.Time) bool {
	a := previous.status
	isSimilar := func(x, y float64) bool { return math.Abs(x-y) <= 0.2*max(x, y) }
	hasDrifted := !isSimilar(float64(a.Bitrate), float64(b.Bitrate)) || !isSimilar(a.FrameRate, b.FrameRate) ||
		!isSimilar(a.KeyframeIntervalSeconds, b.KeyframeIntervalSeconds) || !isSimilar(a.SlowArrivalRate, b.SlowArrivalRate)
	a.FrameRate = b.FrameRate
	return a.Protocol != b.Protocol || a.Server != b.Server || a.Format != b.Format || a.LatencyMode != b.LatencyMode || !slices.Equal(a.Warnings, b.Warnings) ||
		a.IsKeyframeIntervalMinimum != b.IsKeyframeIntervalMinimum && !isSimilar(a.KeyframeIntervalSeconds, b.KeyframeIntervalSeconds) ||
		a.IsKeyframeIntervalMinimum && !b.IsKeyframeIntervalMinimum || (hasDrifted && now.Sub(previous.queuedAt) >= inputRefreshInterval)
}

// RecordDisconnect stores, in the background, why a publisher was disconnected or refused. broadcast is channel.Disconnect.Broadcast.
func (r *Registry) RecordDisconnect(id channel.ID, broadcast, reason string) {
	if id == 0 {
		return
	}
	r.statuses.mutex.Lock()
	defer r.statuses.mutex.Unlock()
	disconnect := channel.Disconnect{Time: time.Now().UTC(), Reason: fmt.Sprintf("%.300s", reason), Broadcast: broadcast}
	if r.statuses.enqueueLocked(getDisconnectKey(id), disconnect); broadcast != "" {
		r.statuses.enqueueLocked(getEndKey(id), disconnect)
	}
}

// RecordEnd stores, in the background, why broadcast has ended, for a publisher without a connection.
func (r *Registry) RecordEnd(id channel.ID, broadcast, reason string) {
	r.statuses.mutex.Lock()
	defer r.statuses.mutex.Unlock()
	r.statuses.enqueueLocked(getEndKey(id), channel.Disconnect{Time: time.Now().UTC(), Reason: reason, Broadcast: broadcast})
}

func (s *statusRecorder) takeBatch(maxCount int) map[string]any {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	idleLimit := time.Now().Add(-inputIdleTimeout)
	maps.DeleteFunc(s.inputs, func(_ channel.ID, input *recordedInput) bool { return input.seenAt.Before(idleLimit) })
	batch := map[string]any{}
	for _, key := range s.queue[:min(len(s.queue), maxCount)] {
		batch[key] = s.pending[key]
		delete(s.pending, key)
	}
	s.queue = s.queue[len(batch):]
	return batch
}

func (r *Registry) flushStatuses(ctx context.Context) {
	maxCount := maxFlushKeyCount
	if countServers := r.options.CountServers; countServers != nil {
		maxCount = min(maxCount, 1+clusterFlushKeyCount/max(1, countServers()))
	}
	batch := r.statuses.takeBatch(maxCount)
	var transaction kv.Transaction
	for key, status := range batch {
		if value, err := json.Marshal(status); err == nil {
			transaction.Puts = append(transaction.Puts, kv.Entry{Key: key, Value: value})
		} else {
			r.options.Logger.Error("cannot encode a channel status", "key", key, "error", err)
		}
	}
	if len(transaction.Puts) == 0 {
		return
	}
	if _, _, err := r.options.Store.Commit(ctx, transaction); err != nil {
		r.statuses.mutex.Lock()
		defer r.statuses.mutex.Unlock()
		for key, status := range batch {
			if r.statuses.pending[key] == nil {
				r.statuses.enqueueLocked(key, status)
			}
		}
	}
}

// PublisherStatus is what ingest last recorded about a channel.
type PublisherStatus struct {
	Input          *channel.InputStatus `json:"input,omitempty"`
	LastDisconnect *channel.Disconnect  `json:"last_disconnect,omitempty"`
	// LastEnd is the latest disconnect that has a Broadcast, so no refusal replaces it.
	LastEnd *channel.Disconnect `json:"-"`
}

// ReadPublisherStatus reads a channel's status from the store.
func (r *Registry) ReadPublisherStatus(ctx context.Context, id channel.ID) (status PublisherStatus, err error) {
	entries, _, err := r.options.Store.List(ctx, statusPrefix+id.String()+"/")
	if err != nil {
		return status, err
	}
	targets := map[string]any{getInputKey(id): &status.Input, getDisconnectKey(id): &status.LastDisconnect, getEndKey(id): &status.LastEnd}
	for _, entry := range entries {
		if target := targets[entry.Key]; target != nil {
			if err := json.Unmarshal(entry.Value, target); err != nil {
				return status, fmt.Errorf("decode %s: %w", entry.Key, err)
			}
		}
	}
	return status, nil
}
