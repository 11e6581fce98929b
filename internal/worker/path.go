package worker

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// A capability works on any server, so a degraded path to the session's server need not carry a transfer. Only a comparison
// distinguishes such a path from the worker's own slow link or an overloaded cluster: a slow transfer is hedged through
// another server, and if that is faster, the later transfers take the same detour.
const (
	// minHedgeDelay leaves a bundle the time for a second fetch and a second upload.
	minHedgeDelay = timing.Failure / 2
	// degradedHedgeDelay replaces minHedgeDelay on a direct path that was slower than a detour lately. One fast transfer
	// does not show that it has recovered: a small body passes an MTU black hole, and any body may avoid a packet loss.
	degradedHedgeDelay = timing.Poll
	// maxHedgeCount is the number of servers that one comparison tries, in sequence.
	maxHedgeCount = 2
	// winningMargin distinguishes a faster path from two requests that have waited for the same commit.
	winningMargin = timing.Poll / 2
	// The backoff after a comparison without a winner bounds the connections and bytes that hedges add to an overload.
	minHedgeBackoff, maxHedgeBackoff = timing.Session, timing.Housekeeping
	// detourDuration is the mean time after which the session's server is compared again, because a detour costs the servers a hop.
	detourDuration = timing.Housekeeping / 2
	// usualTimeWeight is the inverse weight of a faster transfer in path.usualTime.
	usualTimeWeight = 16
)

// path selects the server for the fetches or for the uploads of one session.
type path struct {
	route *route

	mutex   sync.Mutex
	current endpoint
	// ctx ends when current is replaced because it is slow. Its transfers are then repeated.
	ctx    context.Context
	cancel context.CancelFunc
	// detourEndsAt applies while current is not the session's server.
	detourEndsAt time.Duration
	// suggestion is a detour that has ended, or that the other direction takes. The next transfer is hedged there at once.
	suggestion endpoint
	// lastSuggestion is the first server to compare, and degradedHedgeDelay applies until degradedUntil.
	lastSuggestion endpoint
	degradedUntil  time.Duration
	isComparing    bool
	nextHedgeAt    time.Duration
	backoff        time.Duration
	// usualTime is the duration of a transfer that no other server has made faster, and lastTime that of the latest one.
	usualTime, lastTime time.Duration
}

func newPath(r *route) *path {
	p := &path{route: r, current: r.endpoint}
	p.ctx, p.cancel = context.WithCancel(r.ctx)
	return p
}

// runHedged runs transfer on the path's server, and possibly on another one at the same time.
func runHedged[Result any](ctx context.Context, p *path, transfer func(context.Context, endpoint) (Result, error)) (Result, error) {
	server, pathCtx, hedgeDelay := p.selectServer()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(pathCtx, cancel)()
	startedAt, hedged, hedgeDone := monotonic.Now(), make(chan Result, 1), make(chan struct{})
	var wasHedged bool
	timer := time.AfterFunc(hedgeDelay, func() {
		defer close(hedgeDone)
		if hedgeDelay > 0 && !p.route.waitForMessage(ctx, startedAt+hedgeDelay/2) {
			return
		}
		var result Result
		p.compareServers(ctx, server, func(ctx context.Context, other endpoint) (err error) {
			wasHedged = true
			result, err = transfer(ctx, other)
			return err
		}, func() { hedged <- result })
	})
	result, err := transfer(ctx, server)
	elapsed, isCanceled := monotonic.Now()-startedAt, ctx.Err() != nil
	cancel()
	if !timer.Stop() {
		<-hedgeDone
	}
	if len(hedged) > 0 {
		return <-hedged, nil
	}
	if !isCanceled {
		p.recordTransfer(server, elapsed, wasHedged && hedgeDelay > 0 && elapsed >= minHedgeDelay, err)
	}
	return result, err
}

func (p *path) selectServer() (server endpoint, ctx context.Context, hedgeDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != p.route.endpoint && monotonic.Now() >= p.detourEndsAt {
		p.setSuggestion(p.current)
		p.current = p.route.endpoint
	}
	switch {
	case p.suggestion != (endpoint{}):
		return p.current, p.ctx, 0
	case p.current == p.route.endpoint && monotonic.Now() < p.degradedUntil:
		return p.current, p.ctx, max(degradedHedgeDelay, 2*p.usualTime)
	}
	return p.current, p.ctx, max(minHedgeDelay, 2*p.usualTime)
}

// setSuggestion requires the mutex. The path counts as degraded for longer than any detour of the other direction lasts.
func (p *path) setSuggestion(server endpoint) {
	p.suggestion, p.lastSuggestion, p.degradedUntil = server, server, monotonic.Now()+2*detourDuration
}

func (p *path) suggestDetour(server endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == p.route.endpoint && server != p.current {
		p.setSuggestion(server)
		p.nextHedgeAt = 0
	}
}

func (p *path) recordTransfer(server endpoint, elapsed time.Duration, wasHedged bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case server != p.current:
	case err != nil && !isFinalAnswer(err):
		p.current = p.route.endpoint
		if wasHedged && httpapi.GetErrorStatus(err) != 0 { // The path works, and the servers may be overloaded.
			p.postponeHedges()
		}
	case err != nil:
	case wasHedged:
		p.usualTime, p.lastTime = elapsed, elapsed
		p.postponeHedges()
	default:
		p.suggestion, p.lastTime = endpoint{}, elapsed
		p.usualTime -= max(0, p.usualTime-elapsed) / usualTimeWeight
		p.backoff /= 2
	}
}

// compareServers hedges the transfer on slow, which ends ctx. If a hedge is faster, it calls onFaster and makes that server current.
func (p *path) compareServers(ctx context.Context, slow endpoint, hedge func(context.Context, endpoint) error, onFaster func()) {
	others, timeout := p.startComparison(slow)
	for ; len(others) == 0; others, timeout = p.startComparison(slow) {
		if !monotonic.Sleep(ctx, timing.Heartbeat) {
			return
		}
	}
	defer p.endComparison()
	isRefused := false
	for _, other := range others {
		hedgeCtx, cancel := context.WithTimeout(ctx, timeout)
		err := p.route.probeServer(hedgeCtx, other)
		if err == nil {
			err = hedge(hedgeCtx, other)
		}
		if cancel(); err == nil && monotonic.Sleep(ctx, winningMargin) {
			onFaster()
			p.replaceServer(other)
			for _, sibling := range p.route.paths {
				sibling.suggestDetour(other)
			}
			return
		} else if ctx.Err() != nil || isFinalAnswer(err) {
			return
		}
		isRefused = isRefused || httpapi.GetErrorStatus(err) != 0
	}
	if isRefused { // An error response has arrived before the response of slow, so the comparison is not lost.
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.postponeHedges()
}

// startComparison returns the servers to try and the timeout of each, or no server if no comparison may start now.
func (p *path) startComparison(slow endpoint) (others []endpoint, timeout time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isComparing || slow != p.current || monotonic.Now() < p.nextHedgeAt {
		return nil, 0
	}
	shuffled := slices.Clone(p.route.otherServers)
	shuffleEndpoints(shuffled)
	for _, server := range append([]endpoint{p.lastSuggestion, p.route.endpoint}, shuffled...) {
		if server != (endpoint{}) && server != slow && len(others) < maxHedgeCount && !slices.Contains(others, server) {
			others = append(others, server)
		}
	}
	p.isComparing = len(others) > 0
	return others, max(minHedgeDelay, 2*p.lastTime)
}

func (p *path) endComparison() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isComparing = false
}

func (p *path) replaceServer(faster endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancel()
	p.ctx, p.cancel = context.WithCancel(p.route.ctx)
	p.current, p.suggestion, p.lastSuggestion, p.backoff, p.usualTime = faster, endpoint{}, endpoint{}, 0, 0
	p.detourEndsAt = monotonic.Now() + detourDuration/2 + rand.N(detourDuration)
}

// postponeHedges follows a slow transfer that no other server has made faster. It requires the mutex.
func (p *path) postponeHedges() {
	if now := monotonic.Now(); now >= p.nextHedgeAt {
		p.suggestion, p.lastSuggestion, p.degradedUntil = endpoint{}, endpoint{}, 0
		p.backoff = min(max(2*p.backoff, minHedgeBackoff), maxHedgeBackoff)
		p.nextHedgeAt = now + p.backoff/2 + rand.N(p.backoff/2)
	}
}
