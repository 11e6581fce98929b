package origin

// A signed channel's media is served only under a URL that has a valid token. So a cache whose key is the
// path cannot give it to a viewer without one, whatever else the cache ignores (journal/private-playback.md).

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/delivery/playbacktoken"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// edgeHeader is sent by a cache that checks the token of each request, and may therefore store the response.
const edgeHeader = "Sparecast-Checks-Tokens"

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

// ErrSignedMedia refuses a request without a valid token for media that a public channel saved while it was signed.
var ErrSignedMedia = fmt.Errorf("%w: this media was saved while the channel was signed, and needs a valid %sTOKEN/ after the channel's name",
	playbacktoken.ErrRefused, playbacktoken.PathPrefix)

// findChannel returns the request's channel as its viewer sees it, if the request may play it now.
func (o *Origin) findChannel(r *http.Request) (channel.Channel, error) {
	target, err := o.lookUpChannel(r)
	if err == nil {
		_, err = o.applyToken(r, &target)
	}
	return target, err
}

// applyToken opens all media of target to a valid token, and returns its expiry. A public channel ignores any other token.
func (o *Origin) applyToken(r *http.Request, target *channel.Channel) (expiry time.Time, err error) {
	token := getToken(r)
	if token == "" && !target.IsSigned() {
		return expiry, nil
	}
	if expiry, err = o.tokens.Verify(r.Context(), token, *target); err == nil {
		target.OpenAllMedia()
	} else if errors.Is(err, playbacktoken.ErrRefused) && !target.IsSigned() {
		err = nil
	}
	return expiry, err
}

func checkSignedObjects(refs []object.Ref, target *channel.Channel) error {
	if slices.ContainsFunc(refs, func(ref object.Ref) bool { return ref.Revision < target.SignedMedia.GetEndRevision() }) {
		return ErrSignedMedia
	}
	return nil
}
