package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
)

const (
	// tombstoneLifetime is how long a deleted channel is gone rather than not found.
	tombstoneLifetime = 24 * time.Hour
	maxViewerCount    = 1_000_000_000
	maxPriority       = 1_000_000
	// keysPerChannelWrite sizes batches. It counts the record, its marks and two key owners; a recreation or a new playback policy has up to two keys more.
	keysPerChannelWrite = 4
)

// streamKeyPattern admits what needs no escaping in an RTMP URL, an SRT stream ID or a header.
var streamKeyPattern = regexp.MustCompile(`^[A-Za-z0-9_-][A-Za-z0-9_.~-]{7,127}$`)

const (
	streamKeyPrefix = "live_"
	// streamKeyTextLength is that of rand.Text.
	streamKeyTextLength = 26
)

// NewStreamKey returns a stream key with 130 random bits.
func NewStreamKey() string { return streamKeyPrefix + rand.Text() }

// ChannelUpdate holds the settings to change. A nil field keeps its value, or gets its default.
type ChannelUpdate struct {
	Viewers   *int    `json:"viewers,omitempty"`
	Priority  *int    `json:"priority,omitempty"`
	Protected *bool   `json:"protected,omitempty"`
	Disabled  *bool   `json:"disabled,omitempty"`
	StreamKey *string `json:"stream_key,omitempty"`
	// LatencyMode may also be channel.LatencyDefault.
	LatencyMode    *channel.LatencyMode    `json:"latency_mode,omitempty"`
	Record         *bool                   `json:"record,omitempty"`
	PlaybackPolicy *channel.PlaybackPolicy `json:"playback_policy,omitempty"`
	// OpenSavedMedia also makes public what the channel saved while it was signed.
	OpenSavedMedia bool `json:"open_saved_media,omitempty"`
	// Ladder may also be channel.DefaultLadder.
	Ladder     *string `json:"ladder,omitempty"`
	MaxBitrate *int    `json:"max_bitrate,omitempty"`
	// MustExist refuses to create the channel.
	MustExist bool `json:"-"`
	// Precondition is required to create a deleted channel again, to lift a ban, to make media public and to change the key.
	Precondition Precondition `json:"-"`
}

// isViewerCountOnly reports whether the update leaves the version of an existing channel unchanged.
func (u ChannelUpdate) isViewerCountOnly() bool {
	return u.Viewers != nil && !u.Precondition.isSet() && reflect.DeepEqual(u, ChannelUpdate{Viewers: u.Viewers, MustExist: u.MustExist, Precondition: u.Precondition})
}

// PutResult is the outcome of PutChannel.
type PutResult struct {
	Channel   channel.Channel
	Version   Version
	IsCreated bool
	IsNewBan  bool   // The channel was enabled before this call.
	StreamKey string // Set only if this call set the key.
}

func validateName(parameter, name string) error {
	if err := channel.ValidateName(parameter, name); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return nil
}

func validateViewerCount(name string, count int) error {
	if count < 0 || count > maxViewerCount {
		return fmt.Errorf("%w: viewers of channel %.80q is %d, expected 0 to %d", ErrInvalidArgument, name, count, maxViewerCount)
	}
	return nil
}

func (s ChannelSettings) validate() error {
	if err := validateViewerCount(s.Name, s.Viewers); err != nil {
		return err
	}
	if s.Priority < -maxPriority || s.Priority > maxPriority {
		return fmt.Errorf("%w: priority of channel %.80q is %d, expected %d to %d", ErrInvalidArgument, s.Name, s.Priority, -maxPriority, maxPriority)
	}
	if err := s.Features.Normalize().Validate(); err != nil {
		return fmt.Errorf("%w: channel %.80q: %w", ErrInvalidArgument, s.Name, err)
	}
	return validateName("channel", s.Name)
}

func assignIfSet[T any](target, value *T) {
	if value != nil {
		*target = *value
	}
}

// writeChannel validates name first, because it becomes part of a transaction shared with other requests.
func writeChannel[T any](ctx context.Context, r *Registry, name string, mutate func(*draft) (T, error)) (result T, err error) {
	if err := validateName("channel", name); err != nil {
		return result, err
	}
	return commitWrite(ctx, r, keysPerChannelWrite, mutate)
}

// PutChannel creates or updates a channel.
func (r *Registry) PutChannel(ctx context.Context, name string, update ChannelUpdate) (PutResult, error) {
	if err := cmp.Or(update.rejectEmptyFeatures(), r.checkFeatures(update.applyTo(channel.Features{}))); err != nil {
		return PutResult{}, err
	}
	errFull := r.checkSpace()
	return writeChannel(ctx, r, name, func(d *draft) (PutResult, error) {
		if exists := d.channels.getDrafted(d, name).exists(); !exists && update.MustExist {
			return PutResult{}, channel.ErrNotFound
		} else if !exists && errFull != nil {
			return PutResult{}, errFull
		}
		return d.updateChannel(name, update)
	})
}

func (r *Registry) checkSpace() error {
	if r.options.IsStoreFull != nil && r.options.IsStoreFull() {
		return fmt.Errorf("%w: the metadata store is full; delete channels before you add others", ErrConflict)
	}
	return nil
}

// DeleteChannel replaces a channel with a tombstone. It succeeds again while the tombstone lasts, and renews it.
// A channel that was created again needs a precondition.
func (r *Registry) DeleteChannel(ctx context.Context, name string, precondition Precondition) (Version, error) {
	return writeChannel(ctx, r, name, func(d *draft) (Version, error) {
		record, guardedAction := d.channels.getDrafted(d, name), ""
		switch {
		case record == nil:
			return 0, channel.ErrNotFound
		case !record.exists() && precondition.isRetryOf(record.versionStamp):
			return record.Version, nil
		case record.marks.IsRecreated:
			guardedAction = "delete the recreated"
		}
		if err := precondition.check(describeChannel(name), record.Version, record.exists(), guardedAction); err != nil {
			return 0, err
		}
		return d.putTombstone(record, precondition.RequestID), nil
	})
}

func describeChannel(name string) string { return fmt.Sprintf("channel %q", name) }

// deleteExpiredTombstones runs on every server. A wrong clock only changes when 410 becomes 404.
func (r *Registry) deleteExpiredTombstones(ctx context.Context) {
	var expired []*channelRecord
	for record := range r.mirror.channels.iterate() {
		if !record.exists() && r.GetTime().Sub(record.DeletedAt) > tombstoneLifetime {
			expired = append(expired, record)
		}
	}
	for chunk := range slices.Chunk(expired, maxBatchKeyCount/keysPerChannelWrite) {
		_, err := commitWrite(ctx, r, keysPerChannelWrite*len(chunk), func(d *draft) (any, error) {
			for _, tombstone := range chunk {
				if d.channels.getDrafted(d, tombstone.Name) == tombstone {
					d.deleteTombstone(tombstone)
				}
			}
			return nil, nil
		})
		if err != nil {
			r.options.Logger.Warn("cannot delete expired channel tombstones", "error", err)
			return
		}
	}
}
