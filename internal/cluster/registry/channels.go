package registry

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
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
	// keysPerChannelWrite counts the record, its key owner and the two status keys of a replaced tombstone.
	keysPerChannelWrite = 4
)

// streamKeyPattern admits what needs no escaping in an RTMP URL, an SRT stream ID or a header.
var streamKeyPattern = regexp.MustCompile(`^[A-Za-z0-9_-][A-Za-z0-9_.~-]{7,127}$`)

// NewStreamKey returns a stream key with 130 random bits.
func NewStreamKey() string { return "live_" + rand.Text() }

// ChannelUpdate holds the settings to change. A nil field keeps its value, or gets its default.
type ChannelUpdate struct {
	Viewers   *int    `json:"viewers,omitempty"`
	Priority  *int    `json:"priority,omitempty"`
	Protected *bool   `json:"protected,omitempty"`
	Disabled  *bool   `json:"disabled,omitempty"`
	StreamKey *string `json:"stream_key,omitempty"`
	// MustExist refuses to create the channel.
	MustExist bool `json:"-"`
}

// PutResult is the outcome of PutChannel.
type PutResult struct {
	Channel   channel.Channel
	IsCreated bool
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
	if update.Protected != nil && *update.Protected {
		if err := r.checkProtectionIsStorable(name); err != nil {
			return PutResult{}, err
		}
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

// checkProtectionIsStorable fails while an older server may exist, which would drop the setting with its next write.
func (r *Registry) checkProtectionIsStorable(name string) error {
	if version := r.options.Format.GetVersion(); version < 2 {
		return fmt.Errorf("%w: channel %.80q can be protected once all servers are upgraded; the format version is %d, expected 2", ErrConflict, name, version)
	}
	return nil
}

// RotateStreamKey replaces the stream key of an existing channel with a random one.
func (r *Registry) RotateStreamKey(ctx context.Context, name string) (PutResult, error) {
	return r.PutChannel(ctx, name, ChannelUpdate{StreamKey: new(NewStreamKey()), MustExist: true})
}

// DeleteChannel replaces a channel with a tombstone. It succeeds again while the tombstone lasts, and renews it.
func (r *Registry) DeleteChannel(ctx context.Context, name string) error {
	_, err := writeChannel(ctx, r, name, func(d *draft) (any, error) {
		record := d.channels.getDrafted(d, name)
		if record == nil {
			d.channelFences.addFence(d, name)
			return nil, channel.ErrNotFound
		}
		if d.channelFences.hasLaterFence(d, name) {
			return nil, errSuperseded
		}
		if record.exists() {
			d.keyOwners.deleteDrafted(d, record.KeyHash)
		}
		d.channels.putDrafted(d, name, channelRecord{ID: record.ID, ChannelSettings: ChannelSettings{Name: name}, DeletedAt: time.Now().UTC()})
		return nil, nil
	})
	return err
}

// UpdateViewers sets the viewer counts of existing channels and returns the other names, sorted. All
// counts are validated first, then committed in batches; after an error the call can be repeated.
func (r *Registry) UpdateViewers(ctx context.Context, viewersByName map[string]int) (unknownNames []string, err error) {
	var names []string
	for _, name := range slices.Sorted(maps.Keys(viewersByName)) {
		if err := validateViewerCount(name, viewersByName[name]); err != nil {
			return nil, err
		}
		// An invalid name must not become a key of a transaction shared with other requests.
		if validateName("channel", name) == nil {
			names = append(names, name)
		} else {
			unknownNames = append(unknownNames, name)
		}
	}
	if c := getCaller(ctx); c != nil && c.arrivedAt.After(c.deadline) {
		return nil, errSuperseded // A snapshot of the mirror hides a count that has changed and changed back.
	}
	slices.SortFunc(names, compareFenceBuckets)
	for chunk := range slices.Chunk(names, maxBatchKeyCount) {
		// The update may take seconds, so only a write of the count itself supersedes it.
		unknownInChunk, err := submitWrite(r, writeRequest{ctx: ctx, keyCount: len(chunk)}, func(d *draft) (unknown []string, _ error) {
			for _, name := range chunk {
				switch record := d.channels.getDrafted(d, name); {
				case !record.exists():
					unknown = append(unknown, name)
				case record.Viewers == viewersByName[name]:
					d.viewerFences.addFence(d, name)
				case d.isSupersededAt(record.viewersChangedAt), d.viewerFences.hasLaterFence(d, name):
					return nil, errSuperseded
				default:
					settings := record.ChannelSettings
					settings.Viewers = viewersByName[name]
					d.putChannel(settings)
				}
			}
			return unknown, nil
		})
		if err != nil {
			return nil, err
		}
		unknownNames = append(unknownNames, unknownInChunk...)
	}
	slices.Sort(unknownNames)
	return unknownNames, nil
}

func (d *draft) updateChannel(name string, update ChannelUpdate) (PutResult, error) {
	previous := d.channels.getDrafted(d, name)
	result := PutResult{IsCreated: !previous.exists()}
	settings := ChannelSettings{Name: name}
	if !result.IsCreated {
		settings = previous.ChannelSettings
	} else if update.StreamKey == nil {
		update.StreamKey = new(NewStreamKey())
	}
	assignIfSet(&settings.Viewers, update.Viewers)
	assignIfSet(&settings.Priority, update.Priority)
	assignIfSet(&settings.Protected, update.Protected)
	assignIfSet(&settings.Disabled, update.Disabled)
	if update.StreamKey != nil {
		result.StreamKey, settings.KeyHash = *update.StreamKey, hashSecret(*update.StreamKey)
		if !streamKeyPattern.MatchString(result.StreamKey) {
			return PutResult{}, fmt.Errorf("%w: stream_key must have 8 to 128 letters, digits, '_', '-', '.' or '~', and not start with '.' or '~'", ErrInvalidArgument)
		}
	}
	if err := settings.validate(); err != nil {
		return PutResult{}, err
	}
	if d.isKeyTaken(settings) {
		return PutResult{}, fmt.Errorf("%w: stream_key belongs to another channel", ErrConflict)
	}
	hasNewCount := result.IsCreated || settings.Viewers != previous.Viewers
	if d.channelFences.hasLaterFence(d, name) || hasNewCount && !result.IsCreated && d.viewerFences.hasLaterFence(d, name) {
		return PutResult{}, errSuperseded
	}
	if update.Viewers != nil && !hasNewCount {
		d.viewerFences.addFence(d, name)
	}
	result.Channel = d.putChannel(settings).toChannel()
	return result, nil
}

func (d *draft) isKeyTaken(settings ChannelSettings) bool {
	owner := d.keyOwners.getDrafted(d, settings.KeyHash)
	return owner != nil && *owner != settings.Name
}

// putChannel stores valid settings whose key is not taken. A channel that does not exist gets a new ID.
// Unchanged settings are stored too, which makes the commit of a delayed earlier write fail.
func (d *draft) putChannel(settings ChannelSettings) *channelRecord {
	previous := d.channels.getDrafted(d, settings.Name)
	record := channelRecord{ID: channel.ID(max(1, mathrand.Uint64())), ChannelSettings: settings}
	switch {
	case previous.exists():
		record.ID = previous.ID
	case previous != nil:
		d.deleteTombstone(previous)
	}
	if previous.exists() && previous.KeyHash != settings.KeyHash {
		d.keyOwners.deleteDrafted(d, previous.KeyHash)
	}
	if !previous.exists() || previous.KeyHash != settings.KeyHash {
		d.keyOwners.putDrafted(d, settings.KeyHash, settings.Name)
	}
	d.channels.putDrafted(d, settings.Name, record)
	return &record
}

// deleteTombstone also deletes the status, which servers may still write shortly after DeleteChannel.
func (d *draft) deleteTombstone(tombstone *channelRecord) {
	for _, key := range []string{d.channels.prefix + tombstone.Name, getInputKey(tombstone.ID), getDisconnectKey(tombstone.ID)} {
		d.records[key] = nil
	}
}

// deleteExpiredTombstones runs on every server. A wrong clock only changes when 410 becomes 404.
func (r *Registry) deleteExpiredTombstones(ctx context.Context) {
	var expired []*channelRecord
	for record := range r.mirror.channels.iterate() {
		if !record.exists() && time.Since(record.DeletedAt) > tombstoneLifetime {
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
