package admission

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A token is a request, or bytesPerToken of a response. Either takes about tokenTime of CPU.
	bytesPerToken = 64 << 10
	tokenTime     = 40 * time.Microsecond
	maxBurst      = 256
	// maxRequestTime is the CPU time of a request that shares its forwarding and its read of etcd with no other.
	maxRequestTime = 200 * time.Microsecond
	// guaranteedShare of the cores is never denied to viewers. It covers a CDN that reads everything once.
	guaranteedShare = 0.2
	// Pacing starts when the machine is saturatedShare busy, and aims at targetShare.
	saturatedShare, targetShare = 0.92, 0.85
	maxGrowthFactor             = 1.25
)

// Pacer delays viewers' requests while the machine is saturated. Goroutines have no priorities, so
// ingest is on time only if there is idle CPU time. A refusal would not free any: it costs as much
// as a playlist, and the client asks again at once.
type Pacer struct {
	minRate                  float64
	requestCount, tokenCount atomic.Int64                 // Since the last sample.
	limiter                  atomic.Pointer[rate.Limiter] // Nil unless requests are paced.
	offlineLimiter           *rate.Limiter
	link                     linkPacer
}

// NewPacer returns a pacer for a machine with the given number of cores.
func NewPacer(cores float64) *Pacer {
	return &Pacer{
		minRate: guaranteedShare * cores / tokenTime.Seconds(), offlineLimiter: newOfflineLimiter(cores),
		link: linkPacer{semaphore: make(chan struct{}, 1)},
	}
}

// Wait returns when a request may proceed: with size 0 at its start, and again to send size bytes.
func (p *Pacer) Wait(ctx context.Context, size int) error {
	if err := p.link.waitForBytes(ctx, size); err != nil {
		return err
	}
	tokens := 1 + size/bytesPerToken
	if limiter := p.limiter.Load(); limiter != nil {
		if err := limiter.WaitN(ctx, min(tokens, maxBurst)); err != nil {
			return err
		}
	}
	p.tokenCount.Add(int64(tokens))
	if size == 0 {
		p.requestCount.Add(1)
	}
	return nil
}

// IsActive reports whether requests are being delayed.
func (p *Pacer) IsActive() bool { return p.limiter.Load() != nil || p.link.limiter.Load() != nil }

// AddSample adapts the rate to the busy share of the machine's cores. It returns an upper
// bound on the cores that viewers used.
func (p *Pacer) AddSample(elapsed time.Duration, busyShare float64) (viewerCores float64) {
	tokenRate := float64(p.tokenCount.Swap(0)) / elapsed.Seconds()
	factor := min(maxGrowthFactor, targetShare/busyShare)
	switch limiter := p.limiter.Load(); {
	case limiter == nil:
		if busyShare > saturatedShare && tokenRate > p.minRate {
			p.limiter.Store(rate.NewLimiter(rate.Limit(max(p.minRate, tokenRate*factor)), maxBurst))
		}
	case tokenRate < float64(limiter.Limit())/2 && limiter.Tokens() > 0:
		p.limiter.Store(nil)
	default:
		limiter.SetLimit(rate.Limit(max(p.minRate, float64(limiter.Limit())*factor)))
	}
	requestRate := float64(p.requestCount.Swap(0)) / elapsed.Seconds()
	return tokenRate*tokenTime.Seconds() + requestRate*(maxRequestTime-tokenTime).Seconds()
}
