package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/mp4"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// MaxClipDuration is the longest clip that a request may ask for.
const MaxClipDuration = 2 * time.Minute

// ClipRequest is the body of POST /v1/channels/{channel}/clips.
type ClipRequest struct {
	DurationSeconds float64 `json:"duration_seconds"`
	// Without Recording, the clip ends with the newest segment of the live window. Without StartSeconds, with that of Recording.
	Recording    string   `json:"recording,omitempty"`
	StartSeconds *float64 `json:"start_seconds,omitempty"`
}

// selection is a run of segments that becomes an item of its own.
type selection struct {
	recording.Playlist
	origin *index // Has the files.
}

// keepRange keeps the segments that overlap the range, from the last one before it at which decoding can start.
func (s *selection) keepRange(start, end time.Duration) {
	first, count, firstOffset, offset := 0, 0, time.Duration(0), time.Duration(0)
	for ; count < len(s.Entries) && offset < end; count++ {
		if offset <= start && !s.Entries[count].NeedsPreroll {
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

// selectRecents returns the unexpired segments that isSelected accepts, which must be consecutive.
func (s *Service) selectRecents(id channel.ID, reply recording.Reply, isSelected func(*recording.Segment) bool) (selected selection) {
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

func (r *ClipRequest) validate() (id recording.ID, err error) {
	switch {
	case r.DurationSeconds < 1 || r.DurationSeconds > MaxClipDuration.Seconds():
		return 0, fmt.Errorf("%w: duration_seconds is %v, expected 1 to %v", ErrInvalidArgument, r.DurationSeconds, MaxClipDuration.Seconds())
	case r.StartSeconds != nil && r.Recording == "":
		return 0, fmt.Errorf("%w: start_seconds needs recording", ErrInvalidArgument)
	case r.StartSeconds != nil && *r.StartSeconds < 0:
		return 0, fmt.Errorf("%w: start_seconds is %v, expected at least 0", ErrInvalidArgument, *r.StartSeconds)
	case r.Recording != "":
		if err := id.UnmarshalText([]byte(r.Recording)); err != nil {
			return 0, fmt.Errorf("%w: recording: %w", ErrInvalidArgument, err)
		}
	}
	return id, nil
}

// CreateClip copies whole segments, so the clip outlasts its recording, and may be longer than requested.
func (s *Service) CreateClip(ctx context.Context, target channel.Channel, request ClipRequest) (Summary, error) {
	parentID, err := request.validate()
	switch {
	case err != nil:
		return Summary{}, err
	case s.options.Bucket == nil:
		return Summary{}, fmt.Errorf("%w: clips need an archive; set archive.url on every server", ErrConflict)
	case s.options.Format.GetVersion() < recording.MinVersion:
		return Summary{}, fmt.Errorf("%w: clips need format version %d; upgrade every server first", ErrConflict, recording.MinVersion)
	case target.Disabled:
		return Summary{}, newBannedError(target.Name)
	}
	var selected selection
	if parentID == 0 {
		selected, parentID, err = s.selectLiveWindow(ctx, &target)
	} else {
		selected, err = s.selectRecording(ctx, &target, parentID)
	}
	if err != nil {
		return Summary{}, err
	}
	available, _ := selected.sumEntries()
	duration := time.Duration(request.DurationSeconds * float64(time.Second))
	start := max(0, available-duration)
	if request.StartSeconds != nil {
		if *request.StartSeconds >= available.Seconds() {
			return Summary{}, fmt.Errorf("%w: start_seconds is %v, but the recording has %v", ErrInvalidArgument, *request.StartSeconds, available.Seconds())
		}
		start = time.Duration(*request.StartSeconds * float64(time.Second))
	}
	selected.keepRange(start, start+duration)
	if _, size := selected.sumEntries(); size > s.options.MaxClipBytes {
		return Summary{}, fmt.Errorf("%w: duration_seconds selects %d bytes of the source, and the limit is %d", ErrInvalidArgument, size, s.options.MaxClipBytes)
	}
	item := catalog.Item{ID: recording.ID(max(1, rand.Uint64())), Kind: catalog.KindClip, ChannelName: target.Name, Channel: target.ID, Parent: parentID}
	if err := s.saveSelection(ctx, &item, &selected); err != nil {
		return Summary{}, err
	}
	// A deletion of the parent or a ban has missed this clip if it came between the selection and the item.
	if parent := s.catalog.FindItem(parentID); parent != nil && parent.DeletedAt != 0 {
		return Summary{}, errors.Join(newMissingItemError(parentID), s.markDeleted(ctx, item.ID))
	} else if current, _ := s.options.Registry.GetChannel(target.ID); current.Disabled || current.BanEndRevision != target.BanEndRevision {
		return Summary{}, errors.Join(newBannedError(target.Name), s.markDeleted(ctx, item.ID))
	}
	return summarizeItem(&item), nil
}

func newBannedError(name string) error {
	return fmt.Errorf("%w: channel %q is banned; export its evidence instead", ErrConflict, name)
}

// selectLiveWindow also returns the recording that has the newest segment, or 0 if none or a deleted one does.
func (s *Service) selectLiveWindow(ctx context.Context, target *channel.Channel) (selection, recording.ID, error) {
	reply, err := s.options.Owners.ReadRecordings(ctx, recording.Query{Channel: target.ID, NeedsRecents: true})
	if err != nil {
		return selection{}, 0, err
	}
	var selected selection
	if !reply.IsOffline {
		window := reply.Recents[len(reply.Recents)-1].Window
		selected = s.selectRecents(target.ID, reply, func(segment *recording.Segment) bool {
			return segment.Window == window && segment.Revision >= target.BanEndRevision
		})
	}
	if len(selected.Entries) == 0 {
		return selected, 0, fmt.Errorf("%w: channel %q is offline; name a recording to cut the clip from", ErrConflict, target.Name)
	}
	if err := s.catalog.Confirm(ctx); err != nil {
		return selected, 0, err
	} else if parent := s.catalog.FindItem(reply.Recording.ID); parent != nil && parent.DeletedAt != 0 {
		return selected, 0, nil
	}
	return selected, reply.Recording.ID, nil
}

func (s *Service) selectRecording(ctx context.Context, target *channel.Channel, id recording.ID) (selected selection, err error) {
	parent, err := s.findItem(ctx, id)
	if errors.Is(err, ErrNotFound) || err == nil && (parent.Kind != catalog.KindRecording || !isVisible(parent, target)) {
		return selected, fmt.Errorf("%w: channel %q has no recording %s", ErrNotFound, target.Name, id)
	} else if err != nil {
		return selected, err
	}
	if selected.origin, err = s.readIndex(ctx, parent); err != nil {
		return selected, err
	}
	playlist, err := s.readPlaylist(ctx, selected.origin)
	if err == nil {
		selected.Playlist = *playlist
	}
	return selected, err
}

// saveSelection stores the files of a selection, and makes item ready with them.
func (s *Service) saveSelection(ctx context.Context, item *catalog.Item, selected *selection) error {
	_, size := selected.sumEntries()
	queueCtx, cancel := context.WithTimeout(ctx, timing.Failover)
	defer cancel()
	if err := s.clipBytes.Acquire(queueCtx, min(size, s.options.MaxClipBytes)); err != nil {
		return fmt.Errorf("this server is cutting its limit of %d bytes of clips", s.options.MaxClipBytes)
	}
	defer s.clipBytes.Release(min(size, s.options.MaxClipBytes))

	item.Order, item.Window, item.FirstSequence, item.Date = s.options.GetRevision(), selected.origin.item.Window, selected.FirstSequence, selected.Date
	item.WrittenAt = s.readClock(ctx).latest
	if err := s.catalog.CreateItem(ctx, *item); err != nil {
		return err
	}
	var err error
	if item.HasMP4, err = s.copyFiles(ctx, item, selected, size <= s.options.MaxClipBytes); err != nil {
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
	err = s.catalog.EditItems(ctx, catalog.Modify(func(stored *catalog.Item) bool {
		isWriting := stored.State == catalog.StateWriting
		stored.State, stored.Pages, stored.HasMP4, stored.FirstSequence, stored.Date = item.State, item.Pages, item.HasMP4, item.FirstSequence, item.Date
		return isWriting
	}), item.ID)
	if err != nil {
		return err
	}
	s.metrics.completed[item.Kind].Inc()
	return s.catalog.Confirm(ctx)
}

// copyFiles copies the selected files, and removes from the entries those that have expired meanwhile.
func (s *Service) copyFiles(ctx context.Context, item *catalog.Item, selected *selection, needsMP4 bool) (hasMP4 bool, err error) {
	entries := slices.Clone(selected.Entries)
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
			if err == nil && needsMP4 && !entries[position].IsOpaque {
				streams[position].Stream, _ = mpegts.Demux(content.Bytes()) // Ingest has validated it.
			}
			sources.Done()
		}
		if isMissing[position][track] {
			return nil
		} else if err != nil {
			return err
		}
		return s.storage.putFile(ctx, formatFileKey(item, sequence, name), content.Bytes(), putMedia)
	}
	for position := range entries {
		if isMissing[position] = make([]bool, len(entries[position].Tracks)); !entries[position].IsLost() {
			sources.Add(1)
			group.Go(func() error { return copyFile(position, 0) })
		}
	}
	group.Go(func() error {
		sources.Wait()
		for position := 1; position < len(entries); position++ {
			streams[position].Discontinuity = entries[position].Discontinuity || streams[position-1].Video == nil
		}
		file, err := mp4.Join(streams)
		if hasMP4 = err == nil; !hasMP4 {
			s.options.Logger.Debug("clip has no MP4 file", "id", item.ID.String(), "error", err)
			return nil
		}
		return s.storage.putFile(ctx, item.GetDirectory()+"/"+mp4FileName, file, putMedia)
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
