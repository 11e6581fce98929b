package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// ErrForbidden refuses a valid token for a request outside its role or scope.
var ErrForbidden = errors.New("forbidden")

// validateScope checks the Channel and the Pool of a token with RoleRead.
func (t Token) validateScope() error {
	switch {
	case t.Channel != "" && t.Pool != "":
		return fmt.Errorf("%w: a read token has a channel or a pool, not both", ErrInvalidArgument)
	case t.Channel != "":
		return validateName("channel", t.Channel)
	case t.Pool != "":
		return validateName("pool", t.Pool)
	}
	return nil
}

// checkRole refuses a role that servers of release 0.3 would not limit to its scope in a backup.
func (r *Registry) checkRole(role string) error {
	if role == RoleRead {
		return r.checkFormat("role read")
	}
	return nil
}

// bindScope makes a new read token end with its channel, whose name a later broadcaster may get.
func (d *draft) bindScope(record *token) error {
	if record.Role == RoleRead && record.Pool != "" && d.pools.getDrafted(d, record.Pool) == nil {
		return newUnknownPoolError(record.Pool)
	}
	if record.Channel != "" {
		target := d.channels.getDrafted(d, record.Channel)
		if !target.exists() {
			return fmt.Errorf("%w: %q", channel.ErrNotFound, record.Channel)
		}
		record.ChannelID = target.ID
	}
	return nil
}

func (m *mirror) hasOutlivedChannel(record *token) bool {
	target := m.channels.get(record.Channel)
	return record.Channel != "" && (!target.exists() || target.ID != record.ChannelID)
}

// AuthenticateReader returns a valid token with RoleRead, or ErrInvalidToken. It includes every earlier revocation.
func (r *Registry) AuthenticateReader(ctx context.Context, secret string) (Token, error) {
	hash := hashSecret(secret)
	return readCurrent(ctx, r, func() (Token, error) {
		if record := r.mirror.tokens.get(hash); r.mirror.isValidFor(record, RoleRead) && !r.mirror.hasOutlivedChannel(record) {
			return record.Token, nil
		}
		return Token{}, ErrInvalidToken
	})
}

// IsReadToken reports, from memory, whether secret is a valid token with RoleRead.
func (r *Registry) IsReadToken(secret string) bool {
	return r.mirror.isValidFor(r.mirror.tokens.get(hashSecret(secret)), RoleRead)
}

// IsAdminToken reports, from memory, whether secret is a valid token with RoleAdmin.
func (r *Registry) IsAdminToken(secret string) bool {
	return r.mirror.isValidFor(r.mirror.tokens.get(hashSecret(secret)), RoleAdmin)
}

// exportTokens returns the tokens of a backup, which has no channel IDs. So it omits those of channels that are not among channels.
func exportTokens(records []*token, channels *btree.BTreeG[indexEntry]) []*token {
	var throttle monotonic.Throttle
	tokens := make([]*token, 0, len(records))
	for _, record := range sortTokens(records) {
		throttle.CountStep()
		if target, exists := channels.Get(indexEntry{ChannelPosition: ChannelPosition{Name: record.Channel}}); record.Channel == "" || exists && target.record.ID == record.ChannelID {
			tokens = append(tokens, &token{Token: record.Token, Hash: record.Hash})
		}
	}
	return tokens
}

// rebindScope reports whether a backup's token may be restored. Its channel must have the backup's stream key, or it may be another broadcaster's.
func (s *restoration) rebindScope(record *token) bool {
	if record.Channel == "" {
		return true
	}
	target := s.channels.getDrafted(s.draft, record.Channel)
	if !target.exists() || target.KeyHash != s.savedChannels[record.Channel].KeyHash {
		return false
	}
	record.ChannelID = target.ID
	return true
}

// deleteObsoleteReadTokens keeps a site that creates one for each visit from filling the store. No restore revives them.
func (r *Registry) deleteObsoleteReadTokens(ctx context.Context) {
	var hashes []string
	for record := range r.mirror.tokens.iterate() {
		if record.Role == RoleRead && !record.ExpiresAt.IsZero() && r.GetTime().Sub(record.ExpiresAt) > tombstoneLifetime {
			hashes = append(hashes, record.Hash)
		}
	}
	for chunk := range slices.Chunk(hashes, maxBatchKeyCount) {
		if _, err := commitWrite(ctx, r, len(chunk), func(d *draft) (any, error) {
			for _, hash := range chunk {
				d.tokens.deleteDrafted(d, hash)
			}
			return nil, nil
		}); err != nil {
			r.options.Logger.Warn("cannot delete expired read tokens", "error", err)
			return
		}
	}
}
