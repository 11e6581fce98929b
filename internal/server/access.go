package server

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

const (
	// originSecretHeader carries the secret that a CDN presents.
	originSecretHeader = "Sparecast-Origin-Secret"
	// publicHeader is added by a load balancer to the requests that anyone can send.
	publicHeader = "Sparecast-Public"

	// playbackCookieName lets the dashboard's user open the watch page, whose requests cannot carry a header.
	playbackCookieName     = "sparecast_playback"
	playbackCookieLifetime = time.Hour
)

var errOriginSecret = fmt.Errorf("header %s is missing or wrong", originSecretHeader)

// acceptsOriginSecret accepts every value if the cluster has no origin secret.
func (s *server) acceptsOriginSecret(value string) bool {
	secret := s.secrets.OriginSecret
	return secret == "" || subtle.ConstantTimeCompare([]byte(value), []byte(secret)) == 1
}

// requireOriginCredential guards a route of listen.http, a port that workers and publishers reach too. It accepts the
// origin secret, in its header or as the bearer token that Prometheus sends, or an admin token.
func (s *server) requireOriginCredential(next http.HandlerFunc) http.HandlerFunc {
	requireOperator := s.requireOperator(next)
	return func(w http.ResponseWriter, r *http.Request) {
		switch token := httpapi.GetBearerToken(r); {
		case s.acceptsOriginSecret(r.Header.Get(originSecretHeader)) || s.acceptsOriginSecret(token):
			next(w, r)
		case token != "":
			requireOperator(w, r)
		default:
			httpapi.WriteError(w, http.StatusForbidden, fmt.Errorf("%w, and the request has no admin token", errOriginSecret))
		}
	}
}

// guardMetrics also hides the metrics behind a load balancer.
func (s *server) guardMetrics(next http.Handler) http.HandlerFunc {
	requireCredential := s.requireOriginCredential(next.ServeHTTP)
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Header[publicHeader] != nil {
			httpapi.WriteError(w, http.StatusNotFound, errors.New("metrics are not public"))
		} else {
			requireCredential(w, r)
		}
	}
}

// playbackRouter makes its routes require an origin credential or the playback cookie, unless allow_direct_playback is set.
type playbackRouter struct {
	httpapi.Router
	server *server
}

func (p playbackRouter) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	s := p.server
	requireCredential := s.requireOriginCredential(handler)
	p.Router.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		isLoaded := s.registry.IsLoaded() // Before that, the settings lack their overrides.
		switch {
		case s.secrets.OriginSecret == "" || s.hasPlaybackCookie(r) || isLoaded && s.getSettings().AllowDirectPlayback:
			handler(w, r)
		case !isLoaded && r.Header[originSecretHeader] == nil && httpapi.GetBearerToken(r) == "":
			httpapi.WriteError(w, http.StatusServiceUnavailable, errors.New("server is starting, and does not know allow_direct_playback yet"))
		default:
			requireCredential(w, r)
		}
	})
}

// signPlaybackExpiry returns the value of the playback cookie. expiry is a Unix time in seconds.
func (s *server) signPlaybackExpiry(expiry int64) string {
	signature := hmac.New(sha256.New, []byte(s.secrets.ClusterSecret))
	fmt.Fprint(signature, playbackCookieName, expiry)
	return fmt.Sprintf("%d.%x", expiry, signature.Sum(nil))
}

// setPlaybackCookie requires that r has been authenticated as an operator's.
func (s *server) setPlaybackCookie(w http.ResponseWriter, r *http.Request) {
	if s.secrets.OriginSecret != "" {
		http.SetCookie(w, &http.Cookie{
			Name: playbackCookieName, Value: s.signPlaybackExpiry(time.Now().Add(playbackCookieLifetime).Unix()),
			Path: "/", HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteStrictMode,
		})
	}
}

func (s *server) hasPlaybackCookie(r *http.Request) bool {
	cookie, err := r.Cookie(playbackCookieName)
	if err != nil {
		return false
	}
	expiryText, _, _ := strings.Cut(cookie.Value, ".")
	expiry, err := strconv.ParseInt(expiryText, 10, 64)
	return err == nil && time.Now().Unix() < expiry && hmac.Equal([]byte(cookie.Value), []byte(s.signPlaybackExpiry(expiry)))
}
