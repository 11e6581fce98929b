package registry

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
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

// GetRevocations returns the revoked and the expiring tokens, from memory.
func (r *Registry) GetRevocations() Revocations {
	revocations := Revocations{}
	for record := range r.mirror.tokens.iterate() {
		if revocation := (Revocation{record.RevokedAt, record.ExpiresAt}); revocation != (Revocation{}) {
			revocations[record.ID] = revocation
		}
	}
	return revocations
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
	if revocations == nil {
		revocations = Revocations{}
	}
	for id, addition := range additions {
		if revocations[id].RevokedAt.IsZero() {
			revocations[id] = addition
		}
	}
	data, err := json.Marshal(revocations)
	if err != nil || len(additions) > 0 && bytes.Equal(data, previous) {
		return err
	}
	return f.ReplaceFile(f.getPath(), data)
}
