package registry

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"strconv"
)

// DefaultSetting is the value in an update that restores a key's value in the servers' configuration.
const DefaultSetting = "default"

// RetentionDaysKey is the setting that a backup carries also without an override.
const RetentionDaysKey = "archive.retention_days"

// directPlaybackKey is the setting that can loosen access.
const directPlaybackKey = "allow_direct_playback"

// settingsName is the only record of its collection, so one version covers all keys.
const settingsName = "of the cluster"

// Settings override the servers' configuration. They map its keys to values in the notation of its overrides.
type Settings map[string]string

func (Settings) getName() string { return settingsName }

// validate leaves the keys to Options.ValidateSettings.
func (Settings) validate() error { return nil }

// MayLoosenAccess reports whether an update allows direct playback, or leaves that to each server's configuration.
func (s Settings) MayLoosenAccess() bool {
	value, isSet := s[directPlaybackKey]
	return isSet && value != "false"
}

// GetSettings returns the mirrored settings and their version. The caller must not change them.
func (r *Registry) GetSettings() Versioned[Settings] {
	if record := r.mirror.settings.get(settingsName); record != nil {
		return Versioned[Settings]{record.Value, record.Version}
	}
	return Versioned[Settings]{}
}

// ReadSettings is GetSettings on the current state.
func (r *Registry) ReadSettings(ctx context.Context) (Versioned[Settings], error) {
	return readCurrent(ctx, r, func() (Versioned[Settings], error) { return r.GetSettings(), nil })
}

func (r *Registry) checkSettings(settings Settings) error {
	if r.options.ValidateSettings != nil {
		if err := r.options.ValidateSettings(settings); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
		}
	}
	return r.checkFormat("a change of the settings")
}

// UpdateSettings changes the keys of update, and keeps the others. An update that can allow direct playback needs a precondition.
func (r *Registry) UpdateSettings(ctx context.Context, update Settings, precondition Precondition) (Versioned[Settings], error) {
	if err := r.checkSettings(update); err != nil {
		return Versioned[Settings]{}, err
	}
	precondition.RequiresPresence = false // The settings exist before their record.
	return commitWrite(ctx, r, 1, func(d *draft) (Versioned[Settings], error) {
		settings := d.copySettings()
		guardedAction := ""
		if update.MayLoosenAccess() && update[directPlaybackKey] != cmp.Or(settings[directPlaybackKey], DefaultSetting) {
			guardedAction = "allow direct playback in the"
		}
		maps.Copy(settings, update)
		return d.settings.putValue(d, settings.removeDefaults(), precondition, guardedAction)
	})
}

func (d *draft) copySettings() Settings {
	settings := Settings{}
	if stored := d.settings.getDrafted(d, settingsName); stored != nil {
		maps.Copy(settings, stored.Value)
	}
	return settings
}

func (s Settings) removeDefaults() Settings {
	maps.DeleteFunc(s, func(_, value string) bool { return value == DefaultSetting })
	return s
}

// resolveSetting returns the value of key in effect under overrides, or nil.
func (r *Registry) resolveSetting(overrides Settings, key string) any {
	if r.options.ResolveSettings != nil {
		return r.options.ResolveSettings(overrides)[key]
	} else if value, exists := overrides[key]; exists {
		return value
	}
	return nil
}

func (r *Registry) getRetentionDays(overrides Settings) (days int, isKnown bool) {
	days, isKnown = r.resolveSetting(overrides, RetentionDaysKey).(int)
	return days, isKnown
}

// planSettingsRestore returns the steps that restore a backup's settings. Like an update, they keep the other keys.
// A retention from the original's configuration file is among them if this cluster's is shorter.
func (r *Registry) planSettingsRestore(backup Backup) (steps []func(*restoration), _ error) {
	saved := Settings{}
	maps.Copy(saved, backup.Settings)
	savedDays, isOverridden := backup.RetentionDays, saved[RetentionDaysKey] != ""
	if days, _ := r.getRetentionDays(r.GetSettings().Value); savedDays != nil && !isOverridden && days != 0 && (*savedDays <= 0 || *savedDays > days) {
		saved[RetentionDaysKey] = strconv.Itoa(*savedDays)
	}
	if len(saved) == 0 {
		return nil, nil
	} else if err := r.checkSettings(saved); err != nil {
		return nil, fmt.Errorf("settings: %w", err)
	}
	for key, value := range saved.removeDefaults() {
		steps = append(steps, func(s *restoration) {
			settings := s.copySettings()
			_, hasOverride := settings[key]
			previous := r.resolveSetting(settings, key)
			settings[key] = value
			// In a cluster in use, the operator has also chosen a value that no override sets.
			exists, isEqual := hasOverride || !s.isUnused, previous == r.resolveSetting(settings, key)
			isOpening := exists && !isEqual && s.OnConflict == ConflictOverwrite && key == "allow_direct_playback"
			switch {
			case isOpening && !s.mayLoosen("change the setting "+key, r.GetSettings().Version):
			case exists && isEqual && !hasOverride:
				s.result.Unchanged++
			case s.decideWrite("setting "+key, exists, isEqual):
				_, _ = s.settings.putValue(s.draft, settings, Precondition{}, "") // Only a precondition can fail.
			}
		})
	}
	return steps, nil
}
