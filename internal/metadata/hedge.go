package metadata

import (
	"context"
	"errors"
	"fmt"
	"sync"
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
	// unbudgetedRetryDelay applies once every attempt of a call has failed and the retryBudget is spent.
	unbudgetedRetryDelay = 300 * time.Millisecond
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

// retryBudget limits the extra attempts of all calls to one per successesPerRetry successful calls. Its
// reserve covers several elections. A group that is overloaded, or has no quorum, exhausts it.
type retryBudget struct {
	mutex sync.Mutex
	debt  int // In successful calls.
}

const successesPerRetry, reservedRetryCount = 5, 200

func (b *retryBudget) recordSuccess() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debt = max(b.debt-1, 0)
}

func (b *retryBudget) tryWithdraw() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.debt+successesPerRetry > reservedRetryCount*successesPerRetry {
		return false
	}
	b.debt += successesPerRetry
	return true
}

// callHedged returns the first answer to attempt. It starts another attempt on the next member
// whenever one fails or the hedge delay passes, and cycles through the members until callTimeout:
// a request that was forwarded to a failed leader is lost without an error, so only a new attempt
// ends the stall promptly. transferTime is the extra time that a large message needs. It doubles with
// each attempt under the same leader, or the copies of a slow message would crowd each other out.
//
// An extra attempt needs the retryBudget, except for one per member after a new leader was elected, and
// for a delayed one when no attempt is pending.
func callHedged[T any](ctx context.Context, s *Store, method string, transferTime time.Duration, attempt func(context.Context, *endpoint) (T, error)) (T, error) {
	type outcome struct {
		index    int
		endpoint *endpoint
		duration time.Duration
		response T
		err      error
	}
	var (
		zero         T
		lastError    error
		count        int
		pendingCount int
		exemptCount  int // Attempts that need no budget.
		lastStart    time.Time
	)
	start, endpoints, outcomes := time.Now(), s.rankEndpoints(), make(chan outcome)
	ctx, cancel := context.WithTimeout(ctx, callTimeout+4*transferTime)
	defer cancel()
	hedgeDelay := s.latency.getHedgeDelay()
	leader, backoff, backoffEnd := s.poller.getLeaderID(), transferTime, start.Add(hedgeDelay+transferTime)
	next := time.NewTimer(hedgeDelay)
	defer next.Stop()
	startAttempt := func() {
		result, attemptStart := outcome{index: count, endpoint: endpoints[count%len(endpoints)]}, time.Now()
		count, pendingCount, lastStart = count+1, pendingCount+1, attemptStart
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
				if result.endpoint != endpoints[0] {
					endpoints[0].penalize()
				}
				s.retries.recordSuccess()
				s.latency.observe(result.duration - min(transferTime, result.duration))
				s.metrics.callDuration.WithLabelValues(method).Observe(time.Since(start).Seconds())
				return result.response, nil
			}
			if status.Code(result.err) == codes.InvalidArgument {
				return zero, fmt.Errorf("metadata %s: %w", method, result.err)
			}
			lastError, pendingCount = result.err, pendingCount-1
			if result.index == count-1 {
				backoff, backoffEnd = transferTime, start
				next.Reset(min(retryDelay*time.Duration(1+count/len(endpoints)), hedgeDelay))
			}
		case <-next.C:
			next.Reset(hedgeDelay)
			current := s.poller.getLeaderID()
			hasLeaderChanged := current != leader
			if leader = current; hasLeaderChanged && leader != 0 {
				exemptCount = len(endpoints)
			}
			switch {
			case !hasLeaderChanged && transferTime > 0 && time.Now().Before(backoffEnd):
				continue
			case exemptCount > 0:
				exemptCount--
			case !s.retries.tryWithdraw() && (pendingCount > 0 || time.Since(lastStart) < unbudgetedRetryDelay):
				next.Reset(minHedgeDelay)
				continue
			}
			if backoff *= 2; hasLeaderChanged {
				backoff = transferTime
			}
			backoffEnd = time.Now().Add(backoff)
			s.metrics.extraAttempts.Inc()
			startAttempt()
		case <-ctx.Done():
			if time.Since(start) >= callTimeout { // Without a budget, no hedge would find a better member.
				endpoints[0].penalize()
			}
			s.metrics.callFailures.WithLabelValues(method).Inc()
			return zero, fmt.Errorf("%w: %s after %d attempts: %w", kv.ErrUnavailable, method, count, errors.Join(ctx.Err(), lastError))
		}
	}
}
