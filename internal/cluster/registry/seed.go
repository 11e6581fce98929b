package registry

// An empty store does not know which tokens an earlier one had revoked. So it takes its first tokens
// only from files that have their revocations beside them: a server's, or else the operator's.

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	seedDescription = "from the configuration"
	seedRetryDelay  = timing.Heartbeat
	// maxSeedKeyCount is for two tokens, a pool and the seedState.
	maxSeedKeyCount = 4
)

// SeedAdvice is in the refusals of a cluster that needs AddSeed. Clients look for it.
const SeedAdvice = "the cluster has no valid admin token yet"

// errNotSeeded is retryable, so that a worker waits.
var errNotSeeded = errors.New(SeedAdvice + "; run 'sparecast status' or 'sparecast restore' with a client.yaml that has cluster.secret beside it, as in the directory from 'sparecast init'")

// Seed holds the secrets of a cluster's first tokens. Either may be empty.
type Seed struct {
	AdminToken string `json:"admin_token"`
	JoinToken  string `json:"join_token,omitempty"` // For DefaultPool.
	// Revocations is from the tokens' directory, and also covers other tokens.
	Revocations Revocations `json:"revocations,omitempty"`
}

// seedState says whether the operator's directory has been heard. A store that no server's files have seeded has none before that.
type seedState string

const (
	operatorSeedName = "operator"
	// seedPending follows a seed from servers' files, which lack the tokens that the operator has rotated since init.
	seedPending seedState = "pending"
	seedAdded   seedState = "added"
)

func (s *seedState) isPending() bool { return s != nil && *s == seedPending }

// IsSeedPending reports, from memory, whether AddSeed is accepted even beside a valid admin token.
func (r *Registry) IsSeedPending() bool { return r.mirror.seeding.get(operatorSeedName).isPending() }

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

func (s Seed) listTokens() (records []token) {
	for secret, properties := range map[string]Token{s.AdminToken: {Role: RoleAdmin}, s.JoinToken: {Role: RoleJoin, Pool: DefaultPool}} {
		if secret != "" {
			revocation := s.Revocations[ComputeTokenID(secret)]
			properties.Description, properties.RevokedAt, properties.ExpiresAt = seedDescription, revocation.RevokedAt, revocation.ExpiresAt
			records = append(records, newToken(properties, secret))
		}
	}
	return records
}

// isSeeded reports whether an admin token is valid. The last one that never expires cannot be revoked.
func (m *mirror) isSeeded() bool {
	for record := range m.adminTokens.iterate() {
		if m.isValidFor(record, RoleAdmin) {
			return true
		}
	}
	return false
}

// AddSeed stores the operator's tokens and revocations in a cluster that has no valid admin token, and once in
// a cluster that servers' files have seeded. A revoked token stays revoked.
func (r *Registry) AddSeed(ctx context.Context, seed Seed) error {
	if seed.AdminToken == "" {
		return fmt.Errorf("%w: admin_token is required", ErrInvalidArgument)
	}
	if err := cmp.Or(seed.validate(), seed.Revocations.validate()); err != nil {
		return err
	}
	// The current state is read first: a write's conditions cover only the keys that it read, not a token that the mirror lacks.
	if _, err := readCurrent(ctx, r, func() (any, error) { return nil, newDraft(r.mirror).checkSeedIsAccepted() }); err != nil {
		return err
	}
	if err := r.storeRevocations(ctx, seed.Revocations, nil); err != nil {
		return err
	}
	_, err := commitWrite(ctx, r, maxSeedKeyCount, func(d *draft) (any, error) {
		if err := d.checkSeedIsAccepted(); err != nil {
			return nil, err
		}
		for _, record := range seed.listTokens() {
			if d.tokens.getDrafted(d, record.Hash) == nil {
				d.putToken(record)
			}
		}
		d.seeding.putDrafted(d, operatorSeedName, seedAdded)
		return nil, nil
	})
	return err
}

func (d *draft) checkSeedIsAccepted() error {
	if !d.seeding.getDrafted(d, operatorSeedName).isPending() && d.isSeeded() {
		return fmt.Errorf("%w: the cluster has an admin token", ErrConflict)
	}
	return nil
}

// addConfiguredToken drafts a token in this server's files, unless it is known.
func (d *draft) addConfiguredToken(record token, mayBeStale bool) {
	switch isRevoked := !record.RevokedAt.IsZero(); {
	case d.tokens.getDrafted(d, record.Hash) != nil:
	case !isRevoked && mayBeStale:
		d.staleTokens.putDrafted(d, record.Hash, struct{}{})
	case isRevoked || d.staleTokens.getDrafted(d, record.Hash) == nil:
		if !d.tokens.containsRecord(func(*token) bool { return true }) && d.seeding.getDrafted(d, operatorSeedName) == nil {
			d.seeding.putDrafted(d, operatorSeedName, seedPending)
		}
		d.putToken(record)
	}
}

func (r *Registry) storeConfiguredTokens(ctx context.Context, records []token) error {
	if err := r.storeRevocations(ctx, r.options.Seed.Revocations, nil); err != nil {
		return err
	}
	_, err := commitWrite(ctx, r, maxSeedKeyCount, func(d *draft) (any, error) {
		mayBeStale := r.options.SeedTrust == SeedUnverifiedOnNewDisk || r.options.SeedTrust == SeedUnverified && !d.isSeeded()
		for _, record := range records {
			d.addConfiguredToken(record, mayBeStale)
		}
		return nil, nil
	})
	return err
}

// addConfiguredTokens retries until the mirror is loaded and the writes have committed, or ctx ends.
func (r *Registry) addConfiguredTokens(ctx context.Context) error {
	records := r.options.Seed.listTokens()
	for {
		err := r.storeConfiguredTokens(ctx, records)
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
