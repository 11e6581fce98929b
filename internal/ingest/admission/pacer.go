package admission

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/storage/writelatency"
)

const (
	// cacheRequestCount is a playlist and an object for the source and for each of four renditions, per segment or part.
	cacheRequestCount, partsPerSegment = 10, 8
	// cacheRateFactor leaves a cache room for its retries, and for servers that get more than their share of its requests.
	cacheRateFactor = 1.5
	// sheddableSlack is a wait that costs a job nothing, even if both its input and its result have it.
	sheddableSlack = 500 * time.Millisecond
)

// Pacer orders the clients' requests while the cores are busy, and bounds the viewers' bytes while the link is full.
// A quick refusal would free neither, because the client asks again at once.
type Pacer struct {
	// maxCores are those at the start, and cores those under the current quota. Only SetRevokedShare and AddSample use them.
	maxCores, cores float64
	gate            gate
	// shares has the guaranteed CPU time of the classes with one, in microseconds. Its burst is that of a whole segment.
	shares         [classCount]*rate.Limiter
	viewerTime     atomic.Int64 // The viewers' estimated CPU time since the last sample.
	offlineLimiter *rate.Limiter
	link           linkPacer
	listingSlots   chan struct{}
}

// NewPacer returns a pacer for a machine with the given number of cores. Its requests wait for a core only after SetIdleWaiter.
func NewPacer(cores float64) *Pacer {
	p := &Pacer{maxCores: cores, cores: cores, offlineLimiter: newOfflineLimiter(cores), link: linkPacer{semaphore: make(chan struct{}, 1)}}
	p.gate.roundTime = time.Duration(max(1, cores/coresPerRound) * float64(roundTime))
	p.listingSlots = make(chan struct{}, int(max(1, cores/coresPerRound)))
	for class, policy := range classPolicies {
		if policy.share > 0 {
			p.shares[class] = rate.NewLimiter(convertToRate(policy.share * cores))
		}
	}
	return p
}

func convertToRate(cores float64) (limit rate.Limit, burst int) {
	return rate.Limit(cores * 1e6), int(cores * float64(media.TargetDuration.Microseconds()))
}

// SetRevokedShare scales the guaranteed shares to the cores that a quota leaves. They could otherwise exceed the quota, and
// leave the higher renditions nothing. It must be followed by AddSample, in the same goroutine.
func (p *Pacer) SetRevokedShare(revokedShare float64) {
	cores := p.maxCores * (1 - revokedShare)
	if cores == p.cores {
		return
	}
	p.cores = cores
	for class, policy := range classPolicies {
		if policy.share > 0 {
			p.setShare(Class(class), policy.share*cores)
		}
	}
}

func (p *Pacer) setShare(class Class, cores float64) {
	limit, burst := convertToRate(cores)
	p.shares[class].SetLimit(limit)
	p.shares[class].SetBurst(burst)
}

// SetIdleWaiter must precede the first request. waitForIdleProcessor returns when the goroutines that were runnable have run.
func (p *Pacer) SetIdleWaiter(waitForIdleProcessor func()) {
	p.gate.waitForIdleProcessor = waitForIdleProcessor
}

// WaitForCore returns when a request of class may start, or an error if ctx or the timeout of its class ends first.
func (p *Pacer) WaitForCore(ctx context.Context, class Class) error {
	return p.waitForCore(ctx, class, classPolicies[class].cost)
}

func (p *Pacer) waitForCore(ctx context.Context, class Class, cost time.Duration) error {
	policy := &classPolicies[class]
	level := policy.level
	if share := p.shares[class]; share != nil && !share.AllowN(time.Now(), int(cost.Microseconds())) {
		level = policy.surplusLevel
	}
	err := p.gate.waitForTurn(ctx, level, cost, policy.timeout)
	if policy.isPromoted && errors.Is(err, errNoCPUTime) {
		return p.gate.waitForTurn(ctx, levelEssential, cost, 0)
	}
	return err
}

// Wait returns when a viewer's request may proceed: with size 0 at its start, and again to send size bytes.
func (p *Pacer) Wait(ctx context.Context, size int) error {
	if size == 0 {
		err := p.WaitForCore(ctx, classViewer)
		if err == nil {
			p.viewerTime.Add(int64(requestCost))
		}
		return err
	}
	if err := p.link.waitForBytes(ctx, size); err != nil {
		return err
	}
	cost := estimateResponseCost(size)
	p.viewerTime.Add(int64(cost))
	p.shares[classViewer].AllowN(time.Now(), int(cost.Microseconds()))
	p.gate.addCost(cost)
	return nil
}

func estimateResponseCost(size int) time.Duration {
	return time.Duration(1+size/bytesPerResponseCost) * responseCost
}

// WaitForHotChannel replaces Wait at the start of a request for a hot channel: one with more requests in progress than caches cause.
func (p *Pacer) WaitForHotChannel(ctx context.Context) error {
	err := p.waitBehindOtherChannels(ctx, classViewer)
	if err == nil {
		p.viewerTime.Add(int64(requestCost))
	}
	return err
}

// WaitAfterReload returns when a blocking reload or a request for a hinted part that has been woken may respond.
func (p *Pacer) WaitAfterReload(ctx context.Context, isHot bool) error {
	if isHot {
		return p.waitBehindOtherChannels(ctx, classReload)
	}
	return p.WaitForCore(ctx, classReload)
}

// waitBehindOtherChannels leaves half of the burst of the class's share to the channels that are not hot.
func (p *Pacer) waitBehindOtherChannels(ctx context.Context, class Class) error {
	policy, share, now, level := &classPolicies[class], p.shares[class], time.Now(), levelHotSurplus
	if share.TokensAt(now) > float64(share.Burst())/2 && share.AllowN(now, int(policy.cost.Microseconds())) {
		level = levelHot
	}
	return p.gate.waitForTurn(ctx, level, policy.cost, policy.timeout)
}

// WaitForArchive replaces Wait at the start of a request for a recording or a clip.
func (p *Pacer) WaitForArchive(ctx context.Context) error { return p.WaitForCore(ctx, ClassArchive) }

// WaitToContinue returns when a download from the archive may send its next size bytes. isCharged says that Wait has charged
// them to the link. It has no timeout, because a refusal would waste what has been sent.
func (p *Pacer) WaitToContinue(ctx context.Context, size int, isCharged bool) {
	for !isCharged && ctx.Err() == nil {
		isCharged = p.link.waitForBytes(ctx, size) == nil
	}
	cost := estimateResponseCost(size)
	p.viewerTime.Add(int64(cost))
	_ = p.gate.waitForTurn(ctx, levelArchive, cost, 0) // If ctx has ended with its connection, the write fails.
}

// WaitToGenerate returns when a response may be computed from size bytes, once for all its viewers.
func (p *Pacer) WaitToGenerate(ctx context.Context, size int, isForArchive bool) error {
	class := classViewer
	if isForArchive {
		class = ClassArchive
	}
	return p.waitForCore(ctx, class, time.Duration(size)*generationCostPerByte)
}

// GetCoreWait returns for how long the oldest request has been waiting of those that live channels need. It rises also
// while nothing completes. The higher renditions absorb every burst, so their wait counts only beyond sheddableSlack.
func (p *Pacer) GetCoreWait() time.Duration {
	return max(p.gate.getLongestWait(levelSource, levelLowest, levelEssential), p.gate.getLongestWait(levelSheddable)-sheddableSlack)
}

// IsActive reports whether viewers' requests are being delayed.
func (p *Pacer) IsActive() bool {
	return p.link.limiter.Load() != nil || p.gate.getLongestWait(levelEssential, levelHot, levelSurplus, levelHotSurplus) > writelatency.Queued
}

// AddSample guarantees viewers the requests of a cache that reads everything of channels once, if that exceeds guaranteedShare.
// It returns an upper bound on the cores that they have used beyond the guarantee, which is part of the channels' cost.
func (p *Pacer) AddSample(elapsed time.Duration, channels []LiveChannel) (viewerCores float64) {
	var cacheTime time.Duration
	for _, live := range channels {
		requestCount := time.Duration(cacheRequestCount)
		if live.HasLowLatency {
			requestCount *= 1 + partsPerSegment
		}
		cacheTime += requestCount*(requestCost+responseCost) + estimateResponseCost(2*live.SegmentSize) // The ladder is about as large as the source.
	}
	cacheCores := cacheTime.Seconds() / media.TargetDuration.Seconds()
	p.setShare(classViewer, max(guaranteedShare*p.cores, cacheRateFactor*cacheCores))
	return max(0, time.Duration(p.viewerTime.Swap(0)).Seconds()/elapsed.Seconds()-max(guaranteedShare*p.cores, cacheCores))
}
