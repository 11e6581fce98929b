package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// Sizes of a list's pages.
const (
	DefaultListSize = 100
	MaxListSize     = 1000
)

// Summary describes a recording, a clip or evidence in the API.
type Summary struct {
	ID              string    `json:"id"`
	Channel         string    `json:"channel"`
	State           string    `json:"state"` // recording or ready.
	StartedAt       time.Time `json:"started_at"`
	DurationSeconds float64   `json:"duration_seconds"`
	// GapSeconds is the part of the duration that was lost.
	GapSeconds float64 `json:"gap_seconds,omitempty"`
	// Withdrawn says that a ban has hidden the broadcast for good.
	Withdrawn bool   `json:"withdrawn,omitempty"`
	Recording string `json:"recording,omitempty"` // That a clip was cut from.
	Signed    bool   `json:"signed,omitempty"`    // Viewers need a playback token.
	// ChannelDeleted marks evidence of a deleted channel, whose name another may have by now.
	ChannelDeleted bool `json:"channel_deleted,omitempty"`
	// PlaylistURL is empty for evidence, whose MP4URL needs an admin token, as every ExportURL does.
	PlaylistURL string `json:"playlist_url,omitempty"`
	MP4URL      string `json:"mp4_url,omitempty"`
	ExportURL   string `json:"export_url"`
}

func (s *Service) summarizeItem(item *catalog.Item) Summary {
	sum, exportPath := recording.SumPages(item.Pages), "/v1/recordings/"+item.ID.String()
	summary := Summary{
		ID: item.ID.String(), Channel: item.ChannelName, State: "ready", StartedAt: item.GetDate().Truncate(time.Millisecond), Withdrawn: item.IsWithdrawn,
		DurationSeconds: sum.Duration.Seconds(), GapSeconds: sum.LostDuration.Seconds(), ExportURL: exportPath + "/source.ts",
	}
	mp4URL := exportPath + "/" + mp4FileName
	if item.Kind != catalog.KindEvidence {
		summary.Signed = s.describeAccess(item).IsSigned
		summary.PlaylistURL, mp4URL = formatURL(item, hls.MultivariantFileName), formatURL(item, mp4FileName)
	} else {
		_, channelExists := s.options.Registry.GetChannel(item.Channel)
		summary.ChannelDeleted = !channelExists
	}
	if item.HasMP4 {
		summary.MP4URL = mp4URL
	}
	if item.Parent != 0 {
		summary.Recording = item.Parent.String()
	}
	return summary
}

// describeItem asks the owner about an unfinished recording. Without an answer, that has no duration.
func (s *Service) describeItem(ctx context.Context, item *catalog.Item) Summary {
	if item.State != catalog.StateWriting {
		return s.summarizeItem(item)
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Failover)
	defer cancel()
	x, err := s.readIndex(ctx, item)
	if err == nil && x.item.State == catalog.StateReady {
		ready := s.summarizeItem(x.item)
		ready.Withdrawn = ready.Withdrawn || item.IsWithdrawn
		return ready
	}
	summary := s.summarizeItem(item)
	if summary.State = "recording"; err == nil {
		summary.DurationSeconds, summary.GapSeconds = x.GetDuration().Seconds(), recording.SumPages(x.Pages).LostDuration.Seconds()
	}
	return summary
}

// ListItems returns a page of a channel's items, newest first. next is the value of after for the next page, or "".
// Evidence includes that of deleted channels with the same name.
func (s *Service) ListItems(ctx context.Context, id channel.ID, name string, kind catalog.Kind, after string, limit int) (summaries []Summary, next string, err error) {
	const cursorLayout = "%d_%d_%d"
	var cursor *catalog.Cursor
	if after != "" {
		cursor = new(catalog.Cursor)
		if _, err := fmt.Sscanf(after, cursorLayout, &cursor.Order, &cursor.FirstSequence, &cursor.ID); err != nil {
			return nil, "", fmt.Errorf("%w: after is %.80q, expected the field next of the previous page", ErrInvalidArgument, after)
		}
	}
	if err := s.catalog.Confirm(ctx); err != nil {
		return nil, "", err
	}
	_, channelExists := s.options.Registry.GetChannel(id)
	isListed := func(item *catalog.Item) bool { return isListedForAdmins(item, !channelExists || item.Channel != id) }
	var items []*catalog.Item
	if kind == catalog.KindEvidence {
		items = s.catalog.ListEvidence(name, cursor, limit+1, isListed)
	} else {
		items = s.catalog.ListItems(id, kind, cursor, limit+1, isListed)
	}
	if items, err = s.applyBans(ctx, items); err != nil {
		return nil, "", err
	}
	if len(items) > limit {
		items = items[:limit]
		last := items[limit-1].GetCursor()
		next = fmt.Sprintf(cursorLayout, last.Order, last.FirstSequence, uint64(last.ID))
	}
	summaries = make([]Summary, len(items))
	for index, item := range items {
		summaries[index] = s.describeItem(ctx, item)
	}
	return summaries, next, nil
}

// isListedForAdmins keeps the evidence of a deleted channel until its purge. Otherwise an offender could remove it by closing the account.
func isListedForAdmins(item *catalog.Item, isChannelDeleted bool) bool {
	if isChannelDeleted {
		return item.Kind == catalog.KindEvidence && item.State == catalog.StateReady && len(item.Pages) > 0 && !item.IsDeletedByRequest
	}
	return item.IsListed()
}

// findAdminItem returns an item, banned or not.
func (s *Service) findAdminItem(ctx context.Context, idText string) (*catalog.Item, error) {
	var id recording.ID
	if err := id.UnmarshalText([]byte(idText)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotFound, err)
	} else if err := s.catalog.Confirm(ctx); err != nil {
		return nil, err
	}
	item := s.catalog.FindItem(id)
	if item == nil {
		return nil, newMissingItemError(id)
	}
	if isDeleted, err := s.options.Registry.IsDeleted(ctx, item.Channel); err != nil || !isListedForAdmins(item, isDeleted) {
		return nil, cmp.Or(err, newMissingItemError(id))
	}
	return item, nil
}

// GetItem describes an item of any kind.
func (s *Service) GetItem(ctx context.Context, id string) (Summary, error) {
	item, err := s.findAdminItem(ctx, id)
	if err != nil {
		return Summary{}, err
	}
	items, err := s.applyBans(ctx, []*catalog.Item{item})
	if err != nil {
		return Summary{}, err
	}
	return s.describeItem(ctx, items[0]), nil
}

// DeleteItem hides an item of any kind, and the clips that were cut from it. It succeeds again until the item is purged.
func (s *Service) DeleteItem(ctx context.Context, idText string) error {
	var id recording.ID
	if err := id.UnmarshalText([]byte(idText)); err != nil {
		return fmt.Errorf("%w: %w", ErrNotFound, err)
	}
	if err := s.catalog.Confirm(ctx); err != nil {
		return err
	}
	item := s.catalog.FindItem(id)
	if item == nil {
		return newMissingItemError(id)
	}
	var err error
	switch {
	case item.Kind == catalog.KindRecording && item.State == catalog.StateWriting: // It ends first, so it takes no segment that follows the response.
		err = s.options.Owners.CutRecording(ctx, item.Channel, id)
	case item.Kind == catalog.KindEvidence && s.options.Format.GetVersion() >= recording.HistoryVersion:
		now := s.options.Clock.Read(ctx).Latest
		err = s.catalog.EditItems(ctx, catalog.NewItemEdit(func(item *catalog.Item) (isChanged bool) {
			isChanged, item.IsDeletedByRequest, item.DeletedAt = !item.IsDeletedByRequest, true, cmp.Or(item.DeletedAt, now)
			return isChanged
		}), id)
	}
	if err != nil {
		return err
	}
	// The clips are listed afterward, so one that is being cut either is among them or sees the deletion.
	if err := cmp.Or(s.markDeleted(ctx, id), s.catalog.Confirm(ctx)); err != nil {
		return err
	}
	if clipIDs := s.listClipIDs(item); len(clipIDs) > 0 {
		if err := s.markDeleted(ctx, clipIDs...); err != nil {
			return err
		}
	}
	if item = s.catalog.FindItem(id); item != nil && isReplaced(item) && s.catalog.FindItem(item.Parent) != nil {
		return s.DeleteItem(ctx, item.Parent.String())
	}
	return nil
}

func (s *Service) listClipIDs(parent *catalog.Item) (ids []recording.ID) {
	for _, clip := range s.catalog.ListItems(parent.Channel, catalog.KindClip, nil, math.MaxInt, func(clip *catalog.Item) bool { return clip.Parent == parent.ID }) {
		ids = append(ids, clip.ID)
	}
	return ids
}
