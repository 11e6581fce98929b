package push

import (
	"context"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// preconnectInterval is half of the time for which a server keeps an idle connection.
const preconnectInterval = timing.Housekeeping

// preconnectIfDue keeps an idle connection to the server of the next hedge. A failure then costs no TLS handshake
// while the survivors have the least CPU time (journal/failover-delay.md). A late cluster gets no new connection.
func (p *Publisher) preconnectIfDue(ctx context.Context) {
	index := (p.serverIndex + 1) % len(p.options.Servers)
	server := p.options.Servers[index]
	switch {
	case server == p.options.Servers[p.serverIndex]:
	case index != p.preconnectIndex || p.preconnectTime.IsZero():
		p.preconnectIndex, p.preconnectTime = index, time.Now().Add(httpapi.DrawPreconnectDelay())
	case time.Now().After(p.preconnectTime) && p.latency < progressTimeout/2:
		p.preconnectTime = time.Now().Add(preconnectInterval)
		go func() {
			ctx, cancel := context.WithTimeout(ctx, lingerTimeout)
			defer cancel()
			_, _ = p.sendWithoutBody(ctx, http.MethodHead, server, "/healthz") // After a failure, the hedge dials.
		}()
	}
}
