package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
)

// Backup is the catalog. The items' files stay in the archive.
type Backup struct {
	// Recordings are the ready items of the channels that exist, oldest first.
	Recordings []*catalog.Item `json:"recordings,omitempty"`
	// Deleted items await their purge. A restore keeps them hidden, and purges them.
	Deleted []ItemRef `json:"deleted_recordings,omitempty"`
	// Unfinished recordings have their index in a shard's log, so a restore only reports them.
	Unfinished []ItemRef `json:"unfinished_recordings,omitempty"`
}

// ItemRef names the directory of an item's files.
type ItemRef struct {
	ID          recording.ID `json:"id"`
	ChannelName string       `json:"channel"`
}

// CreateBackup returns the current catalog.
func (s *Service) CreateBackup(ctx context.Context) (backup Backup, _ error) {
	if err := s.catalog.Confirm(ctx); err != nil {
		return backup, err
	}
	items, err := s.applyBans(ctx, s.catalog.ListAll())
	if err != nil {
		return backup, err
	}
	slices.SortFunc(items, func(a, b *catalog.Item) int {
		return cmp.Or(cmp.Compare(a.Order, b.Order), cmp.Compare(a.FirstSequence, b.FirstSequence), cmp.Compare(a.ID, b.ID))
	})
	isChannelDeleted := map[channel.ID]bool{}
	for _, item := range items {
		isDeleted, isChecked := isChannelDeleted[item.Channel]
		if _, exists := s.options.Registry.GetChannel(item.Channel); !isChecked && !exists && item.DeletedAt == 0 {
			if isDeleted, err = s.options.Registry.IsDeleted(ctx, item.Channel); err != nil {
				return Backup{}, err
			}
			isChannelDeleted[item.Channel] = isDeleted
		}
		switch ref := (ItemRef{item.ID, item.ChannelName}); {
		case isDeleted || item.DeletedAt != 0 || item.State == catalog.StatePurging:
			backup.Deleted = append(backup.Deleted, ref)
		case item.State == catalog.StateReady:
			backup.Recordings = append(backup.Recordings, s.describeAccess(item))
		case item.IsListed():
			backup.Unfinished = append(backup.Unfinished, ref)
		}
	}
	return backup, nil
}

// Validate checks the result of CreateBackup.
func (b Backup) Validate() error {
	isSeen := map[recording.ID]bool{0: true}
	for index, item := range b.Recordings {
		isInvalidPage := func(page recording.PageRef) bool {
			return page.Count < 1 || page.Count > 2*recording.MaxLength || page.Duration <= 0
		}
		switch {
		case item == nil || isSeen[item.ID] || channel.ValidateName("channel", item.ChannelName) != nil:
			return fmt.Errorf("%w: recordings[%d] needs a unique id and a valid channel", ErrInvalidArgument, index)
		case !slices.Contains([]catalog.Kind{catalog.KindRecording, catalog.KindClip, catalog.KindEvidence}, item.Kind):
			return fmt.Errorf("%w: recordings[%d].kind is %.40q, expected recording, clip or evidence", ErrInvalidArgument, index, item.Kind)
		case item.FirstSequence < 0 || item.WrittenAt <= 0 || len(item.Pages) == 0 || slices.ContainsFunc(item.Pages, isInvalidPage) ||
			recording.SumPages(item.Pages).Count > 2*recording.MaxLength:
			return fmt.Errorf("%w: recordings[%d] has an invalid first_sequence, written_at_ns or pages", ErrInvalidArgument, index)
		}
		isSeen[item.ID] = true
	}
	for field, refs := range map[string][]ItemRef{"deleted_recordings": b.Deleted, "unfinished_recordings": b.Unfinished} {
		for index, ref := range refs {
			if isSeen[ref.ID] || channel.ValidateName("channel", ref.ChannelName) != nil {
				return fmt.Errorf("%w: %s[%d] needs a unique id and a valid channel", ErrInvalidArgument, field, index)
			}
			isSeen[ref.ID] = true
		}
	}
	return nil
}
