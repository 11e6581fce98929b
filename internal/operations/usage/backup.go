package usage

// Each cluster's own usage is a source with a random ID. A source's usage of a day only grows, so a restore keeps
// the larger of two versions. No span counts twice, whichever backups are restored, and however often.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

const (
	// sourceKey holds the ID of this cluster's source.
	sourceKey = "v1/usage-source"
	// restoredDirectory sorts after "/servers/", so that ReadUsage of every release adds its records.
	restoredDirectory = "/sources/"
	maxRestoreBatch   = 100
	maxSpansPerDay    = 1000
)

// Day is the usage of one pool in one source, in the spans that start on one day.
type Day struct {
	Pool   string `json:"pool"`
	Source string `json:"source"`
	Spans  []span `json:"spans"`
}

func formatRestoredKey(pool string, instant time.Time, source string) string {
	return keyPrefix + pool + restoredDirectory + instant.UTC().Format(time.DateOnly) + "/" + source
}

func (d Day) formatKey() string {
	return formatRestoredKey(d.Pool, time.Unix(d.Spans[0].Start, 0), d.Source)
}

func sumSpans(spans []span) (seconds float64) {
	for _, s := range spans {
		seconds += s.Lent + s.Used + s.Discarded
	}
	return seconds
}

var sourcePattern = regexp.MustCompile(`^[A-Z0-9]{1,32}$`)

// ValidateBackup checks the result of CreateBackup.
func ValidateBackup(days []Day) error {
	isSeen := map[string]bool{}
	for index, day := range days {
		isInvalid := func(s span) bool {
			return s.Start < 0 || s.End <= s.Start || s.End > math.MaxUint32 || min(s.Lent, s.Used, s.Discarded) < 0 || max(s.Lent, s.Used, s.Discarded) > math.MaxInt64
		}
		if channel.ValidateName("pool", day.Pool) != nil || !sourcePattern.MatchString(day.Source) ||
			len(day.Spans) == 0 || len(day.Spans) > maxSpansPerDay || slices.ContainsFunc(day.Spans, isInvalid) || isSeen[day.formatKey()] {
			return fmt.Errorf("usage[%d] needs a valid pool and source, a unique day, and 1 to %d spans that end after their start and have no negative value", index, maxSpansPerDay)
		}
		isSeen[day.formatKey()] = true
	}
	return nil
}

// readSource creates the ID at its first use.
func (l *Ledger) readSource(ctx context.Context) (string, error) {
	for {
		entry, _, err := l.options.Store.Get(ctx, sourceKey)
		if err != nil || entry.Revision != 0 {
			return string(entry.Value), err
		}
		creation := kv.Transaction{Conditions: []kv.Condition{{Key: sourceKey}}, Puts: []kv.Entry{{Key: sourceKey, Value: []byte(rand.Text())}}}
		if _, _, err := l.options.Store.Commit(ctx, creation); err != nil {
			return "", err
		}
	}
}

// CreateBackup returns the stored usage of pools.
func (l *Ledger) CreateBackup(ctx context.Context, pools []string) (days []Day, _ error) {
	ownSource, now := "", l.options.GetTime()
	for _, pool := range pools {
		entries, _, err := l.options.Store.List(ctx, keyPrefix+pool+"/")
		if err == nil && len(entries) > 0 && ownSource == "" {
			ownSource, err = l.readSource(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("read the usage of pool %q: %w", pool, err)
		}
		daysByKey := map[string]*Day{}
		for _, entry := range entries {
			var stored record
			if err := json.Unmarshal(entry.Value, &stored); err != nil {
				return nil, fmt.Errorf("decode %s: %w", entry.Key, err)
			}
			source := ownSource
			if strings.HasPrefix(entry.Key, keyPrefix+pool+restoredDirectory) {
				source = path.Base(entry.Key)
			}
			for _, s := range stored.Spans {
				key := formatRestoredKey(pool, time.Unix(s.Start, 0), source)
				daysByKey[key] = cmp.Or(daysByKey[key], &Day{Pool: pool, Source: source})
				daysByKey[key].Spans = append(daysByKey[key].Spans, s)
			}
		}
		for _, key := range slices.Sorted(maps.Keys(daysByKey)) {
			day := daysByKey[key]
			days = append(days, Day{day.Pool, day.Source, mergeSpans(day.Spans, now)})
		}
	}
	return days, nil
}

// RestoreBackup adds the valid days of other sources. It commits in batches, and can be repeated.
func (l *Ledger) RestoreBackup(ctx context.Context, days []Day) error {
	if len(days) == 0 {
		return nil
	}
	ownSource, err := l.readSource(ctx)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(slices.DeleteFunc(slices.Clone(days), func(day Day) bool { return day.Source == ownSource }), maxRestoreBatch) {
		if err := l.restoreBatch(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) restoreBatch(ctx context.Context, days []Day) error {
	// A failed transaction returns the records, so the first one assumes that none exists.
	for entries := make([]kv.Entry, len(days)); ; {
		var transaction kv.Transaction
		for index, day := range days {
			var stored record
			if entry := entries[index]; entry.Revision != 0 {
				if err := json.Unmarshal(entry.Value, &stored); err != nil {
					return fmt.Errorf("decode %s: %w", entry.Key, err)
				}
			}
			transaction.Conditions = append(transaction.Conditions, kv.Condition{Key: day.formatKey(), Revision: entries[index].Revision})
			if sumSpans(day.Spans) > sumSpans(stored.Spans) {
				putRecord(&transaction, day.formatKey(), record{Spans: day.Spans})
			}
		}
		results, _, err := l.options.Store.Commit(ctx, transaction)
		if err != nil || results[0].Succeeded {
			return err
		}
		entries = results[0].Actual
	}
}
