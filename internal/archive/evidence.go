package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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

// saveEvidenceMP4 builds the MP4 file from the stored segments of item, and sets its fields for that. Files
// with other bytes get other keys, because a former owner may still write its own.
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
	isLarge, hasTag := size > s.options.MaxClipBytes, s.options.Format.GetVersion() >= recording.HistoryVersion
	if isLarge && !hasTag || size > mp4.MaxSourceSize {
		s.reportMissingMP4(item, playlist.Entries, fmt.Errorf("source of %d bytes is too large", size))
		return nil
	}
	size = min(size, s.options.MaxClipBytes)
	// One evidence at a time waits for clipBytes, so a mass ban leaves clips their turn.
	if err := s.evidenceSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	err = s.clipBytes.Acquire(ctx, size)
	if s.evidenceSlot.Release(1); err != nil {
		return err
	}
	defer s.clipBytes.Release(size)
	if isLarge {
		err = s.saveChunkedMP4(ctx, x, playlist.Entries)
	} else {
		err = s.saveWholeMP4(ctx, x, playlist.Entries, hasTag)
	}
	switch item.HasMP4 = err == nil; {
	case errors.Is(err, spool.ErrFull): // The segments can be exported now, which may be urgent.
		s.options.Logger.Warn("the spool is full, so evidence has no MP4 file", "channel", item.ChannelName, "id", item.ID.String())
	case !errors.Is(err, mp4.ErrNoFile):
		return err
	}
	return nil
}

func (s *Service) saveWholeMP4(ctx context.Context, x *index, entries []recording.Entry, hasTag bool) error {
	streams := make([]mp4.Segment, len(entries))
	group, readCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelFiles)
	for position := range entries {
		group.Go(func() (err error) {
			streams[position].Stream, err = s.readStream(readCtx, x, entries, position)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	file := s.buildMP4(x.item, entries, streams)
	if file == nil {
		return mp4.ErrNoFile
	} else if hasTag {
		x.item.MP4Tag = object.ComputeChecksum(file)
	}
	return s.storage.putFile(ctx, formatMP4Key(x.item), file, selectPutMode(x.item, spool.ClassMedia))
}

func (s *Service) saveChunkedMP4(ctx context.Context, x *index, entries []recording.Entry) error {
	x.item.MP4Tag = max(1, rand.Uint64()) // The content is not known before its first chunk is stored.
	output := &chunkWriter{putChunk: func(index int64, data []byte) error {
		return s.storage.putFile(ctx, formatMP4ChunkKey(x.item, index), data, selectPutMode(x.item, spool.ClassMedia))
	}}
	hasVideo := make([]bool, len(entries))
	err := mp4.Write(output, len(entries), func(position int) (segment mp4.Segment, err error) {
		segment.Stream, err = s.readStream(ctx, x, entries, position)
		hasVideo[position], segment.Discontinuity = segment.Video != nil, entries[position].Discontinuity || position > 0 && !hasVideo[position-1]
		return segment, err
	})
	if err == nil {
		err = output.flushChunk()
	} else if errors.Is(err, mp4.ErrNoFile) {
		s.reportMissingMP4(x.item, entries, err)
	}
	x.item.MP4ChunkedSize = output.size
	return err
}

// readStream returns an empty stream for a source that is lost or corrupt.
func (s *Service) readStream(ctx context.Context, x *index, entries []recording.Entry, position int) (stream mpegts.Stream, err error) {
	if entries[position].IsLost() || entries[position].IsOpaque {
		return stream, nil
	}
	content, err := s.readMedia(ctx, x, x.FirstSequence+int64(position), media.SourceName)
	if errors.Is(err, ErrNotFound) {
		return stream, nil
	} else if err == nil {
		stream, _ = mpegts.Demux(content.Bytes()) // Ingest has validated it.
		content.Release()
	}
	return stream, err
}
