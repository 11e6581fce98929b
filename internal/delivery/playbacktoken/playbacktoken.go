// Package playbacktoken signs and verifies the JWTs that admit a viewer to a signed channel (journal/private-playback.md).
package playbacktoken

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/golang-jwt/jwt/v5"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// PathPrefix starts the path element that holds a token. The element follows the channel's name.
const PathPrefix = "t~"

// maxTokenLength bounds the verifier's work, and leaves room in a proxy's limit for URLs.
const maxTokenLength = 1024

// audience is the value of the optional claim aud that names this service.
const audience = "sparecast"

// ErrRefused is wrapped by the error for a token that does not admit its holder. Any other error is retryable.
var ErrRefused = errors.New("playback token refused")

type claims struct {
	jwt.RegisteredClaims
	// ChannelID, if set, excludes a later channel of the same name, unless a restore has created that from this one.
	ChannelID string `json:"channel_id,omitempty"`
}

// Sign returns a token for target.
func Sign(keyID string, key *ecdsa.PrivateKey, target channel.Channel, expiry time.Time) (string, error) {
	token := jwt.NewWithClaims(jwt.SigningMethodES256, claims{jwt.RegisteredClaims{Subject: target.Name, ExpiresAt: jwt.NewNumericDate(expiry)}, target.ID.String()})
	token.Header["kid"] = keyID
	return token.SignedString(key)
}

// Keys finds the keys that verify tokens.
type Keys interface {
	// FindSigningKey returns nil for a key that is unknown or revoked. An ID never names two keys.
	FindSigningKey(ctx context.Context, id string) (*ecdsa.PublicKey, error)
	// GetTime returns the time by which tokens expire.
	GetTime() time.Time
}

// signedToken is a token whose signature is correct.
type signedToken struct {
	keyID  string
	claims claims
}

// Verifier is safe for concurrent use.
type Verifier struct {
	keys      Keys
	parser    *jwt.Parser
	validator *jwt.Validator
	cache     admissionCache
}

// NewVerifier returns a verifier for tokens that keys have signed. It remembers valid ones in about cacheBytes.
func NewVerifier(keys Keys, cacheBytes int) *Verifier {
	return &Verifier{
		keys: keys, cache: admissionCache{maxCount: cacheBytes / bytesPerEntry},
		validator: jwt.NewValidator(jwt.WithExpirationRequired(), jwt.WithTimeFunc(keys.GetTime)),
		parser:    jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodES256.Alg()}), jwt.WithStrictDecoding(), jwt.WithoutClaimsValidation()),
	}
}

// Verify returns the expiry of a token that admits its holder to target now.
func (v *Verifier) Verify(ctx context.Context, text string, target channel.Channel) (expiry time.Time, _ error) {
	if text == "" {
		return expiry, fmt.Errorf("%w: the channel is signed, and the URL has no %sTOKEN/ after its name", ErrRefused, PathPrefix)
	} else if len(text) > maxTokenLength {
		return expiry, fmt.Errorf("%w: token has %d bytes, expected at most %d", ErrRefused, len(text), maxTokenLength)
	}
	cacheKey := computeAdmissionKey(text, &target)
	if cached, isCached := v.cache.get(cacheKey); isCached {
		if _, err := v.findKey(ctx, cached.keyID.Value()); err != nil {
			return expiry, err
		} else if now := v.keys.GetTime().Unix(); cached.notBefore <= now && now < cached.expiry {
			return time.Unix(cached.expiry, 0), nil
		}
	}
	token, err := v.checkSignature(ctx, text)
	if err != nil {
		return expiry, err
	}
	if err := v.validator.Validate(token.claims); err != nil {
		return expiry, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	switch id := token.claims.ChannelID; {
	case token.claims.Subject != target.Name:
		return expiry, fmt.Errorf("%w: claim sub is %.80q, expected %q", ErrRefused, token.claims.Subject, target.Name)
	case token.claims.Audience != nil && !slices.Contains(token.claims.Audience, audience):
		return expiry, fmt.Errorf("%w: claim aud is %.80q, expected %q or none", ErrRefused, strings.Join(token.claims.Audience, ","), audience)
	case id != "" && id != target.ID.String() && !slices.Contains(target.FormerIDs, id):
		return expiry, fmt.Errorf("%w: claim channel_id is %.32q, which is not the ID of channel %q", ErrRefused, id, target.Name)
	case id == "" && len(target.FormerIDs) == 0 && token.claims.IssuedAt != nil && token.claims.IssuedAt.Unix() < target.PredecessorDeletedAt:
		return expiry, fmt.Errorf("%w: claim iat is %d, before an earlier channel %q was deleted", ErrRefused, token.claims.IssuedAt.Unix(), target.Name)
	}
	admitted := admission{keyID: unique.Make(token.keyID), expiry: token.claims.ExpiresAt.Unix()} // The library truncates both times to seconds.
	if token.claims.NotBefore != nil {
		admitted.notBefore = token.claims.NotBefore.Unix()
	}
	v.cache.add(cacheKey, admitted)
	return token.claims.ExpiresAt.Time, nil
}

// checkSignature also requires that the key is still valid.
func (v *Verifier) checkSignature(ctx context.Context, text string) (*signedToken, error) {
	token := new(signedToken)
	var lookupErr error
	_, err := v.parser.ParseWithClaims(text, &token.claims, func(parsed *jwt.Token) (key any, _ error) {
		if _, hasExtension := parsed.Header["crit"]; hasExtension {
			return nil, errors.New("header crit is set, and no extension is supported")
		}
		token.keyID, _ = parsed.Header["kid"].(string)
		key, lookupErr = v.findKey(ctx, token.keyID)
		return key, lookupErr
	})
	if lookupErr != nil {
		return nil, lookupErr
	} else if err != nil {
		return nil, fmt.Errorf("%w: %.200s", ErrRefused, err.Error())
	}
	return token, nil
}

func (v *Verifier) findKey(ctx context.Context, id string) (*ecdsa.PublicKey, error) {
	key, err := v.keys.FindSigningKey(ctx, id)
	if err == nil && key == nil {
		err = fmt.Errorf("%w: header kid is %.32q, which is no valid signing key", ErrRefused, id)
	}
	return key, err
}
