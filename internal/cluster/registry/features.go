package registry

import (
	"fmt"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// featureFormatVersion is the first format version whose servers keep channel.Features and the records of a collection.
const featureFormatVersion = 4

// checkFormat refuses subject during an upgrade from release 0.3.
func (r *Registry) checkFormat(subject string) error {
	if version := r.options.Format.GetVersion(); version < featureFormatVersion {
		return fmt.Errorf("%w: %s needs format version %d, and the cluster has %d; upgrade every server first", ErrConflict, subject, featureFormatVersion, version)
	}
	return nil
}

// applyTo returns features with the update's fields, normalized.
func (u ChannelUpdate) applyTo(features channel.Features) channel.Features {
	assignIfSet(&features.LatencyMode, u.LatencyMode)
	assignIfSet(&features.Record, u.Record)
	assignIfSet(&features.PlaybackPolicy, u.PlaybackPolicy)
	assignIfSet(&features.Ladder, u.Ladder)
	assignIfSet(&features.MaxBitrate, u.MaxBitrate)
	return features.Normalize()
}

// rejectEmptyFeatures keeps an unset variable in a script from making a signed channel public.
func (u ChannelUpdate) rejectEmptyFeatures() error {
	for name, value := range map[string]*string{"latency_mode": (*string)(u.LatencyMode), "playback_policy": (*string)(u.PlaybackPolicy), "ladder": u.Ladder} {
		if value != nil && *value == "" {
			return fmt.Errorf("%w: %s is empty; send a value or omit the field", ErrInvalidArgument, name)
		}
	}
	return nil
}

// checkFeatures reports whether the cluster can give a channel these features, which are normalized.
func (r *Registry) checkFeatures(features channel.Features) error {
	if err := features.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	for name, isSet := range map[string]bool{
		"latency_mode": features.LatencyMode != "", "record": features.Record, "playback_policy": features.IsSigned(),
		"ladder": features.Ladder != "", "max_bitrate": features.MaxBitrate != 0,
	} {
		if !isSet {
			continue
		}
		if err := r.checkFormat(name); err != nil {
			return err
		}
	}
	if features.Record && !r.options.HasArchive {
		return fmt.Errorf("%w: record needs an archive; set archive.url on every server", ErrConflict)
	}
	return nil
}
