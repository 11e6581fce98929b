package registry

// A restore that may be a rehearsal withholds a setting that would affect the original's users. It applies once the
// operator confirms that this cluster replaces the original, which needs no backup.

import "context"

// WithholdSetting stores value without applying it.
func (r *Registry) WithholdSetting(ctx context.Context, key, value string) error {
	_, err := commitWrite(ctx, r, 1, func(d *draft) (any, error) {
		d.withheldSettings.putDrafted(d, key, value)
		return nil, nil
	})
	return err
}

// HasWithheldSetting answers from memory.
func (r *Registry) HasWithheldSetting(key string) bool {
	return r.mirror.withheldSettings.get(key) != nil
}

// HasTextSetting reports, from memory, whether the value in effect of a key of type string is not empty.
func (r *Registry) HasTextSetting(key string) bool {
	value, _ := r.resolveSetting(r.GetSettings().Value, key).(string)
	return value != ""
}

// ReadWithheldSetting returns "" if key has no withheld value.
func (r *Registry) ReadWithheldSetting(ctx context.Context, key string) (string, error) {
	return readCurrent(ctx, r, func() (string, error) {
		if value := r.mirror.withheldSettings.get(key); value != nil {
			return *value, nil
		}
		return "", nil
	})
}

// ApplyWithheldSetting sets a key of type string to its withheld value, unless the operator has chosen another. With
// ErrInvalidArgument the value stays withheld.
func (r *Registry) ApplyWithheldSetting(ctx context.Context, key string) (isApplied bool, _ error) {
	value, err := r.ReadWithheldSetting(ctx, key)
	if value == "" {
		return false, err
	} else if err := r.checkSettings(Settings{key: value}); err != nil {
		return false, err
	}
	return commitWrite(ctx, r, 2, func(d *draft) (bool, error) {
		if current := d.withheldSettings.getDrafted(d, key); current == nil || *current != value {
			return false, nil
		}
		d.withheldSettings.deleteDrafted(d, key)
		settings := d.copySettings()
		if chosen, _ := r.resolveSetting(settings, key).(string); chosen != "" {
			return chosen == value, nil
		}
		settings[key] = value
		_, err := d.settings.putValue(d, settings, Precondition{}, "")
		return err == nil, err
	})
}
