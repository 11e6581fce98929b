package verification

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pool is workers that each publish a result every 2 s. A wrong worker also inverts its verdicts.
type pool struct {
	*Policy
	now           time.Duration
	count         int
	isWrong       map[WorkerID]bool
	removedAt     map[WorkerID]time.Duration
	checkTimes    map[WorkerID][]time.Duration
	verdictCounts map[WorkerID]int
}

func newPool(workerCount int) *pool {
	p := &pool{
		Policy: New(rand.New(rand.NewPCG(1, 2))), isWrong: map[WorkerID]bool{}, removedAt: map[WorkerID]time.Duration{}, checkTimes: map[WorkerID][]time.Duration{},
		verdictCounts: map[WorkerID]int{},
	}
	p.addWorkers(workerCount)
	return p
}

func (p *pool) addWorkers(count int) {
	for range count {
		p.count++
		p.AddWorker(WorkerID(p.count), fmt.Sprint(p.count))
	}
}

func (p *pool) runFor(duration time.Duration) {
	const resultInterval = 2 * time.Second
	for end := p.now + duration; p.now < end; {
		for _, index := range p.random.Perm(p.count) {
			p.now += resultInterval / time.Duration(p.count)
			p.publishResult(WorkerID(index + 1))
		}
	}
}

func (p *pool) publishResult(id WorkerID) {
	check := p.StartCheck(p.now, id)
	if check == nil {
		return
	}
	p.checkTimes[id] = append(p.checkTimes[id], p.now)
	for round := check.StartRound(); round.Count > 0; round = check.StartRound() {
		for _, verifier := range p.SelectVerifiers(p.now, round, func(WorkerID) bool { return true }) {
			isWrong := p.isWrong[id] != p.isWrong[verifier]
			p.verdictCounts[verifier]++
			check.RecordVerdict(Verdict{Verifier: p.workersByID[verifier].name, IsRight: !isWrong, IsWrong: isWrong})
		}
	}
	if p.FinishCheck(p.now, check) == OutcomeWrong {
		p.RemoveWorker(id)
		p.removedAt[id] = p.now
	}
}

func TestWrongWorkersAreRemovedAndNoOthers(t *testing.T) {
	for _, workerCount := range []int{3, 4, 20, 2000} {
		p := newPool(workerCount)
		p.runFor(time.Minute)
		require.Equal(t, workerCount, p.CountVerified())
		start := p.now
		for id := range max(1, workerCount/20) { // Workers that joined together fail together.
			p.isWrong[WorkerID(id+1)] = true
		}
		p.runFor(5 * time.Minute)
		require.Len(t, p.removedAt, len(p.isWrong), "%d workers", workerCount)
		for id := range p.isWrong {
			require.Less(t, p.removedAt[id]-start, time.Minute)
			require.Greater(t, p.removedAt[id], start)
		}
	}
}

func TestWrongVerifierDoesNotProtectAWrongWorker(t *testing.T) {
	for seed := range uint64(200) {
		p := newPool(12)
		p.random = rand.New(rand.NewPCG(seed, 0))
		p.runFor(Interval + time.Duration(p.random.Int64N(int64(Interval))))
		p.isWrong[1], p.isWrong[2] = true, true
		p.runFor(45 * time.Second) // Of the promised 60 s, the rest is for the verdicts, which take no time here.
		require.Contains(t, p.removedAt, WorkerID(1), "seed %d", seed)
		require.Contains(t, p.removedAt, WorkerID(2), "seed %d", seed)
	}
}

func TestConcurrentChecksGiveNoMutualApproval(t *testing.T) {
	p := newPool(12)
	first, second := p.StartCheck(0, 1), p.StartCheck(0, 2)
	first.RecordVerdict(Verdict{Verifier: p.workersByID[2].name, IsRight: true})
	second.RecordVerdict(Verdict{Verifier: p.workersByID[1].name, IsRight: true})
	p.FinishCheck(time.Second, first)
	p.FinishCheck(time.Second, second)
	require.Equal(t, 1, p.CountVerified())
	repeated := p.StartCheck(time.Second+retryDelay, 2)
	require.NotNil(t, repeated)
	require.Contains(t, repeated.StartRound().Excluded, p.workersByID[1].name)
}

func TestTwoWorkersVerifyEachOther(t *testing.T) {
	p := newPool(2)
	p.runFor(2 * time.Second)
	require.Equal(t, 2, p.CountVerified())
}

func TestTwoWorkersCannotRemoveEachOther(t *testing.T) {
	p := newPool(MinWorkerCount - 1)
	p.isWrong[1] = true
	p.runFor(5 * time.Minute)
	require.Empty(t, p.removedAt)
	require.Zero(t, p.CountVerified())
}

func TestChecksAreRareAndIrregular(t *testing.T) {
	p := newPool(100)
	p.runFor(20 * Interval)
	intervals := map[time.Duration]bool{}
	for _, times := range p.checkTimes {
		require.InDelta(t, 20, len(times), 3)
		intervals[(times[2] - times[1]).Round(time.Second)] = true
	}
	require.Greater(t, len(intervals), 8)
}

func TestNewWorkersAreCheckedFirstAtALimitedRate(t *testing.T) {
	p := newPool(1000)
	p.runFor(time.Minute)
	p.addWorkers(1)
	p.runFor(time.Second)
	require.Len(t, p.checkTimes[1001], 1, "the first result is checked")

	p.addWorkers(1000)
	p.runFor(time.Second)
	require.Less(t, p.CountVerified(), 1600)
	p.runFor(Interval / 3)
	require.Equal(t, 2001, p.CountVerified())
}

func TestOneNameHasOneVerdict(t *testing.T) {
	p := newPool(1)
	for id := WorkerID(2); id <= 5; id++ {
		p.AddWorker(id, "twin")
	}
	require.Len(t, p.SelectVerifiers(0, Round{Count: 5, Excluded: []string{"1"}}, func(WorkerID) bool { return true }), 1)
	check := p.StartCheck(0, 1)
	require.Nil(t, p.StartCheck(0, 1), "a check is running")
	for _, name := range []string{"1", "twin", "twin"} {
		check.RecordVerdict(Verdict{Verifier: name, IsWrong: true})
	}
	require.Equal(t, OutcomeDisputed, p.FinishCheck(0, check))
}

func TestInconclusiveCheckIsRepeatedWithBackoff(t *testing.T) {
	p := newPool(3)
	for _, delay := range []time.Duration{retryDelay, 2 * retryDelay, 4 * retryDelay, 8 * retryDelay, Interval, Interval} {
		check := p.StartCheck(p.now, 1)
		require.NotNil(t, check)
		check.RecordVerdict(Verdict{Verifier: "2"})
		require.Equal(t, OutcomeInconclusive, p.FinishCheck(p.now, check))
		p.now += delay
		require.Nil(t, p.StartCheck(p.now-1, 1))
	}
}

func TestApproversAreIndexedAndForgotten(t *testing.T) {
	const workerCount = 40
	p := newPool(workerCount)
	p.runFor(3 * Interval)
	require.NotEmpty(t, p.workersByApprover)
	for id := range WorkerID(workerCount) {
		approvedCount := 0
		for _, w := range p.workersByID {
			require.Equal(t, w.approver != "", slices.Contains(p.workersByApprover[w.approver], w))
			approvedCount += min(1, len(w.approver))
		}
		require.Len(t, slices.Concat(slices.Collect(maps.Values(p.workersByApprover))...), approvedCount)
		p.RemoveWorker(id + 1)
	}
	require.Empty(t, p.workersByApprover)
}

func BenchmarkLossOf8000Of17000Workers(b *testing.B) {
	for b.Loop() {
		p := newPool(17_000)
		for id := range WorkerID(8000) {
			p.RemoveWorker(id + 1)
		}
	}
}
