// Package usage keeps each pool's core-seconds in the metadata store (journal/pool-usage.md).
//
// A server adds a batch of spans to its own record of the pool, in a transaction that is conditional on that record
// and stores the batch's ID in it. So a batch counts once, however often and late it is submitted.
package usage

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/scheduling/lending"
)

const (
	// keyPrefix + POOL has the records "/servers/NAME" with recent spans, and "/days/DATE" with all older ones.
	// "/sources/DATE/SOURCE" has what other clusters recorded, from their backups.
	keyPrefix = "v1/usage/"
	// Interval is the length of a new span, and what a crash loses.
	Interval = 5 * time.Second
	// maxPoolsPerFlush bounds the load on the store. Further pools wait for their turn.
	maxPoolsPerFlush = 20
	// Retention is how long the records of a pool that is still in use are kept.
	Retention = 400 * 24 * time.Hour
)

var errConflict = errors.New("another write came first")

// Options configures a Ledger.
type Options struct {
	ServerName string
	// TakeUsage returns the usage by pool since its previous call.
	TakeUsage func() map[string]lending.CoreSeconds
	GetTime   func() time.Time
	// RunListing, if set, decides when a read may decode up to Retention of records.
	RunListing func(ctx context.Context, work func()) error
	Store      kv.Store
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type record struct {
	BatchID string `json:"batch_id,omitempty"`
	Spans   []span `json:"spans"`
}

// Ledger records one server's usage, and reads the cluster's.
type Ledger struct {
	options Options
	totals  *prometheus.CounterVec

	mutex     sync.Mutex
	collected map[string][]span // By pool.

	flushing chan struct{} // Semaphore for batches.
	// batches holds, by pool, what may or may not be stored. It stays unchanged until that is known.
	batches map[string]record
}

// New returns a ledger. Call Run to start it.
func New(options Options) *Ledger {
	return &Ledger{
		options: options, collected: map[string][]span{}, batches: map[string]record{}, flushing: make(chan struct{}, 1),
		totals: promauto.With(options.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "sparecast_pool_core_seconds_total", Help: "Slot time of this server's workers, by kind: lent, used or discarded.",
		}, []string{"pool", "kind"}),
	}
}

// Run records until ctx ends. During an outage of the store, spans wait in memory.
func (l *Ledger) Run(ctx context.Context) {
	var flushes sync.WaitGroup
	defer flushes.Wait()
	monotonic.RepeatAligned(ctx, func() time.Duration { return Interval }, func() {
		l.collectUsage(l.options.GetTime().Round(Interval))
		flushes.Go(func() {
			flushCtx, cancel := context.WithTimeout(ctx, Interval)
			defer cancel()
			l.flushPools(flushCtx, maxPoolsPerFlush)
		})
	})
}

// Flush records what remains before a stop.
func (l *Ledger) Flush(ctx context.Context) {
	l.collectUsage(l.options.GetTime().Truncate(Interval).Add(Interval))
	l.flushPools(ctx, 1<<20)
}

func (l *Ledger) collectUsage(end time.Time) {
	usages := l.options.TakeUsage()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for pool, usage := range usages {
		l.collected[pool] = mergeSpans(append(l.collected[pool], span{end.Add(-Interval).Unix(), end.Unix(), roundToMilliseconds(usage)}), end)
		for kind, seconds := range map[string]float64{"lent": usage.Lent, "used": usage.Used, "discarded": usage.Discarded} {
			l.totals.WithLabelValues(pool, kind).Add(seconds)
		}
	}
}

// flushPools stores the batches that have waited longest.
func (l *Ledger) flushPools(ctx context.Context, maxCount int) {
	select {
	case l.flushing <- struct{}{}:
		defer func() { <-l.flushing }()
	case <-ctx.Done():
		return
	}
	l.mutex.Lock()
	for _, pool := range slices.SortedFunc(maps.Keys(l.collected), func(a, b string) int { return cmp.Compare(l.collected[a][0].Start, l.collected[b][0].Start) }) {
		if _, isPending := l.batches[pool]; !isPending && len(l.batches) < maxCount {
			l.batches[pool] = record{rand.Text(), l.collected[pool]}
			delete(l.collected, pool)
		}
	}
	l.mutex.Unlock()
	for pool, batch := range l.batches {
		err := l.storeBatch(ctx, pool, batch)
		for errors.Is(err, errConflict) { // All servers move spans to the same day's record.
			err = l.storeBatch(ctx, pool, batch)
		}
		if err == nil {
			delete(l.batches, pool)
		} else {
			l.options.Logger.Debug("recording a pool's usage failed; retrying", "pool", pool, "error", err)
		}
	}
}

// readRecord makes transaction conditional on the record.
func (l *Ledger) readRecord(ctx context.Context, transaction *kv.Transaction, key string) (stored record, _ error) {
	entry, _, err := l.options.Store.Get(ctx, key)
	transaction.Conditions = append(transaction.Conditions, kv.Condition{Key: key, Revision: entry.Revision})
	if err != nil || entry.Revision == 0 {
		return stored, err
	}
	return stored, json.Unmarshal(entry.Value, &stored)
}

func putRecord(transaction *kv.Transaction, key string, value record) {
	data, _ := json.Marshal(value) // Its numbers are finite.
	transaction.Puts = append(transaction.Puts, kv.Entry{Key: key, Value: data})
}

func formatDayKey(pool string, instant time.Time) string {
	return keyPrefix + pool + "/days/" + instant.UTC().Format(time.DateOnly)
}

// storeBatch also moves the server's old spans to the days' records, each minute.
func (l *Ledger) storeBatch(ctx context.Context, pool string, batch record) error {
	var transaction kv.Transaction
	key, now := keyPrefix+pool+"/servers/"+l.options.ServerName, l.options.GetTime()
	stored, err := l.readRecord(ctx, &transaction, key)
	if err != nil || stored.BatchID == batch.BatchID {
		return err
	}
	spansByKey := map[string][]span{}
	for _, s := range mergeSpans(append(stored.Spans, batch.Spans...), now) {
		spanKey := key
		if start := time.Unix(s.Start, 0); now.Sub(start) >= recentAge {
			spanKey = formatDayKey(pool, start)
		}
		spansByKey[spanKey] = append(spansByKey[spanKey], s)
	}
	putRecord(&transaction, key, record{batch.BatchID, spansByKey[key]})
	delete(spansByKey, key)
	for dayKey, spans := range spansByKey {
		day, err := l.readRecord(ctx, &transaction, dayKey)
		if err != nil {
			return err
		}
		putRecord(&transaction, dayKey, record{Spans: mergeSpans(append(day.Spans, spans...), now)})
		// One new day ends one old one, so a clock that has jumped does not erase the history.
		if oldKey := formatDayKey(pool, time.Unix(spans[0].Start, 0).Add(-Retention)); day.Spans == nil && spansByKey[oldKey] == nil {
			restored := formatRestoredKey(pool, time.Unix(spans[0].Start, 0).Add(-Retention), "")
			transaction.Deletes = append(transaction.Deletes, kv.Range{Start: oldKey}, kv.Range{Start: restored, End: restored + "\xff"})
		}
	}
	results, _, err := l.options.Store.Commit(ctx, transaction)
	if err == nil && !results[0].Succeeded {
		return errConflict
	}
	return err
}

// ReadUsage returns a pool's usage in the whole cluster from one instant to another.
func (l *Ledger) ReadUsage(ctx context.Context, pool string, from, to time.Time) (total lending.CoreSeconds, _ error) {
	entries, _, err := l.options.Store.List(ctx, keyPrefix+pool+"/")
	if err != nil {
		return total, err
	}
	var decodingErr error
	if decode := func() { total, decodingErr = sumUsage(entries, pool, from, to) }; l.options.RunListing == nil {
		decode()
	} else if err := l.options.RunListing(ctx, decode); err != nil {
		return lending.CoreSeconds{}, err
	}
	return total, decodingErr
}

func sumUsage(entries []kv.Entry, pool string, from, to time.Time) (total lending.CoreSeconds, _ error) {
	firstKey, lastKey := formatDayKey(pool, from.Add(-time.Hour)), formatDayKey(pool, to)
	for _, entry := range entries {
		if isDay := entry.Key < keyPrefix+pool+"/servers/"; isDay && (entry.Key < firstKey || entry.Key > lastKey) {
			continue
		}
		var stored record
		if err := json.Unmarshal(entry.Value, &stored); err != nil {
			return total, fmt.Errorf("decode %s: %w", entry.Key, err)
		}
		for _, s := range stored.Spans {
			total = total.Add(s.CoreSeconds, s.computeShare(from, to))
		}
	}
	return roundToMilliseconds(total), nil
}
