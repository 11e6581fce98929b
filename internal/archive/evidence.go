package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// startEvidence saves the last minutes of a banned window, unless that is done or in runningEvidenceIDs. The ID derives from the
// window, so the successor of a failed owner completes the same item.
func (s *Service) startEvidence(ctx context.Context, group *sync.WaitGroup, runningEvidenceIDs *sync.Map, work shard.ArchiveWork) {
	id := recording.ID(max(1, object.ComputeChecksum(fmt.Appendf(nil, "evidence %s %d", work.Channel, work.BannedWindow))))
	if item := s.catalog.FindItem(id); item != nil && item.State != catalog.StateWriting {
		return
	}
	if _, isRunning := runningEvidenceIDs.LoadOrStore(id, nil); isRunning {
		return
	}
	group.Go(func() {
		defer runningEvidenceIDs.Delete(id)
		if err := s.saveEvidence(ctx, id, work); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("saving the evidence of a ban failed; retrying", "channel", work.ChannelName, "error", err)
			monotonic.Sleep(ctx, fullSpoolDelay)
		}
	})
}

func (s *Service) saveEvidence(ctx context.Context, id recording.ID, work shard.ArchiveWork) error {
	if err := s.catalog.Confirm(ctx); err != nil {
		return err
	} else if item := s.catalog.FindItem(id); item != nil && item.State != catalog.StateWriting {
		return nil
	}
	var banned []recording.ID
	for _, kind := range []catalog.Kind{catalog.KindRecording, catalog.KindClip} {
		for _, item := range s.catalog.ListItems(work.Channel, kind, nil, math.MaxInt, func(item *catalog.Item) bool { return item.Window == work.BannedWindow }) {
			banned = append(banned, item.ID)
		}
	}
	withdrawErr := s.catalog.EditItems(ctx, catalog.NewItemEdit(func(item *catalog.Item) (isChanged bool) {
		isChanged, item.IsWithdrawn = !item.IsWithdrawn, true
		return isChanged
	}), banned...)
	reply, err := s.options.Owners.ReadRecordings(ctx, recording.Query{Channel: work.Channel, NeedsRecents: true})
	if err = errors.Join(withdrawErr, err); err != nil {
		return err
	}
	selected := s.selectRecentSegments(work.Channel, reply, func(segment *recording.Segment) bool { return segment.Window <= work.BannedWindow })
	if len(selected.Entries) == 0 {
		return errors.New("its segments have expired")
	}
	selected.Variants = nil
	for position := range selected.Entries {
		selected.Entries[position].Tracks = selected.Entries[position].Tracks[:1]
	}
	return s.saveSelection(ctx, &catalog.Item{ID: id, Kind: catalog.KindEvidence, ChannelName: work.ChannelName, Channel: work.Channel}, &selected)
}
