package etcd

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

const (
	callTimeout = 3 * time.Second
	// The hedge delay follows the recent latency, so that duplicates do not add to an overload.
	minHedgeDelay = 100 * time.Millisecond
	maxHedgeDelay = 500 * time.Millisecond
)

// latencyEstimate is a moving average of the duration of successful attempts.
type latencyEstimate struct{ nanoseconds atomic.Int64 }

// observe may lose a concurrent sample, which is harmless in an average.
func (l *latencyEstimate) observe(latency time.Duration) {
	average := l.nanoseconds.Load()
	l.nanoseconds.Store(average + (int64(min(latency, maxHedgeDelay))-average)/8)
}

func (l *latencyEstimate) getHedgeDelay() time.Duration {
	return min(max(4*time.Duration(l.nanoseconds.Load()), minHedgeDelay), maxHedgeDelay)
}

// notifyLeaderChange returns a channel that is closed when the local member learns of a new leader, or nil without a member.
func (s *Store) notifyLeaderChange() <-chan struct{} {
	if s.supervisor != nil {
		if i := s.supervisor.instance.Load(); i != nil {
			return i.server.LeaderChangedNotify()
		}
	}
	return nil
}

// callHedged returns the first answer to attempt. It starts another attempt on the next member
// whenever one fails or the hedge delay passes, and cycles through the members until callTimeout:
// a request that was forwarded to a failed leader is lost without an error, so only a new attempt
// ends the stall promptly. transferTime is the extra time that a large message needs.
func callHedged[T any](ctx context.Context, s *Store, method string, transferTime time.Duration, attempt func(context.Context, *endpoint) (T, error)) (T, error) {
	type outcome struct {
		index    int
		endpoint *endpoint
		duration time.Duration
		response T
		err      error
	}
	var zero T
	var lastError error
	start, endpoints, outcomes := time.Now(), s.rankEndpoints(false), make(chan outcome)
	ctx, cancel := context.WithTimeout(ctx, callTimeout+4*transferTime)
	defer cancel()
	hedgeDelay, leaderChanged, firstLeader := s.latency.getHedgeDelay(), s.notifyLeaderChange(), s.poller.getLeaderID()
	schedule := attemptSchedule{
		retries: s.retries, memberCount: len(endpoints), hedgeDelay: hedgeDelay, leader: firstLeader,
		transferTime: transferTime, backoff: transferTime, backoffEnd: start.Add(hedgeDelay + transferTime),
	}
	next := time.NewTimer(hedgeDelay)
	defer next.Stop()
	startAttempt := func() {
		index := schedule.recordStart()
		result, attemptStart := outcome{index: index, endpoint: endpoints[schedule.selectMember(index)]}, time.Now()
		go func() {
			result.err = recoverPanic(func() (err error) {
				result.response, err = attempt(ctx, result.endpoint)
				return err
			})
			result.duration = time.Since(attemptStart)
			select {
			case outcomes <- result:
			case <-ctx.Done():
			}
		}()
	}
	if ctx.Err() == nil {
		startAttempt()
	}
	for {
		select {
		case result := <-outcomes:
			if result.err == nil {
				if result.endpoint != endpoints[0] && s.poller.getLeaderID() == firstLeader { // An election delays every member.
					endpoints[0].penalize()
				}
				s.retries.RecordSuccess()
				s.latency.observe(result.duration - min(transferTime, result.duration))
				s.metrics.callDuration.WithLabelValues(method).Observe(time.Since(start).Seconds())
				return result.response, nil
			}
			if status.Code(result.err) == codes.InvalidArgument {
				return zero, fmt.Errorf("metadata %s: %w", method, result.err)
			}
			lastError = result.err
			if delay, isNewest := schedule.recordFailure(result.index); isNewest {
				next.Reset(delay)
			}
		case <-leaderChanged: // The former leader has lost the pending attempts.
			leaderChanged = s.notifyLeaderChange()
			schedule.restartCycle()
			next.Reset(0)
		case <-next.C:
			delay, isAllowed := schedule.decideAttempt(s.poller.getLeaderID())
			next.Reset(delay)
			if isAllowed {
				s.metrics.extraAttempts.Inc()
				startAttempt()
			}
		case <-ctx.Done():
			if time.Since(start) >= callTimeout { // Without a budget, no hedge would find a better member.
				endpoints[0].penalize()
			}
			s.metrics.callFailures.WithLabelValues(method).Inc()
			return zero, fmt.Errorf("%w: %s after %d attempts: %w", kv.ErrUnavailable, method, schedule.startedCount, errors.Join(ctx.Err(), lastError))
		}
	}
}
