package config

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"
)

// liveKeyPattern matches the cluster-wide keys that change while a server runs, through the API or on SIGHUP.
var liveKeyPattern = regexp.MustCompile(`^(retention|reconnect_window|commit_interval|latency_mode|master_lists_gaps|allow_direct_playback|archive\.retention_days|webhook\..*|encoder\.(economy|slow|\w+\..*))$`)

// ListLiveSettings returns the values of the live keys. Each is a JSON scalar, and its text is valid for Set.
func (c Config) ListLiveSettings() map[string]any {
	values := map[string]any{}
	for key, field := range c.indexFields() {
		if !liveKeyPattern.MatchString(key) {
			continue
		}
		values[key] = field.Interface()
		if duration, isDuration := values[key].(time.Duration); isDuration {
			values[key] = duration.String()
		}
	}
	return values
}

// ApplyLiveSettings returns c, which is valid, with each of values that keeps it so. The error names the others.
func (c Config) ApplyLiveSettings(values map[string]string) (Config, error) {
	var errs []error
	for _, key := range slices.Sorted(maps.Keys(values)) {
		changed := c
		if err := changed.setLive(key, values[key]); err != nil {
			errs = append(errs, err)
		} else {
			c = changed
		}
	}
	return c, errors.Join(errs...)
}

func (c *Config) setLive(key, value string) error {
	if err := CheckLiveKey(key); err != nil {
		return err
	}
	if err := c.Set(key + "=" + value); err != nil {
		return err
	}
	return c.validateLiveKeys()
}

// CheckLiveKey returns an error unless key can change while a server runs.
func CheckLiveKey(key string) error {
	if _, exists := new(Config).indexFields()[key]; !exists {
		keys := slices.Sorted(maps.Keys(Config{}.ListLiveSettings()))
		return fmt.Errorf("unknown setting %.80q, expected one of %s", key, strings.Join(keys, ", "))
	} else if !liveKeyPattern.MatchString(key) {
		return fmt.Errorf("%s can be set only in a server's configuration, and needs a restart", key)
	}
	return nil
}

// CompareReloaded returns the live values in which reloaded differs from c, and the other keys in which it does.
func (c Config) CompareReloaded(reloaded Config) (liveValues map[string]string, restartKeys []string) {
	liveValues = map[string]string{}
	fields := reloaded.indexFields()
	for key, field := range c.indexFields() {
		switch value := fields[key].Interface(); {
		case reflect.DeepEqual(field.Interface(), value) || key == "log.level":
		case liveKeyPattern.MatchString(key):
			liveValues[key] = fmt.Sprint(value)
		default:
			restartKeys = append(restartKeys, key)
		}
	}
	slices.Sort(restartKeys)
	return liveValues, restartKeys
}
