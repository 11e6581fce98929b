package admin

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/delivery/playbacktoken"
)

const (
	defaultPlaybackLifetime = "1h"
	maxPlaybackLifetime     = 30 * 24 * time.Hour
)

// PlaybackTokenRequest is the body of POST /v1/channels/{channel}/playback-tokens.
type PlaybackTokenRequest struct {
	ExpiresIn *string `json:"expires_in,omitempty"`
}

// PlaybackToken is the response to a PlaybackTokenRequest.
type PlaybackToken struct {
	Token       string    `json:"token"`
	KeyID       string    `json:"key_id"`
	ExpiresAt   time.Time `json:"expires_at"`
	PlaylistURL string    `json:"playlist_url"`
	WatchURL    string    `json:"watch_url"`
}

// SigningKeyRequest is the body of POST /v1/signing-keys.
type SigningKeyRequest struct {
	// PublicKey is absent if the cluster is to generate the pair.
	PublicKey   *string `json:"public_key,omitempty"`
	Description string  `json:"description,omitempty"`
}

// CreatedSigningKey is the response to a SigningKeyRequest.
type CreatedSigningKey struct {
	registry.SigningKey
	PrivateKey string `json:"private_key,omitempty"` // PKCS #8 in PEM.
}

// SigningKeyList is the response of GET /v1/signing-keys.
type SigningKeyList struct {
	SigningKeys []registry.SigningKey `json:"signing_keys"`
}

func (h *Handler) createPlaybackToken(r *http.Request) (int, any, error) {
	request, err := decodeBody[PlaybackTokenRequest](r, maxBodySize)
	if err != nil {
		return 0, nil, err
	}
	text := *cmp.Or(request.ExpiresIn, new(defaultPlaybackLifetime))
	lifetime, err := time.ParseDuration(text)
	if err != nil || lifetime < time.Second || lifetime > maxPlaybackLifetime {
		return 0, nil, fmt.Errorf("%w: expires_in is %.80q, expected a duration from 1s to %.0fh", registry.ErrInvalidArgument, text, maxPlaybackLifetime.Hours())
	}
	found, err := h.registry.ReadChannel(r.Context(), r.PathValue("channel"))
	if err != nil {
		return 0, nil, err
	}
	keyID, key, err := h.registry.SelectPrivateKey(r.Context())
	if err != nil {
		return 0, nil, err
	}
	expiry := h.registry.GetTime().UTC().Add(lifetime).Round(time.Second)
	token, err := playbacktoken.Sign(keyID, key, found.Channel, expiry)
	return http.StatusCreated, PlaybackToken{
		Token: token, KeyID: keyID, ExpiresAt: expiry,
		PlaylistURL: "/hls/" + found.Name + "/" + playbacktoken.PathPrefix + token + "/master.m3u8", WatchURL: "/watch/" + found.Name + "#token=" + token,
	}, err
}

func (h *Handler) createSigningKey(r *http.Request) (int, any, error) {
	request, err := decodeBody[SigningKeyRequest](r, maxBodySize)
	if err != nil {
		return 0, nil, err
	} else if request.PublicKey != nil && *request.PublicKey == "" {
		return 0, nil, fmt.Errorf("%w: public_key is empty; omit it to generate a pair", registry.ErrInvalidArgument)
	}
	key, privateKey, err := h.registry.CreateSigningKey(r.Context(), *cmp.Or(request.PublicKey, new("")), request.Description)
	if err != nil {
		return 0, nil, err
	}
	h.logChange(r, "signing key created", "key_id", key.ID)
	created := CreatedSigningKey{SigningKey: key}
	if privateKey != nil {
		data, _ := x509.MarshalPKCS8PrivateKey(privateKey) // It supports P-256.
		created.PrivateKey = string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: data}))
	}
	return http.StatusCreated, created, nil
}

func (h *Handler) listSigningKeys(r *http.Request) (int, any, error) {
	keys, err := h.registry.ListSigningKeys(r.Context())
	return http.StatusOK, SigningKeyList{keys}, err
}

func (h *Handler) revokeSigningKey(r *http.Request) (int, any, error) {
	if err := DiscardBody(r); err != nil {
		return 0, nil, err
	}
	err := h.registry.RevokeSigningKey(r.Context(), r.PathValue("id"))
	if err == nil {
		h.logChange(r, "signing key revoked", "key_id", r.PathValue("id"))
	}
	return http.StatusNoContent, nil, err
}

// CreatePlaybackToken returns a token for a channel's viewer.
func (c *Client) CreatePlaybackToken(ctx context.Context, name string, token PlaybackTokenRequest) (PlaybackToken, error) {
	return callAPI[PlaybackToken](ctx, c, request{method: http.MethodPost, path: getChannelPath(name) + "/playback-tokens", body: token})
}

// CreateSigningKey imports a public key or generates a pair.
func (c *Client) CreateSigningKey(ctx context.Context, key SigningKeyRequest) (CreatedSigningKey, error) {
	return callAPI[CreatedSigningKey](ctx, c, request{method: http.MethodPost, path: "/v1/signing-keys", body: key})
}

// ListSigningKeys returns the public keys.
func (c *Client) ListSigningKeys(ctx context.Context) (SigningKeyList, error) {
	return callAPI[SigningKeyList](ctx, c, request{method: http.MethodGet, path: "/v1/signing-keys"})
}

// RevokeSigningKey ends all tokens of a key.
func (c *Client) RevokeSigningKey(ctx context.Context, id string) error {
	_, err := callAPI[any](ctx, c, request{method: http.MethodDelete, path: "/v1/signing-keys/" + url.PathEscape(id)})
	return err
}
