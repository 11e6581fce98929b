package registry

// A restored channel gets a new ID, so that it shares no URI with the original. It keeps the IDs that it had,
// because playback tokens name one of them. An ID is no secret, and admits nobody without a valid signature.

import (
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// maxFormerIDCount is the number of restores that a playback token outlasts.
const maxFormerIDCount = 8

// mergeIDs returns the newest distinct IDs of both lists, oldest first.
func mergeIDs(known, added []string) []string {
	merged := slices.Clone(known)
	for _, id := range added {
		if !slices.Contains(merged, id) {
			merged = append(merged, id)
		}
	}
	return merged[max(0, len(merged)-maxFormerIDCount):]
}

// addPlaybackIDs skips a channel that has no media for tokens to open. A restored one has FormerIDs in place of its signed periods.
func (b *Backup) addPlaybackIDs(record *channelRecord) {
	if !record.IsSigned() && len(record.policies.Periods) == 0 && len(record.FormerIDs) == 0 {
		return
	}
	if b.PlaybackIDs == nil {
		b.PlaybackIDs = map[string][]string{}
	}
	b.PlaybackIDs[record.Name] = mergeIDs(record.FormerIDs, []string{record.ID.String()})
}

func (b Backup) validatePlaybackIDs() error {
	isInvalid := func(text string) bool {
		id, err := channel.ParseID(text)
		return err != nil || id.String() != text
	}
	for name, ids := range b.PlaybackIDs {
		if len(ids) > maxFormerIDCount || slices.ContainsFunc(ids, isInvalid) {
			return fmt.Errorf("%w: playback_ids[%.80q] must have at most %d IDs of 16 hex digits", ErrInvalidArgument, name, maxFormerIDCount)
		}
	}
	return nil
}

// restoreFormerIDs adds the backup's IDs to a record that has the backup's settings, and so its stream key.
func (s *restoration) restoreFormerIDs(record channelRecord) {
	isCurrent := func(id string) bool { return id == record.ID.String() }
	if ids := slices.DeleteFunc(slices.Clone(s.backup.PlaybackIDs[record.Name]), isCurrent); len(ids) > 0 {
		record.FormerIDs = mergeIDs(record.FormerIDs, ids)
		s.channels.putDrafted(s.draft, record.Name, record)
	}
}
