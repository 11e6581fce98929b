package admin

import (
	"fmt"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
)

// PoolUpdate is the body of PUT /v1/pools/{pool}.
type PoolUpdate struct {
	Disabled *bool `json:"disabled"`
}

// PoolList is the response of GET /v1/pools.
type PoolList struct {
	Pools []registry.Pool `json:"pools"`
}

// TokenRequest is the body of POST /v1/tokens.
type TokenRequest struct {
	Role        string  `json:"role"`
	Pool        string  `json:"pool,omitempty"`
	Channel     *string `json:"channel,omitempty"`
	Description string  `json:"description,omitempty"`
	ExpiresIn   string  `json:"expires_in,omitempty"` // A duration such as 720h; empty for no expiry.
}

// CreatedToken is the response of POST /v1/tokens.
type CreatedToken struct {
	registry.Token
	Secret string `json:"token"`
}

// TokenList is the response of GET /v1/tokens.
type TokenList struct {
	Tokens []registry.Token `json:"tokens"`
}

// RevocationList is the body of POST /v1/revocations.
type RevocationList struct {
	Revocations registry.Revocations `json:"revocations"`
}

func (h *Handler) listPools(r *http.Request) (int, any, error) {
	pools, err := h.registry.ListPools(r.Context())
	return http.StatusOK, deferEncoding(PoolList{pools}), err
}

func (h *Handler) getPool(r *http.Request) (int, any, error) {
	pool, err := h.registry.ReadPool(r.Context(), r.PathValue("pool"))
	if err != nil {
		return 0, nil, err
	}
	return http.StatusOK, versionedBody{pool.Version, pool.Pool}, nil
}

func (h *Handler) putPool(r *http.Request) (int, any, error) {
	update, err := decodeBody[PoolUpdate](r, maxBodySize)
	if err != nil {
		return 0, nil, err
	}
	if update.Disabled == nil {
		return 0, nil, fmt.Errorf("%w: disabled is required", registry.ErrInvalidArgument)
	}
	precondition, err := ParsePrecondition(r)
	if err != nil {
		return 0, nil, err
	}
	pool, err := h.registry.SetPoolDisabled(r.Context(), r.PathValue("pool"), *update.Disabled, precondition)
	if err != nil {
		return 0, nil, err
	}
	h.logChange(r, "pool updated", "pool", pool.Name, "disabled", pool.Disabled)
	return http.StatusOK, versionedBody{pool.Version, pool.Pool}, nil
}

func (h *Handler) listTokens(r *http.Request) (int, any, error) {
	directory, err := h.registry.ReadDirectory(r.Context())
	return http.StatusOK, listing(func() any { return TokenList{directory.ListTokens()} }), err
}

func (h *Handler) createToken(r *http.Request) (int, any, error) {
	request, err := decodeBody[TokenRequest](r, maxBodySize)
	if err != nil {
		return 0, nil, err
	}
	properties := registry.Token{Role: request.Role, Pool: request.Pool, Description: request.Description}
	if request.Channel != nil { // An empty name, as from an unset variable, must not give access to all channels.
		if properties.Channel = *request.Channel; properties.Channel == "" {
			return 0, nil, fmt.Errorf("%w: channel is empty; name one or omit the field", registry.ErrInvalidArgument)
		}
	}
	if request.ExpiresIn != "" {
		lifetime, err := time.ParseDuration(request.ExpiresIn)
		if err != nil || lifetime <= 0 {
			return 0, nil, fmt.Errorf("%w: expires_in is %.80q, expected a positive duration such as 720h", registry.ErrInvalidArgument, request.ExpiresIn)
		}
		properties.ExpiresAt = h.registry.GetTime().UTC().Add(lifetime)
	}
	token, secret, err := h.registry.CreateToken(r.Context(), properties)
	if err == nil {
		h.logChange(r, "token created", "token_id", token.ID, "role", token.Role, "pool", token.Pool, "channel", token.Channel)
	}
	return http.StatusCreated, CreatedToken{token, secret}, err
}

func (h *Handler) revokeToken(r *http.Request) (int, any, error) {
	if err := DiscardBody(r); err != nil {
		return 0, nil, err
	}
	err := h.registry.RevokeToken(r.Context(), r.PathValue("id"))
	if err == nil {
		h.logChange(r, "token revoked", "token_id", r.PathValue("id"))
	}
	return http.StatusNoContent, nil, err
}

func (h *Handler) addRevocations(r *http.Request) (int, any, error) {
	list, err := decodeBody[RevocationList](r, maxBulkBodySize)
	if err != nil {
		return 0, nil, err
	}
	if err = h.registry.AddRevocations(r.Context(), list.Revocations); err == nil {
		h.logChange(r, "revocations added", "count", len(list.Revocations))
	}
	return http.StatusNoContent, nil, err
}
