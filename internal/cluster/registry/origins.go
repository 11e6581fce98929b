package registry

// A name may pass to another broadcaster, a stream key may be rotated, and a restore draws new IDs. So a channel
// is known across backups by its origin: the ID that it had before any restore.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const (
	// keyOriginPrefix starts the origin of a channel from a backup without origins. The rest is from its key's hash.
	keyOriginPrefix = "key-"
	maxOriginLength = len(keyOriginPrefix) + 16
)

func (c *channelRecord) getOrigin() string { return cmp.Or(c.Origin, c.ID.String()) }

// getOrigin takes one of the backup's valid channels.
func (b Backup) getOrigin(saved ChannelSettings) string {
	return cmp.Or(b.ChannelOrigins[saved.Name], keyOriginPrefix+saved.KeyHash[:16])
}

func (b Backup) validateOrigins() error {
	for name, origin := range b.ChannelOrigins {
		if len(origin) > maxOriginLength {
			return fmt.Errorf("%w: channel_origins[%.80q] has %d bytes, expected at most %d", ErrInvalidArgument, name, len(origin), maxOriginLength)
		}
	}
	return nil
}

// isSameChannel reports whether existing is known to be the backup's channel of its name.
func (b Backup) isSameChannel(saved ChannelSettings, existing *channelRecord) bool {
	isSavedID := func(id string) bool { return slices.Contains(b.PlaybackIDs[saved.Name], id) }
	return existing.KeyHash == saved.KeyHash || existing.getOrigin() == b.getOrigin(saved) ||
		isSavedID(existing.ID.String()) || slices.ContainsFunc(existing.FormerIDs, isSavedID)
}

// describeOtherChannel says why the backup's credentials must not apply to existing, which may be another broadcaster's, or returns "".
func (s *restoration) describeOtherChannel(saved ChannelSettings, existing *channelRecord) string {
	if !existing.exists() || s.backup.isSameChannel(saved, existing) {
		return ""
	}
	// Otherwise the backup is of an earlier format, and the key may have been rotated.
	hasOtherOrigin := !strings.HasPrefix(s.backup.getOrigin(saved), keyOriginPrefix) && !strings.HasPrefix(existing.getOrigin(), keyOriginPrefix) ||
		len(s.backup.PlaybackIDs[saved.Name]) > 0 && existing.Origin == ""
	switch {
	case hasOtherOrigin && existing.marks.IsRecreated:
		return "channel " + saved.Name + " was deleted and created again; to revive the backup's, delete the present one first"
	case !s.RevivesDeleted && (hasOtherOrigin || existing.marks.IsRecreated || s.mayLackTombstones): // A name is free a day after its deletion.
		return "channel " + saved.Name + " may be another channel than the backup's, and needs skip_deleted=false (--revive)"
	}
	return ""
}

// MatchChannels returns, by name, the IDs of the existing channels that are known to be those of a valid backup.
func (r *Registry) MatchChannels(ctx context.Context, backup Backup) (map[string]channel.ID, error) {
	return readCurrent(ctx, r, func() (map[string]channel.ID, error) {
		ids := map[string]channel.ID{}
		var throttle monotonic.Throttle
		for _, saved := range backup.Channels {
			r.mirror.countReadStep(&throttle)
			if existing := r.mirror.channels.get(saved.Name); existing.exists() && backup.isSameChannel(saved, existing) {
				ids[saved.Name] = existing.ID
			}
		}
		return ids, nil
	})
}
