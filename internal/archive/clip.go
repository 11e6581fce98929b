package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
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
	item.InheritAccess(selected.describeSource(), &target)
	// A deletion of the parent or a ban finds the clip once the catalog has it. An earlier one shows here.
	validate := func() error { return s.validateClipOrigin(ctx, &target, parentID) }
	if err := s.saveSelection(ctx, &item, &selected, validate); err != nil {
		return Summary{}, err
	} else if err := validate(); errors.Is(err, ErrNotFound) || errors.Is(err, ErrConflict) {
		return Summary{}, errors.Join(err, s.markDeleted(ctx, item.ID))
	}
	return s.summarizeItem(cmp.Or(s.catalog.FindItem(item.ID), &item)), nil
}

// validateClipOrigin fails if the channel was banned since target was read, or the recording parentID deleted.
func (s *Service) validateClipOrigin(ctx context.Context, target *channel.Channel, parentID recording.ID) error {
	if _, err := s.options.Registry.IsDeleted(ctx, target.ID); err != nil {
		return err
	} else if current, _ := s.options.Registry.GetChannel(target.ID); current.Disabled || current.BanEndRevision != target.BanEndRevision {
		return newBannedError(target.Name)
	}
	if err := s.catalog.Confirm(ctx); err != nil {
		return err
	} else if parent := s.catalog.FindItem(parentID); parent != nil && parent.DeletedAt != 0 {
		return newMissingItemError(parentID)
	}
	return nil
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
		selected = s.selectRecentSegments(target.ID, reply, func(segment *recording.Segment) bool {
			return segment.Window == window && int64(window) >= target.BanEndRevision
		})
	}
	if len(selected.Entries) == 0 {
		return selected, 0, fmt.Errorf("%w: channel %q is offline; name a recording to cut the clip from", ErrConflict, target.Name)
	}
	if err := s.catalog.Confirm(ctx); err != nil {
		return selected, 0, err
	}
	parentID := reply.Recording.ID
	if parentID == 0 {
		parentID, err = s.findEndedRecording(ctx, target.ID, &reply.Recents[len(reply.Recents)-1])
	}
	if parent := s.catalog.FindItem(parentID); parent != nil && parent.DeletedAt != 0 {
		parentID = 0
	}
	return selected, parentID, err
}

// findEndedRecording returns the recording that ends with a channel's newest segment, or 0.
func (s *Service) findEndedRecording(ctx context.Context, id channel.ID, newest *recording.Segment) (recording.ID, error) {
	items := s.catalog.ListItems(id, catalog.KindRecording, nil, 1, func(*catalog.Item) bool { return true })
	if len(items) == 0 || items[0].Window != newest.Window || !items[0].IsListed() {
		return 0, nil
	}
	x, err := s.readIndex(ctx, items[0])
	if err != nil || max(x.EndSequence, x.GetNextSequence()) <= newest.Sequence {
		return 0, err
	}
	return items[0].ID, nil
}

func (s *Service) selectRecording(ctx context.Context, target *channel.Channel, id recording.ID) (selected selection, err error) {
	parent, err := s.findVisibleItem(ctx, target, id)
	if errors.Is(err, ErrNotFound) || err == nil && parent.Kind != catalog.KindRecording {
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
