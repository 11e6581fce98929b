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
)

// RevocationsFileName is the file that holds Revocations, in the directory of the token files.
const RevocationsFileName = "revoked-tokens.json"

// Revocation says when a token became or becomes invalid.
type Revocation struct {
	RevokedAt time.Time `json:"revoked_at,omitzero"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// Revocations is keyed by token ID. A copy beside the token files outlasts the loss of the store.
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

// GetRevocations returns the revoked and the expiring tokens, from memory. It omits read tokens, which no seed has,
// and of which a site may create one for each visit.
func (r *Registry) GetRevocations() Revocations {
	revocations := Revocations{}
	for id, revocation := range r.mirror.revocations.records.Range {
		revocations[id.(string)] = *revocation.(*Revocation)
	}
	for record := range r.mirror.tokens.iterate() {
		if revocation := (Revocation{record.RevokedAt, record.ExpiresAt}); revocation != (Revocation{}) && record.Role != RoleRead {
			revocations[record.ID] = revocation
		}
	}
	return revocations
}

var tokenIDPattern = regexp.MustCompile(fmt.Sprintf(`^[0-9a-f]{%d}$`, tokenIDLength))

// AddRevocations revokes the tokens that have a RevokedAt in revocations, also those that a seed or a restore adds later.
func (r *Registry) AddRevocations(ctx context.Context, revocations Revocations) error {
	for id := range revocations {
		if !tokenIDPattern.MatchString(id) { // It is not quoted, because a user may have passed the secret.
			return fmt.Errorf("%w: revocations has a key that is no token ID, expected %d hex digits", ErrInvalidArgument, tokenIDLength)
		}
	}
	return r.storeRevocations(ctx, revocations)
}

// storeRevocations first stores the unknown IDs, which putToken reads. Tokens that were stored before that are in the second listing.
func (r *Registry) storeRevocations(ctx context.Context, revocations Revocations) error {
	revoked := maps.Clone(revocations)
	if maps.DeleteFunc(revoked, func(_ string, revocation Revocation) bool { return revocation.RevokedAt.IsZero() }); len(revoked) == 0 {
		return nil
	}
	listTokens := func() ([]*token, error) {
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		return readAfterBarrier(ctx, r, func() ([]*token, error) { return r.mirror.listTokens(), nil })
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
	records = slices.DeleteFunc(records, func(record *token) bool { return !record.RevokedAt.IsZero() || revoked[record.ID].RevokedAt.IsZero() })
	// The caller's own token may be among them, and its revocation must not stop the others.
	return commitEach(context.WithValue(ctx, callerKey{}, ""), r, records, func(d *draft, listed *token) {
		record := *cmp.Or(d.tokens.getDrafted(d, listed.Hash), listed)
		record.RevokedAt = cmp.Or(record.RevokedAt, revoked[record.ID].RevokedAt)
		d.putToken(record)
	})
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
