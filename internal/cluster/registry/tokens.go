package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// Token roles.
const (
	RoleAdmin = "admin"
	RoleJoin  = "join"
	RoleRead  = "read"
)

const (
	tokenIDLength        = 16
	maxDescriptionLength = 200
)

// Token describes a token, without its secret.
type Token struct {
	ID          string    `json:"id"` // A prefix of the hash.
	Role        string    `json:"role"`
	Pool        string    `json:"pool,omitempty"`    // Of RoleJoin, or the scope of RoleRead.
	Channel     string    `json:"channel,omitempty"` // The scope of RoleRead.
	Description string    `json:"description,omitempty"`
	CreatedAt   time.Time `json:"created_at"`
	ExpiresAt   time.Time `json:"expires_at,omitzero"` // Compared with each server's wall clock.
	RevokedAt   time.Time `json:"revoked_at,omitzero"`
}

// token is never deleted, unless it is an expired read token, so that neither the configuration nor a backup can undo a revocation.
type token struct {
	Token
	Hash      string     `json:"sha256"`
	ChannelID channel.ID `json:"channel_id,omitempty"` // Not in a backup.
}

// IsValid reports whether the token is neither revoked nor, by this machine's clock, expired.
func (t Token) IsValid() bool { return t.isValidAt(time.Now()) }

func (t Token) isValidAt(now time.Time) bool {
	return t.RevokedAt.IsZero() && (t.ExpiresAt.IsZero() || now.Before(t.ExpiresAt))
}

func (m *mirror) isValidFor(t *token, role string) bool {
	return t != nil && t.Role == role && t.isValidAt(m.getTime())
}

func validateDescription(text string) error {
	if len(text) > maxDescriptionLength {
		return fmt.Errorf("%w: description has %d bytes, expected at most %d", ErrInvalidArgument, len(text), maxDescriptionLength)
	}
	return nil
}

func (t Token) validate() error {
	switch err := validateDescription(t.Description); {
	case err != nil:
		return err
	case t.Role == RoleRead:
		return t.validateScope()
	case t.Channel != "":
		return fmt.Errorf("%w: channel is %.80q, but only a read token has a channel", ErrInvalidArgument, t.Channel)
	case t.Role == RoleJoin:
		return validateName("pool", t.Pool)
	case t.Role != RoleAdmin:
		return fmt.Errorf("%w: role is %.80q, expected %s, %s or %s", ErrInvalidArgument, t.Role, RoleAdmin, RoleJoin, RoleRead)
	case t.Pool != "":
		return fmt.Errorf("%w: pool is %.80q, but an admin token has no pool", ErrInvalidArgument, t.Pool)
	}
	return nil
}

// NewTokenSecret returns a token with 130 random bits.
func NewTokenSecret(role string) string { return role + "_" + rand.Text() }

// ComputeTokenID returns the Token.ID of a secret.
func ComputeTokenID(secret string) string { return hashSecret(secret)[:tokenIDLength] }

func newToken(properties Token, secret string) token {
	properties.ID, properties.CreatedAt = ComputeTokenID(secret), time.Now().UTC().Truncate(time.Second)
	return token{Token: properties, Hash: hashSecret(secret)}
}

// CreateToken stores a token with the Role, Pool, Channel, Description and ExpiresAt of properties, and
// creates its pool if necessary. The secret cannot be read again.
func (r *Registry) CreateToken(ctx context.Context, properties Token) (created Token, secret string, err error) {
	if err := cmp.Or(properties.validate(), r.checkRole(properties.Role)); err != nil {
		return Token{}, "", err
	}
	secret = NewTokenSecret(properties.Role)
	record := newToken(properties, secret)
	created, err = commitWrite(ctx, r, 2, func(d *draft) (Token, error) {
		if err := d.bindScope(&record); err != nil {
			return Token{}, err
		}
		d.putToken(record)
		return record.Token, nil
	})
	return created, secret, err
}

func (d *draft) putToken(record token) {
	if revocation := d.revocations.getDrafted(d, record.ID); revocation != nil && record.RevokedAt.IsZero() {
		record.RevokedAt = revocation.RevokedAt
	}
	d.tokens.putDrafted(d, record.Hash, record)
	if record.Role == RoleJoin && d.pools.getDrafted(d, record.Pool) == nil {
		d.putPool(Pool{Name: record.Pool}, "")
	}
}

// RevokeToken revokes a token for good. It refuses to revoke the last admin token that never expires.
func (r *Registry) RevokeToken(ctx context.Context, id string) error {
	// A write's conditions cover only the keys that it read, not a token that the mirror lacks.
	if err := r.ConfirmCaller(ctx); err != nil {
		return err
	}
	_, err := commitWrite(ctx, r, 1, func(d *draft) (any, error) {
		var target *token
		if mirrored := d.tokensByID.get(id); mirrored != nil {
			target = d.tokens.getDrafted(d, mirrored.Hash)
		}
		hasOtherAdmin := d.adminTokens.containsRecord(func(mirrored *token) bool { // Each read adds a condition, so one such token suffices.
			return mirrored.ID != id && mirrored.isPermanentAdmin() && d.tokens.getDrafted(d, mirrored.Hash).isPermanentAdmin()
		})
		switch {
		case target == nil:
			// id is not quoted, because a user may have passed the secret.
			return nil, fmt.Errorf("token ID %w", ErrNotFound)
		case target.isPermanentAdmin() && !hasOtherAdmin:
			return nil, fmt.Errorf("%w: token %s is the last admin token without expiry; create another first", ErrConflict, id)
		case target.RevokedAt.IsZero():
			revoked := *target
			revoked.RevokedAt = time.Now().UTC().Truncate(time.Second)
			d.putToken(revoked)
		}
		return nil, nil
	})
	return err
}

func (t Token) isPermanentAdmin() bool {
	return t.Role == RoleAdmin && t.RevokedAt.IsZero() && t.ExpiresAt.IsZero()
}

// ListTokens returns all tokens, oldest first. It delays no write, so it may include a part of a concurrent one.
func (d Directory) ListTokens() (tokens []Token) {
	for _, record := range sortTokens(slices.Collect(d.mirror.tokens.iterate())) {
		tokens = append(tokens, record.Token)
	}
	return tokens
}

// sortTokens must not run under the mirror's mutex.
func sortTokens(tokens []*token) []*token {
	var throttle monotonic.Throttle
	slices.SortFunc(tokens, func(a, b *token) int {
		throttle.CountStep()
		return compareTokens(a, b)
	})
	return tokens
}

func compareTokens(a, b *token) int {
	return cmp.Or(a.CreatedAt.Compare(b.CreatedAt), strings.Compare(a.ID, b.ID))
}

// AuthenticateAdmin returns ErrInvalidToken unless secret is a valid admin token. It needs no quorum, so it
// may miss a revocation; the calls under WithCaller do not.
func (r *Registry) AuthenticateAdmin(ctx context.Context, secret string) error {
	_, err := r.authenticate(ctx, RoleAdmin, secret)
	return err
}

// AuthenticateWorker returns the pool of a join token, ErrInvalidToken or ErrPoolDisabled.
func (r *Registry) AuthenticateWorker(ctx context.Context, secret string) (pool string, err error) {
	return r.authenticate(ctx, RoleJoin, secret)
}

func (r *Registry) authenticate(ctx context.Context, role, secret string) (pool string, err error) {
	if secret == "" {
		return "", ErrInvalidToken
	}
	hash := hashSecret(secret)
	return readOptimistically(ctx, r, func() (string, error) {
		record := r.mirror.tokens.get(hash)
		switch {
		case record == nil && role == RoleJoin && !r.mirror.isSeeded():
			return "", errNotSeeded
		case !r.mirror.isValidFor(record, role) && role == RoleAdmin && !r.mirror.isSeeded():
			return "", fmt.Errorf("%w: %w", ErrInvalidToken, errNotSeeded)
		case record == nil && role == RoleJoin:
			return "", ErrUnknownToken
		case !r.mirror.isValidFor(record, role):
			return "", ErrInvalidToken
		case role == RoleJoin && !r.IsPoolEnabled(record.Pool):
			return "", fmt.Errorf("%w: %s", ErrPoolDisabled, record.Pool)
		}
		return record.Pool, nil
	})
}
