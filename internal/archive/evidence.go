package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/mp4"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// CopyTime is how long the live store must keep a segment beyond the retention, so that the evidence of a ban gets its oldest one.
// It covers the end of the broadcast, the commit of the ban and the copy to the spool.
const CopyTime time.Duration = timing.Failover + 2*timing.Failure

func formatMP4Key(item *catalog.Item) string {
	if item.MP4Checksum == 0 {
		return item.GetDirectory() + "/" + mp4FileName
	}
	return fmt.Sprintf("%s/%016x.mp4", item.GetDirectory(), item.MP4Checksum)
}

// saveEvidenceMP4 builds the MP4 file from the stored segments of item, and sets its fields for that. The file is named
// by its content, because a former owner may still write its own.
func (s *Service) saveEvidenceMP4(ctx context.Context, item *catalog.Item) error {
	if stored := s.catalog.FindItem(item.ID); stored != nil && stored.State != catalog.StateWriting {
		return nil
	}
	x := &index{item, recording.Recording{FirstSequence: item.FirstSequence, Pages: item.Pages}}
	playlist, err := s.readPlaylist(ctx, x)
	if err != nil {
		return err
	}
	_, size := (&selection{Playlist: *playlist}).sumEntries()
	if size > s.options.MaxClipBytes {
		return nil
	}
	// One evidence at a time waits for clipBytes, so a mass ban leaves clips their turn.
	if err := s.evidenceSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	err = s.clipBytes.Acquire(ctx, size)
	if s.evidenceSlot.Release(1); err != nil {
		return err
	}
	defer s.clipBytes.Release(size)
	streams, err := s.readStreams(ctx, x, playlist.Entries)
	if err != nil {
		return err
	}
	file := s.buildMP4(item, playlist.Entries, streams)
	if file == nil {
		return nil
	}
	if s.options.Format.GetVersion() >= recording.HistoryVersion {
		item.MP4Checksum = object.ComputeChecksum(file)
	}
	err = s.storage.putFile(ctx, formatMP4Key(item), file, selectPutMode(item, spool.ClassMedia))
	if item.HasMP4 = err == nil; errors.Is(err, spool.ErrFull) { // The segments can be exported now, which may be urgent.
		s.options.Logger.Warn("the spool is full, so evidence has no MP4 file", "channel", item.ChannelName, "id", item.ID.String())
		return nil
	}
	return err
}

// readStreams leaves the stream of a lost or corrupt source empty.
func (s *Service) readStreams(ctx context.Context, x *index, entries []recording.Entry) ([]mp4.Segment, error) {
	streams := make([]mp4.Segment, len(entries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelFiles)
	for position, entry := range entries {
		if entry.IsLost() || entry.IsOpaque {
			continue
		}
		group.Go(func() error {
			content, err := s.readMedia(ctx, x, x.FirstSequence+int64(position), media.SourceName)
			if errors.Is(err, ErrNotFound) {
				return nil
			} else if err == nil {
				streams[position].Stream, _ = mpegts.Demux(content.Bytes()) // Ingest has validated it.
				content.Release()
			}
			return err
		})
	}
	return streams, group.Wait()
}
