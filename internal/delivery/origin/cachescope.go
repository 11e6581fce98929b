package origin

// An edge asks for a request's scope before it reads its cache. Requests of one scope and path get the same response
// from an origin, so a refused request has no scope (journal/private-playback.md).

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/delivery/playbacktoken"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	// scopeHeader holds a result of formatScope, or scopeNone.
	scopeHeader = "Sparecast-Cache-Scope"
	scopeNone   = "none"
	// anonymousHeader says that the scope does not depend on the request's token, which the edge then does not forward.
	anonymousHeader = "Sparecast-Anonymous"
	// maxScopeAge becomes up to 3 s in nginx, which keeps an entry until the end of a second. With the 2 s
	// by which an origin may lag, the edge applies a change within 5 s.
	maxScopeAge = 2 * time.Second
	// anonymousScopeRule has the same total age, and makes only one of the channel's viewers wait for the next check.
	anonymousScopeRule = "max-age=1, stale-while-revalidate=1"
)

// serveCacheScope answers an edge's check. It has no body and no error status for a refusal, so nginx keeps the connection.
func (o *Origin) serveCacheScope(w http.ResponseWriter, r *http.Request) {
	w.Header()["Access-Control-Allow-Origin"] = anyOrigin
	o.serveWithinLimits(w, r, func() error {
		header := w.Header()
		switch scope, expiry, err := o.selectCacheScope(r); {
		case errors.Is(err, channel.ErrNotFound), errors.Is(err, channel.ErrGone), errors.Is(err, errNotFound), errors.Is(err, playbacktoken.ErrRefused):
			header[scopeHeader], header["Cache-Control"] = []string{scopeNone}, shortLivedRule
		case err != nil:
			return err
		case expiry.IsZero():
			header[scopeHeader], header[anonymousHeader], header["Cache-Control"] = []string{scope}, []string{"1"}, []string{anonymousScopeRule}
		default:
			header[scopeHeader], header["Cache-Control"] = []string{scope}, []string{"no-store"}
			if seconds := min(maxScopeAge, expiry.Sub(o.options.Registry.GetTime())-time.Second) / time.Second; seconds > 0 {
				header.Set("Cache-Control", fmt.Sprintf("max-age=%d", seconds))
			}
		}
		w.WriteHeader(http.StatusNoContent)
		o.scopeCount.Inc()
		return nil
	})
}

// selectCacheScope also returns the expiry of a valid token. The parameter recording names a recording or clip to check too.
func (o *Origin) selectCacheScope(r *http.Request) (scope string, expiry time.Time, _ error) {
	target, err := o.lookUpChannel(r)
	if err != nil {
		return "", expiry, err
	}
	expiry, err = o.applyToken(r, &target)
	if id := r.URL.Query().Get("recording"); err == nil && id != "" && o.archive != nil {
		err = o.archive.CheckAccess(r.Context(), target, id)
	}
	return formatScope(&target, !expiry.IsZero()), expiry, err
}

// formatScope returns 16 hex digits. They change with each revision below which objects are refused to the viewer who
// sees target, and differ for a recreated or restored channel.
func formatScope(target *channel.Channel, hasToken bool) string {
	return fmt.Sprintf("%016x", object.ComputeChecksum(fmt.Append(nil, target.ID, target.BanEndRevision, target.SignedMedia.GetEndRevision(), hasToken)))
}
