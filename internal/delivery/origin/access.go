package origin

// A signed channel's media is served only under a URL that has a valid token. So a cache whose key is the
// path cannot give it to a viewer without one, whatever else the cache ignores (journal/private-playback.md).

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/delivery/playbacktoken"
)

const (
	// edgeHeader is sent by a cache that checks the token of each request, and may therefore store the response.
	edgeHeader = "Sparecast-Checks-Tokens"
	// scopeHeader names the part of such a cache that a request may use: a result of formatScope, scopePublic or scopeNone.
	scopeHeader = "Sparecast-Cache-Scope"
	scopePublic = "public"
	scopeNone   = "none"
	// maxScopeAge is how long an edge may remember a valid token, and so delays the revocation of its key.
	maxScopeAge = 5 * time.Second
)

type tokenKey struct{}

// ExtractToken moves the path element t~TOKEN/ of a route under /hls/CHANNEL/ to the request's context.
func ExtractToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rest, isMedia := strings.CutPrefix(r.URL.Path, "/hls/")
		name, rest, _ := strings.Cut(rest, "/")
		if rest, hasToken := strings.CutPrefix(rest, playbacktoken.PathPrefix); isMedia && hasToken {
			token, rest, _ := strings.Cut(rest, "/")
			url := *r.URL
			url.Path, url.RawPath = "/hls/"+name+"/"+rest, ""
			r = r.WithContext(context.WithValue(r.Context(), tokenKey{}, token))
			if r.URL = &url; r.Header[edgeHeader] == nil {
				w = privateWriter{w}
			}
		}
		next.ServeHTTP(w, r)
	})
}

func getToken(r *http.Request) string {
	token, _ := r.Context().Value(tokenKey{}).(string)
	return token
}

// privateWriter keeps a response out of shared caches, where it would outlast its token.
type privateWriter struct{ http.ResponseWriter }

func (w privateWriter) markPrivate() {
	if rule := w.Header().Get("Cache-Control"); rule != "no-store" && !strings.HasPrefix(rule, "private") {
		w.Header().Set("Cache-Control", strings.TrimSuffix("private, "+strings.TrimPrefix(rule, "public, "), ", "))
	}
}

func (w privateWriter) WriteHeader(status int) {
	w.markPrivate()
	w.ResponseWriter.WriteHeader(status)
}

func (w privateWriter) Write(data []byte) (int, error) {
	w.markPrivate()
	return w.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (w privateWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// findChannel returns the request's channel, if the request may play it now. A public channel ignores a token.
func (o *Origin) findChannel(r *http.Request) (channel.Channel, error) {
	target, err := o.lookUpChannel(r)
	if err == nil && target.IsSigned() {
		_, err = o.tokens.Verify(r.Context(), getToken(r), target)
	}
	return target, err
}

// serveCacheScope answers an edge's check. It has no body and no error status for a refusal, so nginx keeps the connection.
func (o *Origin) serveCacheScope(w http.ResponseWriter, r *http.Request) {
	w.Header()["Access-Control-Allow-Origin"] = anyOrigin
	o.serveWithinLimits(w, r, func() error {
		scope, rule, err := o.selectCacheScope(r)
		if err == nil {
			w.Header().Set(scopeHeader, scope)
			w.Header().Set("Cache-Control", rule)
			w.WriteHeader(http.StatusNoContent)
			o.scopeCount.Inc()
		}
		return err
	})
}

func (o *Origin) selectCacheScope(r *http.Request) (scope, cacheRule string, _ error) {
	target, err := o.lookUpChannel(r)
	if errors.Is(err, channel.ErrNotFound) || errors.Is(err, channel.ErrGone) {
		return scopeNone, shortLivedRule[0], nil
	} else if err != nil {
		return "", "", err
	}
	expiry, err := o.tokens.Verify(r.Context(), getToken(r), target)
	switch {
	case err == nil:
		// nginx keeps an entry until the end of a second.
		if seconds := min(maxScopeAge, time.Until(expiry)-time.Second) / time.Second; seconds > 0 {
			return formatScope(&target), fmt.Sprintf("max-age=%d", seconds), nil
		}
		return formatScope(&target), "no-store", nil
	case !errors.Is(err, playbacktoken.ErrRefused):
		return "", "", err
	case target.IsSigned():
		return scopeNone, shortLivedRule[0], nil
	}
	if scope = scopePublic; target.BanEndRevision != 0 || target.IsRecreated { // The public scope may have media that is now hidden.
		scope = formatScope(&target)
	}
	return scope, "max-age=1, stale-while-revalidate=1", nil // Only one of the channel's viewers waits for the next check.
}

// formatScope returns 16 hex digits that change when a ban is lifted, and differ for another channel of the same name.
func formatScope(target *channel.Channel) string {
	return fmt.Sprintf("%016x", uint64(target.ID)+uint64(target.BanEndRevision))
}
