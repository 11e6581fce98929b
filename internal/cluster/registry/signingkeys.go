package registry

// The store and backups hold only public keys. The private key of a generated pair is derived from the
// cluster secret and the key's ID, so every server can sign with it.

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// SigningKey verifies playback tokens. Like a token, it is never deleted, so that no backup undoes its revocation.
type SigningKey struct {
	ID          string    `json:"id"`
	PublicKey   string    `json:"public_key"` // PEM of a P-256 key.
	Description string    `json:"description,omitempty"`
	CreatedAt   time.Time `json:"created_at"`
	RevokedAt   time.Time `json:"revoked_at,omitzero"`
}

type signingKeyRecord struct {
	SigningKey
	// Version orders the keys, whatever the servers' clocks say.
	versionStamp
	publicKey *ecdsa.PublicKey // Nil if the key is revoked.
}

func decodeSigningKey(record *signingKeyRecord) {
	if record.RevokedAt.IsZero() {
		record.publicKey, _ = parsePublicKey(record.PublicKey) // It was validated before it was stored.
	}
}

func parsePublicKey(text string) (*ecdsa.PublicKey, error) {
	if block, _ := pem.Decode([]byte(text)); block != nil {
		parsed, _ := x509.ParsePKIXPublicKey(block.Bytes)
		if key, isECDSA := parsed.(*ecdsa.PublicKey); isECDSA && key.Curve == elliptic.P256() {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%w: public_key must be a P-256 key in a PEM block of type PUBLIC KEY", ErrInvalidArgument)
}

// encodePublicKey drops whatever else the user's PEM text had, such as a private key.
func encodePublicKey(key *ecdsa.PublicKey) string {
	data, _ := x509.MarshalPKIXPublicKey(key) // It supports P-256.
	return string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: data}))
}

func (k SigningKey) validate() error {
	_, err := parsePublicKey(k.PublicKey)
	return cmp.Or(err, validateName("signing key", k.ID), validateDescription(k.Description))
}

func (r *Registry) derivePrivateKey(id string) (*ecdsa.PrivateKey, error) {
	scalar, err := hkdf.Key(sha256.New, []byte(r.options.ClusterSecret), nil, "signing key "+id, sha256.Size)
	if err != nil || r.options.ClusterSecret == "" {
		return nil, cmp.Or(err, errors.New("a signing key needs the cluster secret"))
	}
	return ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
}

// CreateSigningKey stores the PEM text publicKey. If that is empty, it generates a pair, and returns its private key.
func (r *Registry) CreateSigningKey(ctx context.Context, publicKey, description string) (_ SigningKey, privateKey *ecdsa.PrivateKey, err error) {
	key := SigningKey{ID: hashSecret(rand.Text())[:tokenIDLength], Description: description, CreatedAt: time.Now().UTC().Truncate(time.Second)}
	var parsed *ecdsa.PublicKey
	if publicKey != "" {
		parsed, err = parsePublicKey(publicKey)
	} else if privateKey, err = r.derivePrivateKey(key.ID); err == nil {
		parsed = &privateKey.PublicKey
	}
	if err := cmp.Or(err, validateDescription(description), r.checkFormat("a signing key")); err != nil {
		return SigningKey{}, nil, err
	}
	key.PublicKey = encodePublicKey(parsed)
	_, err = commitWrite(ctx, r, 1, func(d *draft) (any, error) {
		d.putSigningKey(key)
		return nil, nil
	})
	return key, privateKey, err
}

// putSigningKey makes key the newest.
func (d *draft) putSigningKey(key SigningKey) {
	if revocation := d.revocations.getDrafted(d, key.ID); revocation != nil && key.RevokedAt.IsZero() {
		key.RevokedAt = revocation.RevokedAt
	}
	d.lastKeyStamp = d.createStamp(d.lastKeyStamp, "")
	d.signingKeys.putDrafted(d, key.ID, signingKeyRecord{SigningKey: key, versionStamp: d.lastKeyStamp})
}

// RevokeSigningKey ends all tokens of a key for good.
func (r *Registry) RevokeSigningKey(ctx context.Context, id string) error {
	if err := validateName("signing key", id); err != nil {
		return err
	}
	_, err := commitWrite(ctx, r, 1, func(d *draft) (any, error) {
		if !d.revokeSigningKey(id, time.Now().UTC().Truncate(time.Second)) {
			return nil, fmt.Errorf("signing key %q %w", id, ErrNotFound)
		}
		return nil, nil
	})
	return err
}

func (d *draft) revokeSigningKey(id string, revokedAt time.Time) (exists bool) {
	stored := d.signingKeys.getDrafted(d, id)
	if stored != nil {
		revoked := *stored
		revoked.RevokedAt = cmp.Or(revoked.RevokedAt, revokedAt)
		d.signingKeys.putDrafted(d, id, revoked)
	}
	return stored != nil
}

// ListSigningKeys returns all keys, oldest first.
func (r *Registry) ListSigningKeys(ctx context.Context) ([]SigningKey, error) {
	return readCurrent(ctx, r, func() ([]SigningKey, error) { return r.mirror.listSigningKeys(), nil })
}

func (m *mirror) listSigningKeys() []SigningKey {
	keys := []SigningKey{}
	for _, record := range slices.SortedFunc(m.signingKeys.iterate(), func(a, b *signingKeyRecord) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), strings.Compare(a.ID, b.ID))
	}) {
		keys = append(keys, record.SigningKey)
	}
	return keys
}

// FindSigningKey returns nil for a key that is unknown or revoked. It is as recent as FindChannel.
func (r *Registry) FindSigningKey(ctx context.Context, id string) (*ecdsa.PublicKey, error) {
	key, err := readRecent(ctx, r, func() (*ecdsa.PublicKey, error) {
		if record := r.mirror.signingKeys.get(id); record != nil {
			return record.publicKey, nil
		}
		return nil, ErrNotFound
	})
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return key, err
}

// SelectPrivateKey returns the newest valid key that this cluster can derive, and generates one if there is none.
// It uses the mirror, so it follows a linearizable read.
func (r *Registry) SelectPrivateKey(ctx context.Context) (id string, _ *ecdsa.PrivateKey, _ error) {
	for _, key := range slices.Backward(r.mirror.listSigningKeys()) {
		if !key.RevokedAt.IsZero() {
			continue
		}
		if derived, err := r.derivePrivateKey(key.ID); err == nil && encodePublicKey(&derived.PublicKey) == key.PublicKey {
			return key.ID, derived, nil
		}
	}
	key, privateKey, err := r.CreateSigningKey(ctx, "", "generated for playback tokens")
	return key.ID, privateKey, err
}

// planKeyRestore validates a backup's keys, and returns the steps that restore them. A key that is revoked on either side ends up revoked.
func (r *Registry) planKeyRestore(keys []SigningKey) (steps []func(*restoration), _ error) {
	seen := map[string]bool{}
	for index, key := range keys {
		if err := cmp.Or(key.validate(), r.checkFormat("a signing key")); err != nil {
			return nil, fmt.Errorf("signing_keys[%d]: %w", index, err)
		} else if seen[key.ID] {
			return nil, fmt.Errorf("%w: signing key %q is repeated", ErrInvalidArgument, key.ID)
		}
		seen[key.ID] = true
		steps = append(steps, func(s *restoration) {
			switch existing := s.signingKeys.getDrafted(s.draft, key.ID); {
			case existing == nil:
				s.result.Created++
			case existing.RevokedAt.IsZero() && !key.RevokedAt.IsZero():
				s.result.Overwritten++
			default:
				s.result.Unchanged++
				return
			}
			s.putSigningKey(key)
		})
	}
	return steps, nil
}
