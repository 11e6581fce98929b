package webhook

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// starvingKeyPrefix + channel.ID.String() exists from channel.EventStarving to channel.EventRecovered, so that a
	// shard's next owner repeats neither. Its value is the broadcast.
	starvingKeyPrefix = "v1/starving/"
	reportInterval    = 2 * timing.Failure
	// maxReportCount bounds a server's events of each kind in one reportInterval, which protects the store in a failover.
	maxReportCount = 100
	// refusalInterval is the least time between a server's refusal events for one channel. Anybody can cause a refusal.
	refusalInterval = timing.Housekeeping
)

// ReporterOptions configures a Reporter.
type ReporterOptions struct {
	// IsEnabled reports whether events have a receiver.
	IsEnabled func() bool
	// ListPublishers returns those of the owned shards, and IsLive covers the whole cluster.
	ListPublishers func() []channel.Publisher
	IsLive         func(channel.ID) bool
	Store          kv.Store
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Reporter adds the events about starving and refused publishers to the outbox.
type Reporter struct {
	options       ReporterOptions
	starvingCount prometheus.Gauge

	mutex     sync.Mutex
	starving  map[channel.ID]kv.Entry // Mirrors starvingKeyPrefix.
	refusals  []kv.Transaction
	refusedAt map[channel.ID]time.Duration
}

// NewReporter returns a reporter. Call Run to start it.
func NewReporter(options ReporterOptions) *Reporter {
	return &Reporter{
		options: options, starving: map[channel.ID]kv.Entry{}, refusedAt: map[channel.ID]time.Duration{},
		starvingCount: promauto.With(options.Registerer).NewGauge(prometheus.GaugeOpts{
			Name: "sparecast_publishers_starving", Help: "Live channels of this server's shards whose source is silent or slower than real time.",
		}),
	}
}

// RecordRefusal queues an event, unless the channel has had one recently. It does not block.
func (r *Reporter) RecordRefusal(target channel.Channel, reason string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isRecent := r.refusedAt[target.ID]; isRecent || len(r.refusals) >= maxReportCount || !r.options.IsEnabled() {
		return
	}
	r.refusedAt[target.ID] = monotonic.Now()
	event := encodeEvent(target.ID, channel.Event{Type: channel.EventRefused, Channel: target.Name, Reason: fmt.Sprintf("%.300s", reason)})
	r.refusals = append(r.refusals, kv.Transaction{Puts: []kv.Entry{event}})
}

func encodeEvent(id channel.ID, event channel.Event) kv.Entry {
	event.Version, event.ID, event.Time = channel.EventVersion, id.String()+"-"+strings.ToLower(rand.Text()), time.Now().UTC()
	value, _ := json.Marshal(event) // No field can fail.
	return kv.Entry{Key: channel.EventKeyPrefix + event.ID, Value: value}
}

// Run reports until ctx ends.
func (r *Reporter) Run(ctx context.Context) {
	var watch sync.WaitGroup // A deferred Wait would block a panic until ctx ends.
	watch.Go(func() { r.options.Store.Watch(ctx, starvingKeyPrefix, r.applyChange) })
	monotonic.Repeat(ctx, reportInterval, func() {
		transactions, refusalCount := r.buildTransactions(r.options.ListPublishers())
		if len(transactions) == 0 {
			return
		}
		if _, _, err := r.options.Store.Commit(ctx, transactions...); err != nil {
			r.options.Logger.Debug("recording the events about publishers failed; retrying", "error", err)
			return
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.refusals = r.refusals[refusalCount:]
	})
	watch.Wait()
}

func (r *Reporter) applyChange(change kv.Change) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if change.IsSnapshot {
		clear(r.starving)
	}
	for _, entry := range change.Entries {
		id, _ := channel.ParseID(strings.TrimPrefix(entry.Key, starvingKeyPrefix)) // Only this file writes the keys.
		if r.starving[id] = entry; entry.Revision == 0 {
			delete(r.starving, id)
		}
	}
}

// buildTransactions returns the transactions that are due. refusalCount of them are queued refusals.
func (r *Reporter) buildTransactions(publishers []channel.Publisher) (transactions []kv.Transaction, refusalCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	starvingCount, ended := 0, maps.Clone(r.starving)
	for _, p := range publishers {
		delete(ended, p.ID)
		if p.Pace == channel.PaceStarving {
			starvingCount++
		}
		if transaction, isDue := r.buildChangeTransaction(p); isDue && len(transactions) < maxReportCount {
			transactions = append(transactions, transaction)
		}
	}
	r.starvingCount.Set(float64(starvingCount))
	for id, entry := range ended {
		if !r.options.IsLive(id) && len(transactions) < maxReportCount {
			transactions = append(transactions, kv.Transaction{Conditions: []kv.Condition{{Key: entry.Key, Revision: entry.Revision}}, Deletes: []kv.Range{{Start: entry.Key}}})
		}
	}
	maps.DeleteFunc(r.refusedAt, func(_ channel.ID, at time.Duration) bool { return monotonic.Now()-at >= refusalInterval })
	return append(transactions, r.refusals...), len(r.refusals)
}

// buildChangeTransaction is conditional on the mirrored key and the epoch, so an outdated mirror or a former owner causes no event.
func (r *Reporter) buildChangeTransaction(p channel.Publisher) (transaction kv.Transaction, isDue bool) {
	stored, exists := r.starving[p.ID]
	key, wasStarving := starvingKeyPrefix+p.ID.String(), exists && string(stored.Value) == p.Broadcast
	event := channel.Event{Channel: p.Name, Broadcast: p.Broadcast}
	switch {
	case p.Pace == channel.PaceStarving && !wasStarving && r.options.IsEnabled():
		event.Type, event.Reason = channel.EventStarving, fmt.Sprintf("media arrives at %.2f of real time, and the last segment %.0f s ago", p.ArrivalRate, p.SilenceSeconds)
		transaction.Puts = []kv.Entry{{Key: key, Value: []byte(p.Broadcast)}}
	case p.Pace == channel.PaceSteady && exists:
		transaction.Deletes = []kv.Range{{Start: key}}
		if wasStarving && r.options.IsEnabled() {
			event.Type = channel.EventRecovered
		}
	default:
		return transaction, false
	}
	if transaction.Conditions = []kv.Condition{{Key: key, Revision: stored.Revision}, {Key: p.OwnerKey, Revision: p.Epoch}}; event.Type != "" {
		transaction.Puts = append(transaction.Puts, encodeEvent(p.ID, event))
	}
	return transaction, true
}
