package push

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

const (
	// progressTimeout is how long an attempt may send and receive nothing before another server is
	// tried in parallel.
	progressTimeout = time.Second
	// For minHedgePeriod from the first attempt, or twice the previous segment's latency, such an
	// attempt is a hedge, which begins with a query. A congested server refuses it, because it would be no faster.
	minHedgePeriod = 6 * time.Second
	// minHedgeRetryDelay doubles with each refusal.
	minHedgeRetryDelay = progressTimeout / 2
	// attemptTimeout ends an attempt that has made no progress, so that its server can be tried again.
	attemptTimeout = 10 * time.Second
	minRetryDelay  = 25 * time.Millisecond
	maxRetryDelay  = 400 * time.Millisecond
	// maxImmediateAttempts keeps an outage of a large cluster from costing each server a handshake per publisher.
	maxImmediateAttempts = 3
	// overloadRetryDelay keeps a refused broadcast from sending more than an admitted one.
	overloadRetryDelay = 4 * time.Second
	// standbyRetryDelay is the period of a first segment's attempts while another publisher is live.
	standbyRetryDelay = time.Second / 2
	// maxLiveStandby is how long a live input keeps its first segment. That outlasts a predecessor that has crashed.
	maxLiveStandby = 10 * time.Second
)

// getProgressTimeout allows a single URL its usual latency. It may be a nearby proxy whose buffers hide
// the progress on a narrow uplink, which parallel uploads would saturate.
func (p *Publisher) getProgressTimeout() time.Duration {
	if p.options.Servers[0] == p.options.Servers[1] {
		return max(progressTimeout, 2*p.latency)
	}
	return progressTimeout
}

// sendUntilAnswered returns the first attempt that a server accepted or refused for good.
//
// A stalled attempt is hedged, not canceled: if every acknowledgement took longer than
// progressTimeout, canceling would never let one arrive. A server has at most one attempt at a time.
func (p *Publisher) sendUntilAnswered(parent context.Context, r request) (Attempt, error) {
	answered := make(chan struct{})
	serverCount := len(p.options.Servers)
	results := make(chan Attempt, serverCount)
	running := make(map[int]*bodyReader, 1) // By server index.
	receive := func(attempt Attempt) {
		delete(running, attempt.serverIndex)
		if p.options.OnAttempt != nil && !attempt.isUnsent {
			p.options.OnAttempt(attempt)
		}
	}
	defer func() {
		close(answered)
		for len(running) > 0 {
			receive(<-results)
		}
	}()

	hedgePeriodEnd := time.Now().Add(max(minHedgePeriod, 2*p.latency))
	var lastFailure error
	var noticeTime time.Time
	hedgeRetryDelay := minHedgeRetryDelay
	attemptCount, nextServer, retryDelay := 0, p.serverIndex, minRetryDelay
	var newest *bodyReader // Of the latest attempt, while it runs.
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-parent.Done():
			if lastFailure != nil {
				return Attempt{}, fmt.Errorf("%w; last failure: %w", context.Cause(parent), lastFailure)
			}
			return Attempt{}, context.Cause(parent)
		case <-timer.C:
			p.trial.finishIfDue()
			delay, hasProgress := progressTimeout, false
			var queryLeadTime time.Duration
			if len(r.body) > 0 && time.Now().Before(hedgePeriodEnd) {
				queryLeadTime = httpapi.MaxHedgeQueryWait
			}
			if newest != nil {
				if remaining := p.getProgressTimeout() - queryLeadTime - newest.getIdleTime(); remaining > 0 {
					delay, hasProgress = min(delay, remaining), true
				}
			} else if len(running) == 0 {
				delay -= queryLeadTime
			}
			timer.Reset(delay)
			if hasProgress && p.needsUploadNotice(newest, noticeTime) && running[nextServer] == nil {
				noticeTime = time.Now()
				go p.sendUploadNotice(parent, p.options.Servers[nextServer])
			}
			if len(running) == serverCount || hasProgress && !p.trial.isDue(newest) {
				continue
			}
			for running[nextServer] != nil {
				nextServer = (nextServer + 1) % serverCount
			}
			body := newBodyReader(r.body)
			attemptContext, cancelAttempt := context.WithCancel(parent)
			if running[nextServer] = body; hasProgress {
				p.trial = trial{body: body, original: newest, startSize: newest.getDeliveredSize(), startTime: time.Now(), cancel: cancelAttempt}
			} else {
				newest = body
			}
			attempt := Attempt{
				Method: r.method, Broadcast: p.options.Broadcast, Index: p.nextIndex, IsOpen: r.isOpen, Number: attemptCount,
				Server: p.options.Servers[nextServer], serverIndex: nextServer,
				needsQuery: !hasProgress && len(running) > 1 && queryLeadTime > 0,
			}
			attempt.isHedge = hasProgress || attempt.needsQuery
			sent := r
			if sent.isStandby = r.method == http.MethodPut && p.nextIndex == 0 && !p.standbyTime.IsZero(); sent.isStandby && !p.options.IsTakeover {
				sent.startRevision = "" // A standby also follows the broadcasts that begin while it waits.
			}
			go func() { results <- p.runAttempt(attemptContext, cancelAttempt, answered, sent, body, attempt) }()
			attemptCount++
			nextServer = (nextServer + 1) % serverCount
		case attempt := <-results:
			isNewest := running[attempt.serverIndex] == newest
			receive(attempt)
			if _, isRefused := errors.AsType[*RefusedError](attempt.Err); isRefused || attempt.Err == nil {
				p.latency = attempt.EndTime.Sub(attempt.StartTime)
				p.selectNextServer(attempt)
				p.preconnectIfDue(parent)
				return attempt, attempt.Err
			}
			if parent.Err() == nil {
				lastFailure = attempt.Err
			}
			isRefusedHedge := attempt.isHedge && attempt.Status == http.StatusServiceUnavailable && len(running) > 0
			if isNewest || len(running) == 0 {
				newest = nil
				switch {
				case errors.Is(attempt.Err, channel.ErrOverloaded):
					timer.Reset(overloadRetryDelay)
				case errors.Is(attempt.Err, timeline.ErrChannelBusy):
					if p.standbyTime.IsZero() {
						p.standbyTime = time.Now()
					}
					if p.replaceFirst != nil && time.Since(p.standbyTime) > maxLiveStandby {
						return attempt, attempt.Err
					}
					timer.Reset(standbyRetryDelay)
				case attemptCount < min(serverCount, maxImmediateAttempts):
					timer.Reset(0)
				case isRefusedHedge:
					timer.Reset(min(hedgeRetryDelay, time.Until(hedgePeriodEnd)))
					hedgeRetryDelay *= 2
				default:
					timer.Reset(retryDelay)
					retryDelay = min(2*retryDelay, maxRetryDelay)
				}
			}
		}
	}
}
