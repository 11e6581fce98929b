package archive

// An unmounted directory or a misspelled prefix looks like an empty archive. So the cluster's archive has a marker
// file with a random name, which the metadata store records (journal/archive-marker.md). Each cluster has its own
// marker, so a new one can use the archive of the cluster whose backup it restores.

import (
	"cmp"
	"container/heap"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/pocket-arena/sparecast/internal/archive/bucket"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/batch"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	// markerRecordKey holds a markerRecord. Servers below markerRecordVersion never read it.
	markerRecordKey     = "v1/bucket"
	markerRecordVersion = 5
	// markerUseKey is empty, and is written between the creation of an item and its first file.
	markerUseKey  = "v1/bucket-use"
	markerContent = "Sparecast writes to and purges this archive only while this file exists.\n"
	// sampleItemCount of the newest items that are not in the spool decide whether a location without the marker is the cluster's archive.
	sampleItemCount = 9
	// resampleDelayPerItem keeps a server without its archive from visiting a large catalog for each write.
	resampleDelayPerItem = 25 * time.Microsecond
)

var (
	errWrongArchive = errors.New("this server does not have the cluster's archive")
	errNoMetadata   = errors.New("the archive cannot be verified without the metadata store")
)

// markerRecord is empty until a server with archive.url has reached its bucket.
type markerRecord struct {
	key string // Of the marker. No channel's name starts with a dot.
	url string // Of the server that has most recently found the marker after its start.
}

// CodeFields implements wire.Message.
func (r *markerRecord) CodeFields(c *wire.Codec) {
	wire.Bytes(c, &r.key)
	wire.Bytes(c, &r.url)
}

// markerState is what one process knows about the marker.
type markerState struct {
	store   kv.Store
	catalog *catalog.Catalog
	url     string
	// candidateKey becomes the cluster's marker if this process is the first at url.
	candidateKey string

	verifications singleflight.Group
	// refusal is what the last sample of the catalog has concluded, and holds while the marker is absent until resampleAt. Only findMarker uses them.
	refusal    error
	resampleAt time.Duration
	// verifiedKey is the marker that this process has last found, or nil.
	verifiedKey atomic.Pointer[string]

	pins *batch.Group[struct{}, struct{}]
	// pinnedKey is the cluster's marker as of the latest pinMarker, or nil.
	pinnedKey atomic.Pointer[string]
}

func newMarkerState(ctx context.Context, store kv.Store, items *catalog.Catalog, url string) *markerState {
	m := &markerState{store: store, catalog: items, url: url, candidateKey: ".sparecast-" + rand.Text()[:12]}
	// The operations never overlap, so pinnedKey follows the record's order.
	m.pins = batch.NewGroup(0, 2*timing.Failover, func([]struct{}) ([]struct{}, error) {
		ctx, cancel := context.WithTimeout(ctx, timing.Failover)
		defer cancel()
		if _, _, err := store.Commit(ctx, kv.Transaction{Puts: []kv.Entry{{Key: markerUseKey}}}); err != nil {
			return nil, err
		}
		record, _, err := m.readRecord(ctx)
		if err == nil && record.key != "" {
			m.pinnedKey.Store(&record.key)
		}
		return make([]struct{}, 1), err
	})
	return m
}

// readRecord also returns the revision of the record's last change, or 0.
func (m *markerState) readRecord(ctx context.Context) (record markerRecord, revision int64, err error) {
	entry, _, err := m.store.Get(ctx, markerRecordKey)
	if err == nil && entry.Revision != 0 {
		err = wire.Decode(entry.Value, wire.LatestVersion, &record)
	}
	return record, entry.Revision, err
}

// pinMarker must follow the creation of an item, and precede its first file. Only an empty catalog lets a server with another
// archive.url replace the marker. That server either sees the item, or its commit fails, or this one sees the new marker.
func (s *storage) pinMarker(ctx context.Context) (err error) {
	if s.bucket != nil {
		_, err = s.marker.pins.Do(ctx, struct{}{})
	}
	return err
}

// verifyArchive returns nil if this server's bucket is the cluster's archive, or if neither has one. It reads the
// metadata store and the bucket. Call it before acting on the absence of a file, and before a purge.
func (s *storage) verifyArchive(ctx context.Context) error {
	result := s.marker.verifications.DoChan("", func() (any, error) { return nil, s.findMarker(s.ctx) })
	select {
	case outcome := <-result:
		if errors.Is(outcome.Err, errWrongArchive) {
			s.recordFailure(ctx, outcome.Err)
		}
		return outcome.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *storage) findMarker(ctx context.Context) error {
	for {
		record, revision, err := s.marker.readRecord(ctx)
		var use kv.Entry
		if err == nil && s.bucket != nil && s.marker.verifiedKey.Load() == nil {
			use, _, err = s.marker.store.Get(ctx, markerUseKey)
		}
		switch {
		case err != nil:
			return fmt.Errorf("%w: %w", errNoMetadata, err)
		case s.bucket == nil && record.key != "":
			return s.verifyArchiveIsUnused(ctx, record)
		case s.bucket == nil:
			return nil
		}
		key, err := s.selectMarker(ctx, record)
		if err != nil {
			return err
		}
		if found := (markerRecord{key, s.marker.url}); found != record && s.marker.verifiedKey.Load() == nil {
			conditions := []kv.Condition{{Key: markerRecordKey, Revision: revision}}
			if record.key != "" && key != record.key {
				conditions = append(conditions, kv.Condition{Key: markerUseKey, Revision: use.Revision})
			}
			results, _, err := s.marker.store.Commit(ctx, kv.Transaction{
				Conditions: conditions,
				Puts:       []kv.Entry{{Key: markerRecordKey, Value: wire.Append(nil, markerRecordVersion, &found)}},
			})
			if err != nil {
				return fmt.Errorf("%w: %w", errNoMetadata, err)
			} else if !results[0].Succeeded {
				continue
			}
		}
		s.marker.verifiedKey.Store(&key)
		return nil
	}
}

// verifyArchiveIsUnused lets an operator remove archive.url once the catalog has only evidence in the spool.
func (s *storage) verifyArchiveIsUnused(ctx context.Context, record markerRecord) error {
	if err := s.marker.catalog.Confirm(ctx); err != nil {
		return fmt.Errorf("%w: %w", errNoMetadata, err)
	}
	items := s.marker.catalog.ListAll()
	if !slices.ContainsFunc(items, func(item *catalog.Item) bool { return item.Kind != catalog.KindEvidence }) {
		if _, missingCount, err := s.sampleItems(ctx, items); err != nil || missingCount == 0 {
			return err
		}
	}
	return fmt.Errorf("%w: its archive.url is empty, expected %s until the recordings there are purged", errWrongArchive, record.url)
}

// mayBeAbsent accepts the errors with which a bucket answers for a file that it lacks.
func mayBeAbsent(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrDenied)
}

// selectMarker returns the key of a marker that the bucket has, or was entitled to get.
func (s *storage) selectMarker(ctx context.Context, record markerRecord) (key string, err error) {
	key = cmp.Or(record.key, s.marker.candidateKey)
	checkErr := s.checkBucket(ctx, key)
	if !mayBeAbsent(checkErr) {
		return key, checkErr
	} else if monotonic.Now() < s.marker.resampleAt {
		return "", s.marker.refusal
	}
	if err := s.marker.catalog.Confirm(ctx); err != nil {
		return "", fmt.Errorf("%w: %w", errNoMetadata, err)
	}
	items := s.marker.catalog.ListAll()
	var archivedCount, missingCount int
	if record.key == "" { // A recorded marker may be absent because the operator is moving the archive.
		if archivedCount, missingCount, err = s.sampleItems(ctx, items); err == nil && archivedCount+missingCount == 0 {
			archivedCount, missingCount, err = s.sampleFirstSources(ctx, items)
		}
	}
	switch {
	case err != nil:
		return "", err
	case archivedCount > missingCount: // It has the cluster's files, as an archive from before markers does.
	case record.key == "" && missingCount == 0: // Nothing has been archived yet.
	case len(items) == 0 && record.url != s.marker.url && s.marker.verifiedKey.Load() == nil: // The operator has changed archive.url.
		key = s.marker.candidateKey
	case errors.Is(checkErr, bucket.ErrDenied):
		return "", s.marker.recordRefusal(checkErr, len(items))
	default:
		return "", s.marker.recordRefusal(fmt.Errorf("%w: %s lacks the file %s. Mount the archive or correct archive.url; "+
			"to use this location as it is, create that file", errWrongArchive, s.marker.url, key), len(items))
	}
	return key, s.putSmallFile(ctx, key, markerContent)
}

func (m *markerState) recordRefusal(refusal error, itemCount int) error {
	m.refusal, m.resampleAt = refusal, monotonic.Now()+(time.Duration(itemCount)*resampleDelayPerItem).Truncate(timing.Tick)
	return refusal
}

// sampleItems counts the newest ready items whose first page is in the bucket, and those whose page is not in the spool either.
func (s *storage) sampleItems(ctx context.Context, items []*catalog.Item) (archivedCount, missingCount int, _ error) {
	isStored := func(page recording.PageRef) bool { return page.Checksum != 0 }
	var throttle monotonic.Throttle
	items = slices.DeleteFunc(slices.Clone(items), func(item *catalog.Item) bool {
		throttle.CountStep()
		return item.State != catalog.StateReady || !slices.ContainsFunc(item.Pages, isStored)
	})
	return s.sampleFiles(ctx, items, func(item *catalog.Item) string {
		return formatPageKey(item, item.Pages[slices.IndexFunc(item.Pages, isStored)].Checksum)
	})
}

// sampleFirstSources is sampleItems for the first source of the recordings that release 0.4 may have begun to
// archive without a marker. Their format has no FirstRevision. One that has just begun is missing until it is spooled.
func (s *storage) sampleFirstSources(ctx context.Context, items []*catalog.Item) (archivedCount, missingCount int, _ error) {
	items = slices.DeleteFunc(slices.Clone(items), func(item *catalog.Item) bool {
		return item.Kind != catalog.KindRecording || !item.IsListed() || item.FirstRevision != 0 || len(item.Pages) > 0 && item.Pages[0].LostDuration > 0
	})
	return s.sampleFiles(ctx, items, func(item *catalog.Item) string { return formatFileKey(item, item.FirstSequence, media.SourceName) })
}

// newestItems implements heap.Interface.
type newestItems struct {
	items    []*catalog.Item
	throttle monotonic.Throttle
}

func (n *newestItems) Len() int      { return len(n.items) }
func (n *newestItems) Swap(a, b int) { n.items[a], n.items[b] = n.items[b], n.items[a] }
func (n *newestItems) Push(item any) { n.items = append(n.items, item.(*catalog.Item)) }

func (n *newestItems) Less(a, b int) bool {
	n.throttle.CountStep()
	return n.items[a].WrittenAt > n.items[b].WrittenAt
}

func (n *newestItems) Pop() (item any) {
	item, n.items = n.items[len(n.items)-1], n.items[:len(n.items)-1]
	return item
}

// sampleFiles reorders items.
func (s *storage) sampleFiles(ctx context.Context, items []*catalog.Item, formatKey func(*catalog.Item) string) (archivedCount, missingCount int, _ error) {
	newest := &newestItems{items: items}
	for heap.Init(newest); newest.Len() > 0 && archivedCount+missingCount < sampleItemCount; {
		key := formatKey(heap.Pop(newest).(*catalog.Item))
		if s.spool.Check(ctx, key) == nil { // It is asked first, because a file may move to the bucket meanwhile.
			continue
		}
		switch err := s.checkBucket(ctx, key); {
		case err == nil:
			archivedCount++
		case mayBeAbsent(err):
			missingCount++
		default:
			return 0, 0, err
		}
	}
	return archivedCount, missingCount, nil
}

// confirmMarker is verifyArchive for each write. Once that has succeeded, it only notices an unmounted directory, and what pinMarker has seen.
func (s *storage) confirmMarker(ctx context.Context) error {
	key := s.marker.verifiedKey.Load()
	if pinnedKey := s.marker.pinnedKey.Load(); key == nil || pinnedKey != nil && *pinnedKey != *key {
		return s.verifyArchive(ctx)
	} else if !s.bucket.IsDirectory() {
		return nil
	}
	err := s.checkBucket(ctx, *key)
	if errors.Is(err, bucket.ErrNotFound) {
		return cmp.Or(s.verifyArchive(ctx), fmt.Errorf("the archive's marker %s was absent", *key))
	}
	return err
}

// checkFile returns nil if the bucket or the spool has a file. The error wraps ErrNotFound only if the cluster has no copy.
func (s *storage) checkFile(ctx context.Context, key string) error {
	if err := s.checkBucket(ctx, key); !errors.Is(err, bucket.ErrNotFound) {
		return err
	} else if err := s.spool.Check(ctx, key); !errors.Is(err, spool.ErrNotFound) {
		return err
	} else if err := s.verifyArchive(ctx); err != nil {
		return err
	} else if err := s.checkBucket(ctx, key); !errors.Is(err, bucket.ErrNotFound) { // It may have left the spool meanwhile.
		return err
	}
	return fmt.Errorf("%w: the archive has no file %s", ErrNotFound, key)
}
