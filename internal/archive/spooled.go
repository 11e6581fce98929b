package archive

import (
	"context"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/archive/transfer"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// maxReportedDirectories bounds Status.UnknownSpoolDirectories.
const maxReportedDirectories = 10

// spoolSweep sorts this server's copies by their items.
type spoolSweep struct {
	*Service
	// knownIDs are the items with local copies that this process has found in the catalog. Its metadata store
	// never loses a commit that it has seen, so one that is absent later was purged.
	knownIDs   map[recording.ID]bool
	clipLeases map[recording.ID]clipLease
}

// isObsoleteFile reports whether item can never again need its file key.
func isObsoleteFile(item *catalog.Item, key string) bool {
	if item.Kind == catalog.KindEvidence && item.State == catalog.StateReady && !item.IsInherited() && strings.Contains(path.Base(key), ".mp4") {
		return !item.HasMP4 || !strings.HasPrefix(key, formatMP4Key(item)) // It is from an attempt that has failed.
	}
	return item.State == catalog.StatePurging || isIncompleteClip(item) && item.DeletedAt != 0
}

// listPendingCopies removes the copies of purged items and failed attempts, and returns the others. It keeps and reports a copy
// whose item it has never seen: the metadata may have been lost, and a restore may bring the item back.
func (s *spoolSweep) listPendingCopies(ctx context.Context) (pending []spool.LocalCopy) {
	// An item precedes its files, so the confirmed catalog has that of each listed copy, unless it has lost it.
	copies := s.options.Spool.ListLocalCopies()
	if len(copies) > 0 && s.catalog.Confirm(ctx) != nil {
		return nil
	}
	knownIDs, unknownDirectories, clips := map[recording.ID]bool{}, map[string]bool{}, map[recording.ID]*catalog.Item{}
	for _, local := range copies {
		var id recording.ID
		_ = id.UnmarshalText([]byte(path.Base(path.Dir(local.Key)))) // No item has ID 0.
		item := s.catalog.FindItem(id)
		switch knownIDs[id] = knownIDs[id] || s.knownIDs[id] || item != nil; {
		case !knownIDs[id]:
			unknownDirectories[path.Dir(local.Key)] = true
		case item == nil || isObsoleteFile(item, local.Key):
			_ = s.options.Spool.RemoveLocal(local.Key) // The next start reports a file that remains.
		default:
			if pending = append(pending, local); isIncompleteClip(item) {
				clips[id] = item
			}
		}
	}
	s.knownIDs = knownIDs
	s.expireClipLeases(ctx, clips)
	s.storage.unknownDirectories.Store(new(slices.Sorted(maps.Keys(unknownDirectories))[:min(len(unknownDirectories), maxReportedDirectories)]))
	return pending
}

// runSpoolUploads moves this server's copies to the bucket, a few at a time.
func (s *Service) runSpoolUploads(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	// The sweeps do not wait for the uploads, so that they see each item however slow the archive is.
	batches := make(chan []spool.LocalCopy)
	defer close(batches)
	group.Go(func() {
		window := transfer.NewWindow()
		for copies := range batches {
			for _, local := range copies {
				release, err := window.Acquire(ctx, local.Size)
				if err != nil {
					break
				} else if !s.storage.isBucketHealthy() || s.options.IsSaturated() {
					release()
					break
				}
				group.Go(func() {
					defer release()
					if err := s.uploadSpooledFile(ctx, local.Key); err != nil {
						s.options.Logger.Debug("uploading a spooled file failed", "key", local.Key, "error", err)
					}
				})
			}
		}
	})
	sweep := spoolSweep{Service: s}
	monotonic.Repeat(ctx, timing.Failure, func() {
		select {
		case batches <- sweep.listPendingCopies(ctx):
		default:
		}
	})
}

func (s *Service) uploadSpooledFile(ctx context.Context, key string) error {
	spooled := s.options.Spool
	endUpload, isGranted := spooled.ClaimUpload(ctx, key)
	defer endUpload()
	if !isGranted {
		return nil
	}
	if s.storage.mayLack(ctx, key) { // Another server may have been first.
		if err := spooled.ReadLocal(ctx, key, func(content *io.SectionReader) error { return s.storage.putInBucket(ctx, key, content) }); err != nil {
			return err
		}
	}
	return spooled.RemoveLocal(key)
}
