package metadata

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/pocket-arena/sparecast/internal/kv"
)

const (
	callTimeout = 3 * time.Second
	retryDelay  = 10 * time.Millisecond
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

// callHedged returns the first answer to attempt. It starts another attempt on the next member
// whenever one fails or the hedge delay passes, and cycles through the members until callTimeout:
// a request that was forwarded to a failed leader is lost without an error, so only a new attempt
// ends the stall promptly. transferTime is the extra time that a large message needs. It doubles with
// each attempt under the same leader, or the copies of a slow message would crowd each other out.
func callHedged[T any](ctx context.Context, s *Store, method string, transferTime time.Duration, attempt func(context.Context, *endpoint) (T, error)) (T, error) {
	type outcome struct {
		index    int
		duration time.Duration
		response T
		err      error
	}
	var (
		zero      T
		lastError error
		count     int
	)
	ctx, cancel := context.WithTimeout(ctx, callTimeout+4*transferTime)
	defer cancel()
	start, endpoints, outcomes := time.Now(), s.rankEndpoints(), make(chan outcome)
	hedgeDelay := s.latency.getHedgeDelay()
	leader, backoff, backoffEnd := s.poller.getLeaderID(), transferTime, start.Add(hedgeDelay+transferTime)
	next := time.NewTimer(hedgeDelay)
	defer next.Stop()
	startAttempt := func() {
		result, attemptStart := outcome{index: count}, time.Now()
		count++
		go func() {
			result.err = recoverPanic(func() (err error) {
				result.response, err = attempt(ctx, endpoints[result.index%len(endpoints)])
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
				if result.index%len(endpoints) != 0 {
					endpoints[0].penalize()
				}
				s.latency.observe(result.duration - min(transferTime, result.duration))
				s.metrics.callDuration.WithLabelValues(method).Observe(time.Since(start).Seconds())
				return result.response, nil
			}
			if status.Code(result.err) == codes.InvalidArgument {
				return zero, fmt.Errorf("metadata %s: %w", method, result.err)
			}
			lastError = result.err
			if result.index == count-1 {
				backoff, backoffEnd = transferTime, start
				next.Reset(min(retryDelay*time.Duration(1+count/len(endpoints)), hedgeDelay))
			}
		case <-next.C:
			next.Reset(hedgeDelay)
			if current := s.poller.getLeaderID(); current != leader {
				leader, backoff = current, transferTime
			} else if transferTime > 0 && time.Now().Before(backoffEnd) {
				continue
			} else {
				backoff *= 2
			}
			backoffEnd = time.Now().Add(backoff)
			s.metrics.extraAttempts.Inc()
			startAttempt()
		case <-ctx.Done():
			s.metrics.callFailures.WithLabelValues(method).Inc()
			return zero, fmt.Errorf("%w: %s after %d attempts: %w", kv.ErrUnavailable, method, count, errors.Join(ctx.Err(), lastError))
		}
	}
}
