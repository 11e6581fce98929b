package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/mp4"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// selection is a run of segments that becomes an item of its own.
type selection struct {
	recording.Playlist
	origin *index // Has the files.
}

// keepRange keeps the segments that overlap the range, from the last one before it at which decoding can start.
func (s *selection) keepRange(start, end time.Duration) {
	first, count, firstOffset, offset := 0, 0, time.Duration(0), time.Duration(0)
	for ; count < len(s.Entries) && offset < end; count++ {
		// A segment that starts at a recovery point has right pictures only from its end on.
		if entry := &s.Entries[count]; !entry.NeedsPreroll && offset <= start && (!entry.IsDependent || offset+entry.Duration <= start) {
			first, firstOffset = count, offset
		}
		offset += s.Entries[count].Duration
	}
	s.FirstSequence, s.Date, s.Entries = s.FirstSequence+int64(first), s.Date+int64(firstOffset), slices.Clone(s.Entries[first:count])
}

func (s *selection) sumEntries() (duration time.Duration, sourceSize int64) {
	for _, entry := range s.Entries {
		duration, sourceSize = duration+entry.Duration, sourceSize+int64(entry.SourceSize)
	}
	return duration, sourceSize
}

// selectRecentSegments returns the unexpired segments that isSelected accepts, which must be consecutive.
func (s *Service) selectRecentSegments(id channel.ID, reply recording.Reply, isSelected func(*recording.Segment) bool) (selected selection) {
	segments := slices.DeleteFunc(reply.Recents, func(segment recording.Segment) bool { return !isSelected(&segment) })
	for len(segments) > 0 && s.options.IsExpired(object.Key{Channel: id, Revision: segments[0].Revision}) {
		segments = segments[1:]
	}
	if start := slices.IndexFunc(segments, func(segment recording.Segment) bool { return !segment.NeedsPreroll }); start >= 0 {
		segments = segments[start:]
		selected.Playlist = recording.Playlist{FirstSequence: segments[0].Sequence, Date: segments[0].Date, Variants: reply.Variants}
		for _, segment := range segments {
			selected.Entries = append(selected.Entries, segment.Entry)
		}
		item := &catalog.Item{Channel: id, Window: segments[len(segments)-1].Window}
		selected.origin = &index{item, recording.Recording{FirstSequence: selected.FirstSequence, Pending: segments}}
	}
	return selected
}

// saveSelection stores the files of a selection, and makes the clip item ready with them. validate runs once the catalog has that, still hidden.
func (s *Service) saveSelection(ctx context.Context, item *catalog.Item, selected *selection, validate func() error) (err error) {
	_, size := selected.sumEntries()
	queueCtx, cancel := context.WithTimeout(ctx, timing.Failover)
	defer cancel()
	if err := s.clipBytes.Acquire(queueCtx, min(size, s.options.MaxClipBytes)); err != nil {
		return fmt.Errorf("this server is cutting its limit of %d bytes of clips", s.options.MaxClipBytes)
	}
	defer s.clipBytes.Release(min(size, s.options.MaxClipBytes))

	item.Order, item.Window, item.FirstSequence, item.Date = s.options.GetRevision(), selected.origin.item.Window, selected.FirstSequence, selected.Date
	item.WrittenAt = s.options.Clock.Read(ctx).Latest
	if err := s.catalog.CreateItem(ctx, *item); err != nil {
		return err
	}
	stopRenewal := s.renewClipLease(ctx, item.ID)
	defer func() {
		if stopRenewal(); err != nil {
			s.abortClips(ctx, item.ID)
		}
	}()
	if err := s.storage.pinMarker(ctx); err != nil {
		return err
	} else if err := validate(); err != nil {
		return err
	}
	if item.HasMP4, err = s.copyFiles(ctx, item, selected); err != nil {
		return err
	}
	if !slices.ContainsFunc(selected.Entries, func(e recording.Entry) bool { return !e.IsLost() }) {
		return fmt.Errorf("%w: the selected range has no media, or only a gap", ErrConflict)
	}
	page, err := s.putPage(ctx, item, &recording.Page{Variants: selected.Variants, Entries: selected.Entries})
	if err != nil {
		return err
	}
	item.State, item.Pages = catalog.StateReady, []recording.PageRef{page}
	isAborted := true
	err = s.catalog.EditItems(ctx, catalog.NewItemEdit(func(stored *catalog.Item) bool {
		isWriting := stored.State == catalog.StateWriting && stored.DeletedAt == 0
		isAborted = !isWriting && stored.State != catalog.StateReady
		stored.State, stored.Pages, stored.HasMP4, stored.FirstSequence, stored.Date = item.State, item.Pages, item.HasMP4, item.FirstSequence, item.Date
		return isWriting
	}), item.ID)
	if err != nil {
		return err
	} else if isAborted {
		return cmp.Or(validate(), fmt.Errorf("clip %s was deleted before it was ready; retry", item.ID))
	}
	s.metrics.completed[item.Kind].Inc()
	return s.catalog.Confirm(ctx)
}

// copyFiles copies the selected files, and removes from the entries those that have expired meanwhile.
func (s *Service) copyFiles(ctx context.Context, item *catalog.Item, selected *selection) (hasMP4 bool, err error) {
	entries, mode := slices.Clone(selected.Entries), selectPutMode(item, spool.ClassMedia)
	streams, isMissing := make([]mp4.Segment, len(entries)), make([][]bool, len(entries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelFiles)
	var sources sync.WaitGroup
	copyFile := func(position, track int) error {
		sequence, name := selected.FirstSequence+int64(position), entries[position].Tracks[track].Name
		content, err := s.readMedia(ctx, selected.origin, sequence, name)
		if isMissing[position][track] = errors.Is(err, ErrNotFound); err == nil {
			defer content.Release()
		}
		if track == 0 {
			if err == nil && !entries[position].IsOpaque {
				streams[position].Stream, _ = mpegts.Demux(content.Bytes()) // Ingest has validated it.
			}
			sources.Done()
		}
		if isMissing[position][track] {
			return nil
		} else if err != nil {
			return err
		}
		return s.storage.putFile(ctx, formatFileKey(item, sequence, name), content.Bytes(), mode)
	}
	for position := range entries {
		if isMissing[position] = make([]bool, len(entries[position].Tracks)); !entries[position].IsLost() {
			sources.Add(1)
			group.Go(func() error { return copyFile(position, 0) })
		}
	}
	group.Go(func() error {
		sources.Wait()
		file := s.buildMP4(item, entries, streams)
		if hasMP4 = file != nil; !hasMP4 {
			return nil
		}
		return s.storage.putFile(ctx, formatMP4Key(item), file, mode)
	})
	for position := range entries {
		for track := 1; track < len(entries[position].Tracks); track++ {
			if entries[position].Tracks[track].HasFile() {
				group.Go(func() error { return copyFile(position, track) })
			}
		}
	}
	err = group.Wait()
	for position := range entries {
		for track, isMissing := range isMissing[position] {
			if isMissing {
				selected.Entries[position].RemoveFile(entries[position].Tracks[track].Name)
			}
		}
	}
	return hasMP4, err
}

// buildMP4 takes a stream for each of entries. It returns nil if they give no file.
func (s *Service) buildMP4(item *catalog.Item, entries []recording.Entry, streams []mp4.Segment) []byte {
	for position := 1; position < len(entries); position++ {
		streams[position].Discontinuity = entries[position].Discontinuity || streams[position-1].Video == nil
	}
	file, err := mp4.Join(streams)
	if err != nil {
		s.reportMissingMP4(item, entries, err)
		return nil
	}
	return file
}

// reportMissingMP4 logs why entries give no file, unless they are synthetic.
func (s *Service) reportMissingMP4(item *catalog.Item, entries []recording.Entry, err error) {
	if slices.ContainsFunc(entries, func(entry recording.Entry) bool { return !entry.IsOpaque && !entry.IsLost() }) {
		s.options.Logger.Warn("item has no MP4 file", "channel", item.ChannelName, "id", item.ID.String(), "error", err)
	}
}
