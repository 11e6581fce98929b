package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

func (s *server) getSavedTokensPath() string {
	return filepath.Join(s.config.DataDirectory, "admin-tokens-v2.json")
}

// findRevocationsFile reports false for a server without token files.
func (s *server) findRevocationsFile() (registry.RevocationsFile, bool) {
	tokenPath := cmp.Or(s.config.Secrets.AdminTokenFile, s.config.Secrets.JoinTokenFile)
	return registry.RevocationsFile{Directory: filepath.Dir(tokenPath), ReadFile: s.environment.ReadFile, ReplaceFile: s.environment.ReplaceFile}, tokenPath != ""
}

// loadRevocations also tests whether this server can record revocations beside its token files.
func (s *server) loadRevocations() (registry.Revocations, registry.SeedTrust) {
	file, hasTokens := s.findRevocationsFile()
	if !hasTokens {
		return nil, registry.SeedVerified
	}
	revocations, err := file.Read()
	if err != nil {
		s.logger.Warn("the configured tokens may be revoked", "error", err)
	}
	if file.Add(nil) == nil {
		return revocations, registry.SeedVerified
	}
	if _, err := s.environment.ReadFile(s.getSavedTokensPath()); err == nil {
		return revocations, registry.SeedUnverified
	}
	return revocations, registry.SeedUnverifiedOnNewDisk
}

// saveTokens keeps the admin tokens' hashes in the data directory, and the revocations beside the token files.
func (s *server) saveTokens(ctx context.Context) {
	for ctx.Err() == nil {
		changed := s.registry.GetAccessChange()
		if err := errors.Join(s.saveRevocations(), s.saveAdminTokens()); err != nil {
			s.logger.Warn("saving the tokens' states failed; retrying", "error", err)
			monotonic.Sleep(ctx, recoveryTimeout)
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s *server) saveAdminTokens() error {
	current := s.registry.ExportAdminTokens()
	if saved, _ := s.environment.ReadFile(s.getSavedTokensPath()); bytes.Equal(saved, current) {
		return nil
	}
	return s.environment.ReplaceFile(s.getSavedTokensPath(), current)
}

// saveRevocations accepts a read-only directory, whose tokens never seed an empty cluster.
func (s *server) saveRevocations() error {
	file, hasTokens := s.findRevocationsFile()
	if revocations := s.registry.GetRevocations(); hasTokens && len(revocations) > 0 {
		if err := file.Add(revocations); !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}
