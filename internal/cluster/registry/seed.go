package registry

// An empty store does not know which tokens an earlier one had revoked. So it takes its first tokens
// only from files that have their revocations beside them: a server's, or else the operator's.

import (
	"context"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	seedDescription = "from the configuration"
	seedRetryDelay  = timing.Heartbeat
)

// SeedAdvice is in the refusals of a cluster that needs AddSeed. Clients look for it.
const SeedAdvice = "the cluster has no valid admin token yet"

// errNotSeeded is retryable, so that a worker waits.
var errNotSeeded = errors.New(SeedAdvice + "; run 'sparecast status' or 'sparecast restore' with a client.yaml that has cluster.secret beside it, as in the directory from 'sparecast init'")

// Seed holds the secrets of a cluster's first tokens. Either may be empty.
type Seed struct {
	AdminToken string `json:"admin_token"`
	JoinToken  string `json:"join_token,omitempty"` // For DefaultPool.
}

// SeedTrust says whether a server's files may hold a token that the store does not know to be revoked.
// No server adds a token from its files that one has found possibly stale, even later.
type SeedTrust int

// Values of SeedTrust.
const (
	// SeedVerified means that the server records revocations beside its files.
	SeedVerified SeedTrust = iota
	// SeedUnverified means that it cannot. An unknown token is possibly stale unless the cluster has an admin
	// token: the server has started before, so the operator has replaced the file since.
	SeedUnverified
	// SeedUnverifiedOnNewDisk makes every unknown token possibly stale.
	SeedUnverifiedOnNewDisk
)

func (s Seed) validate() error {
	if s.AdminToken != "" && s.AdminToken == s.JoinToken {
		return fmt.Errorf("%w: the initial admin token and the initial join token must differ", ErrInvalidArgument)
	}
	return nil
}

func (s Seed) listTokens(revocations Revocations) (records []token) {
	for secret, properties := range map[string]Token{s.AdminToken: {Role: RoleAdmin}, s.JoinToken: {Role: RoleJoin, Pool: DefaultPool}} {
		if secret != "" {
			revocation := revocations[ComputeTokenID(secret)]
			properties.Description, properties.RevokedAt, properties.ExpiresAt = seedDescription, revocation.RevokedAt, revocation.ExpiresAt
			records = append(records, newToken(properties, secret))
		}
	}
	return records
}

// isSeeded reports whether an admin token is valid. The last one that never expires cannot be revoked.
func (m *mirror) isSeeded() bool {
	for record := range m.tokens.iterate() {
		if record.isValidFor(RoleAdmin) {
			return true
		}
	}
	return false
}

// AddSeed stores the operator's tokens in a cluster that has no valid admin token. A revoked one stays revoked.
func (r *Registry) AddSeed(ctx context.Context, seed Seed) error {
	if seed.AdminToken == "" {
		return fmt.Errorf("%w: admin_token is required", ErrInvalidArgument)
	}
	if err := seed.validate(); err != nil {
		return err
	}
	// A write's conditions cover only the keys that it read, not a token that the mirror lacks.
	if _, err := r.ListTokens(ctx); err != nil {
		return err
	}
	_, err := commitWrite(ctx, r, 3, func(d *draft) (any, error) {
		if d.isSeeded() {
			return nil, fmt.Errorf("%w: the cluster has an admin token", ErrConflict)
		}
		for _, record := range seed.listTokens(r.options.Revocations) {
			if d.tokens.getDrafted(d, record.Hash) == nil {
				d.putToken(record)
			}
		}
		return nil, nil
	})
	return err
}

// addConfiguredToken drafts what Options says about a token in this server's files.
func (d *draft) addConfiguredToken(record token, mayBeStale bool) {
	existing, isRevoked := d.tokens.getDrafted(d, record.Hash), !record.RevokedAt.IsZero()
	switch {
	case existing == nil && isRevoked:
		d.putToken(record)
	case existing == nil && mayBeStale:
		d.staleTokens.putDrafted(d, record.Hash, struct{}{})
	case existing == nil && d.staleTokens.getDrafted(d, record.Hash) == nil:
		d.putToken(record)
	case existing != nil && existing.RevokedAt.IsZero() && isRevoked: // Another server has missed the revocation.
		revoked := *existing
		revoked.RevokedAt = record.RevokedAt
		d.putToken(revoked)
	}
}

// addConfiguredTokens retries until the mirror is loaded and the write has committed, or ctx ends.
func (r *Registry) addConfiguredTokens(ctx context.Context) error {
	records := r.options.Seed.listTokens(r.options.Revocations)
	for {
		_, err := commitWrite(ctx, r, 3, func(d *draft) (any, error) {
			mayBeStale := r.options.SeedTrust == SeedUnverifiedOnNewDisk || r.options.SeedTrust == SeedUnverified && !d.isSeeded()
			for _, record := range records {
				d.addConfiguredToken(record, mayBeStale)
			}
			return nil, nil
		})
		if err == nil {
			break
		}
		if !monotonic.Sleep(ctx, seedRetryDelay) {
			return err
		}
		r.options.Logger.Warn("cannot load the registry; retrying", "error", err)
	}
	for _, record := range records {
		if stored := r.mirror.tokens.get(record.Hash); stored == nil {
			r.options.Logger.Info("the configured token is not used, because its directory cannot record revocations; the operator's first command adds the first tokens",
				"role", record.Role, "token_id", record.ID)
		} else if !stored.IsValid() {
			r.options.Logger.Warn("the configured token is revoked or expired", "role", record.Role, "token_id", record.ID)
		}
	}
	return nil
}
