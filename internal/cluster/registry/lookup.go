package registry

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

// channelRecord is a stored channel, or the tombstone of a deleted one.
type channelRecord struct {
	ID channel.ID `json:"id"`
	ChannelSettings
	FormerIDs []string  `json:"former_ids,omitempty"` // As in channel.Channel.
	Origin    string    `json:"origin,omitempty"`     // Set by a restore; see origins.go.
	DeletedAt time.Time `json:"deleted_at,omitzero"`
	versionStamp
	// These are stored under keys of their own.
	marks    channelMarks
	policies policyHistory
}

// ChannelSettings is what is stored about a channel, apart from its ID.
type ChannelSettings struct {
	Name      string `json:"name"`
	Viewers   int    `json:"viewers"`
	Priority  int    `json:"priority"`
	Protected bool   `json:"protected,omitempty"`
	Disabled  bool   `json:"disabled"`
	KeyHash   string `json:"stream_key_sha256"`
	channel.Features
}

func (c *channelRecord) exists() bool { return c != nil && c.DeletedAt.IsZero() }

// hasSettings ignores the viewer count.
func (c *channelRecord) hasSettings(settings ChannelSettings) bool {
	settings.Viewers = c.Viewers
	return c.ChannelSettings == settings
}

func (c *channelRecord) getStamp() versionStamp {
	if c == nil {
		return versionStamp{}
	}
	return c.versionStamp
}

func (m *mirror) toChannel(c *channelRecord) channel.Channel {
	return channel.Channel{
		ID: c.ID, Name: c.Name, Viewers: m.getViewerCount(c), Priority: c.Priority, Protected: c.Protected, Disabled: c.Disabled,
		KeyHash: c.KeyHash, Features: c.Features, BanEndRevision: c.marks.banEndRevision, IsRecreated: c.marks.IsRecreated, PredecessorID: c.marks.PredecessorID, FormerIDs: c.FormerIDs,
		PredecessorDeletedAt: c.marks.PredecessorDeletedAt,
		SignedMedia:          c.policies.SignedMedia,
	}
}

// toEnabledChannel also returns a disabled channel with its error, so that a refusal can be recorded.
func (m *mirror) toEnabledChannel(c *channelRecord) (channel.Channel, error) {
	switch {
	case c == nil:
		return channel.Channel{}, channel.ErrNotFound
	case !c.exists():
		return channel.Channel{}, channel.ErrGone
	case c.Disabled:
		return m.toChannel(c), channel.ErrGone
	}
	return m.toChannel(c), nil
}

// hashSecret is unsalted, because a stream key must be found without its channel's name.
func hashSecret(secret string) string {
	digest := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(digest[:])
}

// FindChannel returns an enabled channel. Otherwise the error is channel.ErrNotFound, or
// channel.ErrGone if the channel is disabled or was deleted within tombstoneLifetime.
func (r *Registry) FindChannel(ctx context.Context, name string) (channel.Channel, error) {
	return readRecent(ctx, r, func() (channel.Channel, error) { return r.mirror.toEnabledChannel(r.mirror.channels.get(name)) })
}

// AuthenticatePublisher is FindChannel for the holder of the channel's stream key. With
// channel.ErrInvalidKey it also returns the channel, so that the refusal can be recorded. With a
// retryable error it returns the channel if the key matches the mirror, for metrics only.
func (r *Registry) AuthenticatePublisher(ctx context.Context, channelName, streamKey string) (channel.Channel, error) {
	keyHash := hashSecret(streamKey)
	authenticate := func() (channel.Channel, error) {
		record := r.mirror.channels.get(channelName)
		found, err := r.mirror.toEnabledChannel(record)
		if err == nil && record.KeyHash != keyHash {
			err = channel.ErrInvalidKey
		}
		return found, err
	}
	found, err := readRecent(ctx, r, authenticate)
	if errors.Is(err, kv.ErrUnavailable) {
		if mirrored, mirrorErr := authenticate(); mirrorErr == nil {
			found = mirrored
		}
	}
	return found, err
}

// FindChannelByKey returns the enabled channel with this stream key, channel.ErrGone or channel.ErrInvalidKey.
func (r *Registry) FindChannelByKey(ctx context.Context, streamKey string) (channel.Channel, error) {
	keyHash := hashSecret(streamKey)
	return readRecent(ctx, r, func() (channel.Channel, error) {
		if name := r.mirror.keyOwners.get(keyHash); name != nil {
			if record := r.mirror.channels.get(*name); record.exists() && record.KeyHash == keyHash {
				return r.mirror.toEnabledChannel(record)
			}
		}
		return channel.Channel{}, channel.ErrInvalidKey
	})
}

// GetChannel returns a channel, also a disabled one, from memory. The mirror may lag.
func (r *Registry) GetChannel(id channel.ID) (channel.Channel, bool) {
	if record := loadRecord[channelRecord](&r.mirror.channelsByID, id); record != nil {
		return r.mirror.toChannel(record), true
	}
	return channel.Channel{}, false
}

// IsDeleted reports, linearizably, whether no channel has this ID. IDs are never reused.
func (r *Registry) IsDeleted(ctx context.Context, id channel.ID) (bool, error) {
	return readCurrent(ctx, r, func() (bool, error) {
		_, found := r.GetChannel(id)
		return !found, nil
	})
}

// VersionedChannel is a channel at one version.
type VersionedChannel struct {
	channel.Channel
	Version Version
}

// ReadChannel returns the current settings of a channel, also a disabled one. With channel.ErrNotFound
// it returns the version of the tombstone, or 0.
func (r *Registry) ReadChannel(ctx context.Context, name string) (VersionedChannel, error) {
	return readCurrent(ctx, r, func() (VersionedChannel, error) {
		record := r.mirror.channels.get(name)
		if !record.exists() {
			return VersionedChannel{Version: record.getStamp().Version}, channel.ErrNotFound
		}
		return VersionedChannel{r.mirror.toChannel(record), record.Version}, nil
	})
}

// IsLive reports, from memory, whether the channel is between its started and ended events.
func (r *Registry) IsLive(id channel.ID) bool { return r.mirror.isLive(id) }

func (m *mirror) isLive(id channel.ID) bool {
	_, found := m.liveStates.Load(id)
	return found
}

// IsNameLive is IsLive for a channel's name.
func (r *Registry) IsNameLive(name string) bool {
	record := r.mirror.channels.get(name)
	return record.exists() && r.IsLive(record.ID)
}

// GetLiveState is IsLive with the start of the broadcast.
func (r *Registry) GetLiveState(id channel.ID) (state channel.LiveState, isLive bool) {
	value, isLive := r.mirror.liveStates.Load(id)
	state, _ = value.(channel.LiveState)
	return state, isLive
}

func (m *mirror) applyLiveChange(change kv.Change) {
	present := map[any]bool{}
	for _, entry := range change.Entries {
		id, err := channel.ParseID(strings.TrimPrefix(entry.Key, channel.LiveKeyPrefix))
		if err != nil {
			continue
		}
		if present[id] = true; entry.Revision == 0 {
			m.liveStates.Delete(id)
		} else {
			var state channel.LiveState
			_ = json.Unmarshal(entry.Value, &state) // Release 0.3 wrote no value.
			m.liveStates.Store(id, state)
		}
		m.index.updateLive(id)
	}
	if change.IsSnapshot {
		for id := range m.liveStates.Range {
			if !present[id] {
				m.liveStates.Delete(id)
				m.index.updateLive(id.(channel.ID))
			}
		}
	}
}
