package registry

import (
	"cmp"
	"hash/crc32"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

const (
	fencePrefix = settingsPrefix + "fences/"
	// fenceBucketCount is part of the stored format.
	fenceBucketCount = 256
	// fenceRetention is how long the mirror remembers a fence by name. Afterwards it applies to its whole bucket.
	fenceRetention = 10 * time.Minute
)

// fenceTable records the requests that found their result already in place, and so replaced no record.
// They must supersede a delayed write all the same. Their names share one key for each hash bucket, which
// holds only the names of its last commit, so a bulk request stays cheap and the store does not grow.
type fenceTable struct {
	table[[]string]
	buckets [fenceBucketCount]fenceBucket // The mirror's mutex guards them.
}

// fenceBucket holds the times at which the mirror applied fences.
type fenceBucket struct {
	timesByName map[string]time.Time
	unnamedAt   time.Time // No fence whose name is unknown is later.
	prunedAt    time.Time
}

func computeFenceBucket(name string) int {
	return int(crc32.ChecksumIEEE([]byte(name)) % fenceBucketCount)
}

// compareFenceBuckets orders a bulk request so that it writes each bucket only briefly, and starves no other write.
func compareFenceBuckets(a, b string) int {
	return cmp.Compare(computeFenceBucket(a), computeFenceBucket(b))
}

func (f *fenceTable) initialize(kind string) {
	f.prefix = fencePrefix + kind + "/"
	f.onChange = func(_, names *[]string) {
		if names != nil {
			now := time.Now()
			for _, name := range *names {
				f.buckets[computeFenceBucket(name)].recordFence(name, now)
			}
		}
	}
}

func (b *fenceBucket) recordFence(name string, now time.Time) {
	if now.Sub(b.prunedAt) > fenceRetention {
		retained := map[string]time.Time{}
		for other, instant := range b.timesByName {
			if now.Sub(instant) <= fenceRetention {
				retained[other] = instant
			} else if instant.After(b.unnamedAt) {
				b.unnamedAt = instant
			}
		}
		b.timesByName, b.prunedAt = retained, now
	}
	b.timesByName[name] = now
}

// applyChange takes the mirror's versions from before change. A snapshot omits the commits since those.
func (f *fenceTable) applyChange(change kv.Change, versions map[string]version, logger *slog.Logger) {
	f.apply(change, logger)
	if !change.IsSnapshot {
		return
	}
	for _, entry := range change.Entries {
		if suffix, found := strings.CutPrefix(entry.Key, f.prefix); found && entry.Revision != versions[entry.Key].revision {
			if index, err := strconv.ParseUint(suffix, 10, 0); err == nil && index < fenceBucketCount {
				f.buckets[index].unnamedAt = time.Now()
			}
		}
	}
}

func (f *fenceTable) getKey(name string) string {
	return f.prefix + strconv.Itoa(computeFenceBucket(name))
}

// addFence makes the draft supersede the delayed writes of name.
func (f *fenceTable) addFence(d *draft, name string) {
	key := f.getKey(name)
	names, _ := d.records[key].([]string)
	d.records[key] = append(names, name)
}

// hasLaterFence reports whether name has a fence that may stem from a later request of the draft's caller.
// It makes the draft's transaction conditional on the answer.
func (f *fenceTable) hasLaterFence(d *draft, name string) bool {
	key, bucket := f.getKey(name), &f.buckets[computeFenceBucket(name)]
	d.readRevisions[key] = d.versions[key].revision
	drafted, _ := d.records[key].([]string)
	return d.isSupersededAt(bucket.timesByName[name]) || d.isSupersededAt(bucket.unnamedAt) ||
		d.isSupersededAt(time.Now()) && slices.Contains(drafted, name)
}
