package registry

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// RevocationsFileName is the file that holds Revocations, in the directory of the token files.
const RevocationsFileName = "revoked-tokens.json"

// Revocation says when a token became or becomes invalid.
type Revocation struct {
	RevokedAt time.Time `json:"revoked_at,omitzero"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// Revocations is keyed by the ID of a token or a signing key. A copy beside the token files outlasts the loss of the store.
type Revocations map[string]Revocation

// IsValid reports whether the revocations allow the token secret.
func (r Revocations) IsValid(secret string) bool {
	revocation := r[ComputeTokenID(secret)]
	return Token{RevokedAt: revocation.RevokedAt, ExpiresAt: revocation.ExpiresAt}.IsValid()
}

// Merge returns r, or a new map for nil, with additions. It replaces no revocation.
func (r Revocations) Merge(additions Revocations) Revocations {
	if r == nil {
		r = Revocations{}
	}
	for id, addition := range additions {
		if r[id].RevokedAt.IsZero() {
			r[id] = addition
		}
	}
	return r
}

// GetRevocations returns the revoked signing keys, and the revoked and the expiring tokens, from memory. It omits read tokens, which no seed has,
// and of which a site may create one for each visit.
func (r *Registry) GetRevocations() Revocations {
	revocations := Revocations{}
	for id, revocation := range r.mirror.revocations.records.Range {
		revocations[id.(string)] = *revocation.(*Revocation)
	}
	var throttle monotonic.Throttle
	for record := range r.mirror.tokens.iterate() {
		throttle.CountStep()
		if revocation := (Revocation{record.RevokedAt, record.ExpiresAt}); revocation != (Revocation{}) && record.Role != RoleRead {
			revocations[record.ID] = revocation
		}
	}
	for key := range r.mirror.signingKeys.iterate() {
		if !key.RevokedAt.IsZero() && IsRevocationID(key.ID) {
			revocations[key.ID] = Revocation{RevokedAt: key.RevokedAt}
		}
	}
	return revocations
}

// IsRevocationID reports whether Revocations may have id. Only an edited backup gives a signing key another kind of ID.
func IsRevocationID(id string) bool { return tokenIDPattern.MatchString(id) }

var tokenIDPattern = regexp.MustCompile(fmt.Sprintf(`^[0-9a-f]{%d}$`, tokenIDLength))

// AddRevocations revokes the tokens and signing keys that have a RevokedAt in revocations, also those that a seed or a restore adds
// later. Like RevokeToken, it refuses to revoke the last admin token that never expires.
func (r *Registry) AddRevocations(ctx context.Context, revocations Revocations) error {
	if err := revocations.validate(); err != nil {
		return err
	}
	_, err := readCurrent(ctx, r, func() (any, error) { return nil, newDraft(r.mirror).checkAdminRemains(revocations) })
	if err != nil {
		return err
	}
	return r.storeRevocations(ctx, revocations, func(d *draft) error { return d.checkAdminRemains(revocations) })
}

func (r Revocations) validate() error {
	for id := range r {
		if !IsRevocationID(id) { // It is not quoted, because a user may have passed the secret.
			return fmt.Errorf("%w: revocations has a key that is no token ID, expected %d hex digits", ErrInvalidArgument, tokenIDLength)
		}
	}
	return nil
}

// checkAdminRemains refuses revocations that include every admin token without expiry.
func (d *draft) checkAdminRemains(revocations Revocations) (err error) {
	for mirrored := range d.adminTokens.iterate() {
		switch {
		case !mirrored.isPermanentAdmin() || !d.tokens.getDrafted(d, mirrored.Hash).isPermanentAdmin():
		case revocations[mirrored.ID].RevokedAt.IsZero():
			return nil
		default:
			err = fmt.Errorf("%w: revocations has token %s, and leaves no admin token without expiry; create another first", ErrConflict, mirrored.ID)
		}
	}
	return err
}

// storeRevocations first stores the unknown IDs, which putToken and putSigningKey read. What was stored before that is in the
// second listing. check, unless nil, may refuse the revocation of a token.
func (r *Registry) storeRevocations(ctx context.Context, revocations Revocations, check func(*draft) error) error {
	revoked := maps.Clone(revocations)
	if maps.DeleteFunc(revoked, func(_ string, revocation Revocation) bool { return revocation.RevokedAt.IsZero() }); len(revoked) == 0 {
		return nil
	}
	listTokens := func() ([]*token, error) {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		return readAfterBarrier(ctx, r, func() ([]*token, error) { return slices.Collect(r.mirror.tokens.iterate()), nil })
	}
	records, err := listTokens()
	if err != nil {
		return err
	}
	unknown := maps.Clone(revoked)
	for _, record := range records {
		delete(unknown, record.ID)
	}
	newIDs := slices.DeleteFunc(slices.Collect(maps.Keys(unknown)), func(id string) bool { return r.mirror.revocations.get(id) != nil })
	if err := commitEach(ctx, r, newIDs, func(d *draft, id string) { d.revocations.putDrafted(d, id, revoked[id]) }); err != nil {
		return err
	}
	if records, err = listTokens(); err != nil {
		return err
	}
	keys := slices.DeleteFunc(r.mirror.listSigningKeys(), func(key SigningKey) bool { return !key.RevokedAt.IsZero() || revoked[key.ID].RevokedAt.IsZero() })
	if err := commitEach(ctx, r, keys, func(d *draft, key SigningKey) { d.revokeSigningKey(key.ID, revoked[key.ID].RevokedAt) }); err != nil {
		return err
	}
	records = slices.DeleteFunc(records, func(record *token) bool { return !record.RevokedAt.IsZero() || revoked[record.ID].RevokedAt.IsZero() })
	// The caller's own token may be among them, and its revocation must not stop the others.
	for batch := range slices.Chunk(records, maxBatchKeyCount/2) {
		if _, err := commitWrite(context.WithValue(ctx, callerKey{}, ""), r, 2*len(batch), func(d *draft) (any, error) {
			if check != nil {
				if err := check(d); err != nil {
					return nil, err
				}
			}
			for _, listed := range batch {
				record := *cmp.Or(d.tokens.getDrafted(d, listed.Hash), listed)
				record.RevokedAt = cmp.Or(record.RevokedAt, revoked[record.ID].RevokedAt)
				d.putToken(record)
			}
			return nil, nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// commitEach commits in batches. mutate writes at most two keys.
func commitEach[T any](ctx context.Context, r *Registry, items []T, mutate func(*draft, T)) error {
	for batch := range slices.Chunk(items, maxBatchKeyCount/2) {
		if _, err := commitWrite(ctx, r, 2*len(batch), func(d *draft) (any, error) {
			for _, item := range batch {
				mutate(d, item)
			}
			return nil, nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// RevocationsFile accesses RevocationsFileName in Directory.
type RevocationsFile struct {
	Directory   string
	ReadFile    func(path string) ([]byte, error)
	ReplaceFile func(path string, data []byte) error
}

func (f RevocationsFile) getPath() string { return filepath.Join(f.Directory, RevocationsFileName) }

// Read returns no revocations for an absent file.
func (f RevocationsFile) Read() (Revocations, error) {
	revocations, _, err := f.readContent()
	return revocations, err
}

func (f RevocationsFile) readContent() (revocations Revocations, data []byte, err error) {
	if data, err = f.ReadFile(f.getPath()); err == nil {
		err = json.Unmarshal(data, &revocations)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("read %s: %w", f.getPath(), err)
	}
	return revocations, data, nil
}

// Add stores additions, and removes no revocation. Without additions it rewrites the file, which shows that it is writable.
func (f RevocationsFile) Add(additions Revocations) error {
	revocations, previous, err := f.readContent()
	if err != nil {
		return err
	}
	data, err := json.Marshal(revocations.Merge(additions))
	if err != nil || len(additions) > 0 && bytes.Equal(data, previous) {
		return err
	}
	return f.ReplaceFile(f.getPath(), data)
}
