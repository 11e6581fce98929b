package server

// The live keys of the configuration have three layers: the configuration at the start, its changes up to the
// last SIGHUP, and the overrides in the registry. Components read them through getSettings (journal/live-settings.md).

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// Reloader gives a running server its changed configuration.
type Reloader struct {
	LoadConfig func() (config.Config, error)
	LogLevel   *slog.LevelVar

	// changes holds the live keys that differ from the configuration at the start.
	changes atomic.Pointer[registry.Settings]
}

// resolvedSettings caches the configuration that two layers give.
type resolvedSettings struct {
	config  config.Config
	changes *registry.Settings
	version registry.Version
}

type settingsCache struct {
	mutex  sync.Mutex // Held while resolving.
	latest atomic.Pointer[resolvedSettings]
}

// resolveSettings keeps the configuration's value for each key that the error names.
func (s *server) resolveSettings(overrides registry.Settings) (config.Config, error) {
	values := registry.Settings{}
	if changes := s.environment.Reloader.getChanges(); changes != nil {
		maps.Copy(values, *changes)
	}
	maps.Copy(values, overrides)
	return s.config.ApplyLiveSettings(values)
}

func (r *Reloader) getChanges() *registry.Settings {
	if r == nil {
		return nil
	}
	return r.changes.Load()
}

// getSettings returns the configuration in effect. It costs a map lookup unless that has changed.
func (s *server) getSettings() *config.Config {
	if s.registry == nil {
		return &s.config
	}
	latest := s.settings.latest.Load()
	if latest != nil && latest.version == s.registry.GetSettings().Version && latest.changes == s.environment.Reloader.getChanges() {
		return &latest.config
	}
	s.settings.mutex.Lock()
	defer s.settings.mutex.Unlock()
	overrides, changes := s.registry.GetSettings(), s.environment.Reloader.getChanges()
	if latest = s.settings.latest.Load(); latest != nil && latest.version == overrides.Version && latest.changes == changes {
		return &latest.config
	}
	resolved, err := s.resolveSettings(overrides.Value)
	if err != nil {
		s.logger.Error("a setting cannot be applied on this server, which keeps its configured value", "error", err)
	} else if overrides.Version != 0 {
		s.logger.Info("applied the settings from the API, which override the configuration", "keys", slices.Sorted(maps.Keys(overrides.Value)))
	}
	s.settings.latest.Store(&resolvedSettings{resolved, changes, overrides.Version})
	return &resolved
}

// validateSettings checks an update or a backup against this server's configuration.
func (s *server) validateSettings(update registry.Settings) error {
	var errs []error
	values := registry.Settings{}
	for key, value := range update {
		if value == registry.DefaultSetting {
			errs = append(errs, config.CheckLiveKey(key))
		} else {
			values[key] = value
		}
	}
	if address, err := url.Parse(values["webhook.url"]); err == nil && (address.User != nil || address.RawQuery != "") {
		errs = append(errs, errors.New("webhook.url has a user or a query, which may be a credential, and backups have it in clear; "+
			"set such a URL in the configuration and send SIGHUP"))
	}
	_, err := s.config.ApplyLiveSettings(values)
	return errors.Join(append(errs, err)...)
}

func (s *server) describeSettings(overrides registry.Settings) map[string]any {
	resolved, _ := s.resolveSettings(overrides) // getSettings logs the error.
	return resolved.ListLiveSettings()
}

// handleReloadSignals handles each SIGHUP until ctx ends. An invalid file changes nothing, and does not hold up the others.
func (s *server) handleReloadSignals(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.environment.ReloadSignals:
		}
		if err := errors.Join(s.reloadConfig(), s.reloadPeerCertificate(), s.tls.loadPublicCertificate(s.config.TLS)); err != nil {
			s.reloadCounts.WithLabelValues("failed").Inc()
			s.logger.Error("received SIGHUP; where a file is invalid, the previous configuration or the previous certificate stays in use", "error", err)
		} else {
			s.reloadCounts.WithLabelValues("succeeded").Inc()
			s.logger.Info("received SIGHUP and reloaded tls.public_certificate, tls.certificate, log.level and the live settings", "expiries", s.tls.listExpiries())
		}
	}
}

func (s *server) reloadConfig() error {
	reloader := s.environment.Reloader
	if reloader == nil {
		return nil
	}
	reloaded, err := reloader.LoadConfig()
	if err != nil {
		return err
	}
	reloader.LogLevel.Set(reloaded.Log.Level)
	changes, restartKeys := s.config.CompareReloaded(reloaded)
	reloader.changes.Store(new(registry.Settings(changes)))
	if len(restartKeys) > 0 {
		s.logger.Warn("changed keys need a restart", "keys", restartKeys)
	}
	return nil
}
