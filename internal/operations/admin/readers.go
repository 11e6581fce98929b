package admin

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

const (
	healthPattern = "GET /v1/channels/{channel}/health"
	usagePattern  = "GET /v1/pools/{pool}/usage"
)

// readablePatterns are the routes of a read token without a scope. None of them reveals a secret or admits to media.
var readablePatterns = []string{
	healthPattern, usagePattern, "GET /v1/channels", "GET /v1/channels/{channel}", "GET /v1/channels/{channel}/history",
	"GET /v1/pools", "GET /v1/pools/{pool}", "GET /v1/workers", "GET /v1/ladders", "GET /v1/ladders/{name}",
}

// requireRole is RequireAdmin, except that it also accepts the read tokens that may use the route.
func (h *Handler) requireRole(pattern string, next http.HandlerFunc) http.HandlerFunc {
	requireAdmin := h.RequireAdmin(next)
	if !slices.Contains(readablePatterns, pattern) {
		return requireAdmin
	}
	return func(w http.ResponseWriter, r *http.Request) {
		secret := httpapi.GetBearerToken(r)
		// A failed authentication has made the mirror current, so a new read token is then known.
		if !h.registry.IsReadToken(secret) && (h.registry.AuthenticateAdmin(r.Context(), secret) == nil || !h.registry.IsReadToken(secret)) {
			requireAdmin(w, r)
			return
		}
		token, err := h.registry.AuthenticateReader(r.Context(), secret)
		switch {
		case err != nil:
			WriteError(w, err)
		case token.Channel != "" && (pattern != healthPattern || r.PathValue("channel") != token.Channel):
			WriteError(w, fmt.Errorf("%w: this token may read only the health of channel %q", registry.ErrForbidden, token.Channel))
		case token.Pool != "" && (pattern != usagePattern || r.PathValue("pool") != token.Pool):
			WriteError(w, fmt.Errorf("%w: this token may read only the usage of pool %q", registry.ErrForbidden, token.Pool))
		default:
			next(w, r)
		}
	}
}

// ServeHealthPreflight lets a site's page read a channel's health with the broadcaster's token. No cookie is involved.
func ServeHealthPreflight(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Allow-Headers", "Authorization")
	w.Header().Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
}

func allowAnyOrigin(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		next(w, r)
	}
}
