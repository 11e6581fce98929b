package registry

import (
	"fmt"
	"math/rand/v2"

	"github.com/pocket-arena/sparecast/internal/channel"
)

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
	result.IsNewBan = !result.IsCreated && !previous.Disabled && settings.Disabled
	settings.Features = update.applyTo(settings.Features)
	if update.StreamKey != nil {
		result.StreamKey, settings.KeyHash = *update.StreamKey, hashSecret(*update.StreamKey)
		if !streamKeyPattern.MatchString(result.StreamKey) {
			return PutResult{}, fmt.Errorf("%w: stream_key must have 8 to 128 letters, digits, '_', '-', '.' or '~', and not start with '.' or '~'", ErrInvalidArgument)
		}
	}
	if err := settings.validate(); err != nil {
		return PutResult{}, err
	}
	if update.OpenSavedMedia && settings.IsSigned() {
		return PutResult{}, fmt.Errorf("%w: open_saved_media needs playback_policy %s", ErrInvalidArgument, channel.PlaybackPublic)
	}
	if update.Ladder != nil {
		if err := d.checkLadder(settings.Ladder); err != nil {
			return PutResult{}, err
		}
	}
	if d.isKeyTaken(settings) {
		return PutResult{}, fmt.Errorf("%w: stream_key belongs to another channel", ErrConflict)
	}
	record, stamp := previous, previous.getStamp()
	if result.IsCreated || !update.Precondition.isRetryOf(stamp) || !previous.hasSettings(settings) {
		if err := update.Precondition.check(describeChannel(name), stamp.Version, previous.exists(), describeGuardedChange(previous, settings, update.OpenSavedMedia)); err != nil {
			return PutResult{}, err
		}
		if result.IsCreated || !update.isViewerCountOnly() {
			stamp = d.createStamp(stamp, update.Precondition.RequestID)
		}
		record = d.putChannel(settings, stamp)
		if update.OpenSavedMedia {
			d.openSavedMedia(record)
		}
		if !result.IsCreated && update.Viewers != nil {
			d.deletePagedViewerCount(record.ID)
		}
	}
	result.Channel, result.Version = d.toChannel(record), record.Version
	assignIfSet(&result.Channel.Viewers, update.Viewers)
	return result, nil
}

// describeGuardedChange returns the guardedAction of Precondition.check for replacing previous, which may be nil.
func describeGuardedChange(previous *channelRecord, settings ChannelSettings, opensSavedMedia bool) string {
	switch {
	case previous == nil:
		return ""
	case !previous.exists():
		return "recreate the deleted"
	case previous.Disabled && !settings.Disabled:
		return "lift the ban of"
	case previous.IsSigned() && !settings.IsSigned(), opensSavedMedia:
		return "make public the media of"
	case previous.KeyHash != settings.KeyHash:
		return "change the stream key of"
	}
	return ""
}

func (d *draft) isKeyTaken(settings ChannelSettings) bool {
	owner := d.keyOwners.getDrafted(d, settings.KeyHash)
	return owner != nil && *owner != settings.Name
}

// putChannel stores valid settings whose key is not taken. A channel that does not exist gets a new ID.
func (d *draft) putChannel(settings ChannelSettings, stamp versionStamp) *channelRecord {
	previous := d.channels.getDrafted(d, settings.Name)
	record := channelRecord{ID: channel.ID(max(1, rand.Uint64())), marks: channelMarks{IsRecreated: previous != nil}}
	switch {
	case previous.exists():
		record = *previous
	case previous != nil:
		if record.marks.PredecessorID, record.marks.PredecessorDeletedAt = previous.ID, previous.DeletedAt.Unix(); previous.Disabled {
			record.marks.BannedPredecessorID = previous.ID
		} else if marks := d.marks.getDrafted(d, settings.Name); marks != nil {
			record.marks.BannedPredecessorID = marks.BannedPredecessorID
		}
		d.deleteTombstone(previous)
	}
	record.ChannelSettings, record.versionStamp = settings, stamp
	if previous.exists() && previous.Disabled && !settings.Disabled {
		record.marks.EndsBan = true
		d.putMarks(&record)
	} else if previous != nil && !previous.exists() {
		d.putMarks(&record)
	}
	d.recordPolicyChange(previous, &record)
	if previous.exists() && previous.KeyHash != settings.KeyHash {
		d.keyOwners.deleteDrafted(d, previous.KeyHash)
	}
	if !previous.exists() || previous.KeyHash != settings.KeyHash {
		d.keyOwners.putDrafted(d, settings.KeyHash, settings.Name)
	}
	d.channels.putDrafted(d, settings.Name, record)
	return &record
}

// putTombstone replaces record, which may be a tombstone too.
func (d *draft) putTombstone(record *channelRecord, requestID string) Version {
	if record.exists() {
		d.keyOwners.deleteDrafted(d, record.KeyHash)
	}
	d.records[channel.FormatOfflineKey(record.ID)] = nil
	stamp := d.createStamp(record.versionStamp, requestID)
	settings := ChannelSettings{Name: record.Name, Disabled: record.Disabled} // For IsDeletedDuringBan.
	d.channels.putDrafted(d, record.Name, channelRecord{ID: record.ID, ChannelSettings: settings, DeletedAt: d.getTime().UTC(), versionStamp: stamp})
	return stamp.Version
}

// deleteTombstone also deletes the status, which servers may still write shortly after DeleteChannel.
func (d *draft) deleteTombstone(tombstone *channelRecord) {
	for _, key := range []string{d.channels.prefix + tombstone.Name, d.marks.prefix + tombstone.Name, d.policies.prefix + tombstone.Name, getInputKey(tombstone.ID), getDisconnectKey(tombstone.ID), getEndKey(tombstone.ID)} {
		d.records[key] = nil
	}
}
