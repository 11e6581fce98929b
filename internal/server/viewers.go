package server

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// connUse says what a connection carries. A load balancer uses one for viewers and for other clients.
type connUse struct {
	hasServedViewer   atomic.Bool
	otherRequestCount atomic.Int32 // In progress.
}

func (s *server) trackConn(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		s.clients.Store(conn, new(connUse))
	case http.StateClosed, http.StateHijacked:
		s.clients.Delete(conn)
	}
}

func (s *server) markViewers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		value, _ := s.clients.Load(socket.GetConn(r))
		switch use, isOpen := value.(*connUse); {
		case !isOpen:
		case strings.HasPrefix(r.URL.Path, "/hls/"):
			use.hasServedViewer.Store(true)
		default:
			use.otherRequestCount.Add(1)
			defer use.otherRequestCount.Add(-1)
		}
		next.ServeHTTP(w, r)
	})
}

// resetViewersWhenSlow discards the queued responses of a server that becomes slow. They would keep its
// link full for seconds, and each refusal would wait behind them. All other requests continue.
func (s *server) resetViewersWhenSlow(ctx context.Context) {
	cluster.WatchCondition(ctx, s.membership, func(view *cluster.View) bool { return view.GetSelf().IsSlow() }, func() {
		if view, _ := s.membership.GetView(); !view.HasQuorum { // The waiting requests are getting their 503.
			monotonic.Sleep(ctx, timing.Poll)
		}
		for conn, value := range s.clients.Range {
			if use := value.(*connUse); use.hasServedViewer.Load() && use.otherRequestCount.Load() == 0 {
				_ = socket.ResetOnClose(conn.(net.Conn)).Close() // It fails only if it is closed already.
			}
		}
	})
}
