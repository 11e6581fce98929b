package admission

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// A token stands for tokenTime of CPU, which is also about the cost of sending bytesPerToken.
	tokenTime     = 40 * time.Microsecond
	bytesPerToken = 64 << 10
	// requestTokens is the cost of a request that shares its forwarding and its read of etcd with no other.
	requestTokens = 5
	// handshakeTokens is the cost of a new connection with TLS.
	handshakeTokens = 25
	maxBurst        = 256 * requestTokens
	// cacheRequestCount is a playlist and an object for the source and for each of four renditions, per segment or part.
	cacheRequestCount, partsPerSegment = 10, 8
	// guaranteedShare of the cores is never denied to viewers, and as much again to each kind of handshake.
	guaranteedShare = 0.2
	// Pacing starts when the machine is saturatedShare busy, and aims at targetShare.
	saturatedShare, targetShare = 0.92, 0.85
	maxGrowthFactor             = 1.25
	// workerHandshakeTimeout, for the rate and again for a core, ends before the worker gives up. A refused worker dials again at once.
	workerHandshakeTimeout = timing.Failover
)

var errHandshakeRate = errors.New("server is saturated, and has its limit of TLS handshakes")

// Pacer delays viewers' requests and new connections while the machine is saturated. Goroutines have no
// priorities, so ingest and etcd are on time only if there is idle CPU time. A quick refusal would not
// free any, because the client asks again at once.
type Pacer struct {
	viewers, handshakes, workerHandshakes cpuPacer
	offlineLimiter                        *rate.Limiter
	link                                  linkPacer
	gate                                  gate
}

// NewPacer returns a pacer for a machine with the given number of cores.
func NewPacer(cores float64) *Pacer {
	minRate := guaranteedShare * cores / tokenTime.Seconds()
	p := &Pacer{
		viewers: cpuPacer{minRate: minRate}, handshakes: cpuPacer{minRate: minRate}, workerHandshakes: cpuPacer{minRate: minRate},
		offlineLimiter: newOfflineLimiter(cores), link: linkPacer{semaphore: make(chan struct{}, 1)},
	}
	p.gate.setCores(cores)
	return p
}

// ReserveCacheRate guarantees viewers the requests of a cache that reads everything of channels once, if that exceeds
// guaranteedShare. Renditions are then shed before playlists wait. It belongs to the caller of AddSample.
func (p *Pacer) ReserveCacheRate(channels []LiveChannel) {
	tokens := 0
	for _, live := range channels {
		requestCount := cacheRequestCount
		if live.HasLowLatency {
			requestCount *= 1 + partsPerSegment
		}
		tokens += requestCount*(requestTokens+1) + 2*live.SegmentSize/bytesPerToken // The ladder is about as large as the source.
	}
	p.viewers.minRate = max(p.handshakes.minRate, float64(tokens)/media.TargetDuration.Seconds())
}

// Wait returns when a request may proceed: with size 0 at its start, and again to send size bytes.
func (p *Pacer) Wait(ctx context.Context, size int) error {
	if err := p.link.waitForBytes(ctx, size); err != nil {
		return err
	}
	tokens := 1 + size/bytesPerToken
	if size == 0 {
		tokens = requestTokens
	}
	if limiter := p.viewers.limiter.Load(); limiter != nil {
		if err := limiter.WaitN(ctx, min(tokens, maxBurst)); err != nil {
			return err
		}
	}
	p.viewers.tokenCount.Add(int64(tokens))
	if size == 0 {
		p.WaitForCore(classViewer)
	}
	return nil
}

// WaitForHandshake returns when a client's TLS handshake may proceed. A client whose request is late
// opens another connection, so without this limit a short overload would sustain itself. Handshakes
// time out: the head of a long queue would belong to clients that have given up. Workers have
// their own rate and queue, so that the publishers of a failed server do not wait behind its workers.
func (p *Pacer) WaitForHandshake(ctx context.Context, isWorker bool) error {
	handshakes, class, timeout := &p.handshakes, classHandshake, timing.Failure
	if isWorker {
		handshakes, class, timeout = &p.workerHandshakes, classWorkerHandshake, workerHandshakeTimeout
	}
	err := waitUntil(ctx, timeout, errHandshakeRate, func() bool {
		limiter := handshakes.limiter.Load()
		return limiter == nil || limiter.AllowN(time.Now(), handshakeTokens)
	})
	if err != nil {
		return err
	}
	handshakes.tokenCount.Add(handshakeTokens)
	if !p.gate.waitForCore(class, time.After(timeout)) {
		return errHandshakeRate
	}
	return nil
}

// waitUntil polls isMet, and returns timeoutErr if it is still false after timeout.
func waitUntil(ctx context.Context, timeout time.Duration, timeoutErr error, isMet func() bool) error {
	for waitTime := time.Duration(0); !isMet(); waitTime += timing.Heartbeat {
		if waitTime >= timeout {
			return timeoutErr
		}
		if !monotonic.Sleep(ctx, timing.Heartbeat) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// IsActive reports whether viewers' requests are being delayed.
func (p *Pacer) IsActive() bool {
	return p.viewers.limiter.Load() != nil || p.link.limiter.Load() != nil
}

// AddSample adapts the rates to the busy share of the machine's cores. It returns an upper bound on the
// cores that pacing could take back from viewers. Their guaranteed share is part of the channels' cost.
func (p *Pacer) AddSample(elapsed time.Duration, busyShare float64) (viewerCores float64) {
	if busyShare > targetShare {
		p.ActivateGate()
	}
	p.handshakes.addSample(elapsed, busyShare)
	p.workerHandshakes.addSample(elapsed, busyShare)
	return max(0, p.viewers.addSample(elapsed, busyShare)-p.viewers.minRate) * tokenTime.Seconds()
}

// cpuPacer holds the rate of one kind of work.
type cpuPacer struct {
	minRate    float64
	tokenCount atomic.Int64                 // Since the last sample.
	limiter    atomic.Pointer[rate.Limiter] // Nil unless the work is paced.
}

func (p *cpuPacer) addSample(elapsed time.Duration, busyShare float64) (tokenRate float64) {
	tokenRate = float64(p.tokenCount.Swap(0)) / elapsed.Seconds()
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
	return tokenRate
}
