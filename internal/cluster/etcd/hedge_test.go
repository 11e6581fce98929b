package etcd

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

// scriptedClient makes hedged calls in virtual time, to members whose answers a test defines.
type scriptedClient struct {
	*Store
	attemptCount atomic.Int64
}

func runScriptedClient(t *testing.T, test func(*testing.T, *scriptedClient)) {
	options := serverSpec{Name: "client", Members: createSpecs(t, 3)[0].Members}.buildOptions()
	synctest.Test(t, func(t *testing.T) {
		store, err := New(options)
		require.NoError(t, err)
		defer store.Close()
		c := &scriptedClient{Store: store}
		c.setLeader(0)
		test(t, c)
	})
}

func (c *scriptedClient) setLeader(leaderIndex int) {
	c.poller.mutex.Lock()
	defer c.poller.mutex.Unlock()
	for index, member := range c.options.Members {
		c.poller.latest[member.Name] = &report{
			Name: member.Name, State: StateRunning, IsCaughtUp: true, ID: memberID(index + 1), LeaderID: memberID(leaderIndex + 1),
		}
	}
}

func (c *scriptedClient) call(answer func(context.Context, *endpoint) error) (duration time.Duration, err error) {
	start := time.Now()
	_, err = callHedged(c.ctx, c.Store, "get", 0, func(ctx context.Context, e *endpoint) (struct{}, error) {
		c.attemptCount.Add(1)
		return struct{}{}, answer(ctx, e)
	})
	return time.Since(start), err
}

// measureAttemptsPerCall returns the mean of a steady state, after the first calls have spent the budget.
func (c *scriptedClient) measureAttemptsPerCall(answer func(context.Context, *endpoint) error) float64 {
	const callCount = 200
	for range 2 {
		c.attemptCount.Store(0)
		for range callCount {
			_, _ = c.call(answer)
		}
	}
	return float64(c.attemptCount.Load()) / callCount
}

func answerAfter(latency time.Duration) func(context.Context, *endpoint) error {
	return func(ctx context.Context, _ *endpoint) error {
		select {
		case <-time.After(latency):
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func TestOverloadedGroupGetsFewExtraAttempts(t *testing.T) {
	for name, test := range map[string]struct {
		answer      func(context.Context, *endpoint) error
		maxAttempts float64
	}{
		"no answer":    {answerAfter(time.Hour), 1},
		"slow answers": {answerAfter(2 * time.Second), 1.21},
		"refusals":     {func(context.Context, *endpoint) error { return errors.New("too many requests") }, 11},
	} {
		t.Run(name, func(t *testing.T) {
			runScriptedClient(t, func(t *testing.T, c *scriptedClient) {
				require.LessOrEqual(t, c.measureAttemptsPerCall(test.answer), test.maxAttempts)
			})
		})
	}
}

func TestCallOutlastsAnElectionWithoutDelay(t *testing.T) {
	const electionDuration = 950 * time.Millisecond
	for name, isBudgetSpent := range map[string]bool{"healthy": false, "after an overload": true} {
		t.Run(name, func(t *testing.T) {
			runScriptedClient(t, func(t *testing.T, c *scriptedClient) {
				if isBudgetSpent {
					c.measureAttemptsPerCall(answerAfter(time.Hour))
					time.AfterFunc(electionDuration, func() { c.setLeader(2) }) // A healthy client needs no report.
				}
				start := time.Now()
				duration, err := c.call(func(ctx context.Context, e *endpoint) error {
					if time.Since(start) < electionDuration || e == c.endpoints[0] {
						return answerAfter(time.Hour)(ctx, e)
					}
					return nil
				})
				require.NoError(t, err)
				require.LessOrEqual(t, duration, electionDuration+2*minHedgeDelay)
			})
		})
	}
}

func TestClientWithoutBudgetLeavesASilentMember(t *testing.T) {
	runScriptedClient(t, func(t *testing.T, c *scriptedClient) {
		c.measureAttemptsPerCall(answerAfter(time.Hour))
		time.Sleep(penaltyDuration)
		answer := func(ctx context.Context, e *endpoint) error {
			if e == c.endpoints[0] {
				return answerAfter(time.Hour)(ctx, e)
			}
			return nil
		}
		_, err := c.call(answer)
		require.ErrorIs(t, err, kv.ErrUnavailable)
		_, err = c.call(answer)
		require.NoError(t, err)
	})
}
