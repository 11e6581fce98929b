package verification

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// addPool adds workers of one pool, and returns their IDs.
func (p *pool) addPool(poolName string, count int) (ids []WorkerID) {
	for range count {
		p.count++
		ids = append(ids, WorkerID(p.count))
		p.AddWorker(WorkerID(p.count), fmt.Sprintf("%s/%d", poolName, p.count))
	}
	return ids
}

// recordVerdicts takes the pool of each verifier as a letter.
func recordVerdicts(check *Check, accusingPools, approvingPools string) {
	for index, poolName := range accusingPools + approvingPools {
		isWrong := index < len(accusingPools)
		check.RecordVerdict(Verdict{Verifier: fmt.Sprintf("%c/%d", poolName, index), IsWrong: isWrong, IsRight: !isWrong})
	}
}

func TestAPoolHasOneVoteOnTheWorkersOfOthers(t *testing.T) {
	for name, test := range map[string]struct {
		accusingPools, approvingPools string // The suspect is in pool s.
		expected                      Outcome
	}{
		"one pool supplies the whole panel":      {accusingPools: "aaaaaa", expected: OutcomeDisputed},
		"its names do not outvote another pool":  {accusingPools: "aaaaab", approvingPools: "c", expected: OutcomeDisputed},
		"two pools agree":                        {accusingPools: "ab", expected: OutcomeWrong},
		"a pool votes with its majority":         {accusingPools: "aab", approvingPools: "a", expected: OutcomeWrong},
		"a divided pool has no vote":             {accusingPools: "ab", approvingPools: "a", expected: OutcomeDisputed},
		"the suspect's pool confirms another":    {accusingPools: "as", expected: OutcomeWrong},
		"the suspect's pool removes its worker":  {accusingPools: "ss", expected: OutcomeWrong},
		"the suspect's pool cannot veto two":     {accusingPools: "ab", approvingPools: "ssss", expected: OutcomeWrong},
		"the suspect's pool cannot outvote one":  {accusingPools: "a", approvingPools: "sssss", expected: OutcomeDisputed},
		"a third pool decides between two":       {accusingPools: "aaa", approvingPools: "bs", expected: OutcomeRight},
		"the only pool outvotes a false accuser": {accusingPools: "s", approvingPools: "sssss", expected: OutcomeRight},
	} {
		p := newPool(0)
		check := p.StartTrialCheck("s/suspect")
		recordVerdicts(check, test.accusingPools, test.approvingPools)
		require.Equal(t, test.expected, p.FinishCheck(0, check), name)
	}
}

func TestManyNamesOfOneTokenRemoveNoOtherWorkerAndSaveNoneOfTheirOwn(t *testing.T) {
	for seed := range uint64(20) {
		p := newPool(0)
		p.random = rand.New(rand.NewPCG(seed, 0))
		honest := append(p.addPool("ci", 5), p.addPool("batch", 5)...)
		hostile := p.addPool("hostile", 40)
		for _, id := range hostile {
			p.isWrong[id] = true
		}
		p.runFor(5 * time.Minute)
		for _, id := range honest {
			require.NotContains(t, p.removedAt, id, "seed %d", seed)
		}
		require.Len(t, p.removedAt, len(hostile), "seed %d", seed)
	}
}

func TestWrongWorkersOfSeveralPoolsAreRemovedInTime(t *testing.T) {
	for _, sizes := range [][]int{{2, 2}, {1, 1, 1}, {3, 200}, {200, 200}, {200, 200, 200}} {
		p := newPool(0)
		var wrong []WorkerID
		for index, size := range sizes {
			count := size / 20
			if index == 0 {
				count = max(count, 1)
			}
			wrong = append(wrong, p.addPool(fmt.Sprint("pool", index), size)[:count]...)
		}
		p.runFor(time.Minute)
		for _, id := range wrong {
			p.isWrong[id] = true
		}
		p.runFor(time.Minute)
		require.Len(t, p.removedAt, len(wrong), "pools of %v", sizes)
		p.runFor(5 * time.Minute)
		for id := range p.removedAt {
			require.Contains(t, wrong, id, "pools of %v", sizes)
		}
	}
}

func TestLargePoolDoesNotFillASmallOneWithChecks(t *testing.T) {
	const duration = 10 * Interval
	p := newPool(0)
	small := p.addPool("small", 1)[0]
	p.addPool("large", 1000)
	p.runFor(duration)
	require.InDelta(t, int(duration/minForeignCheckInterval), p.verdictCounts[small], 4)
}

func TestPanelOfOnePoolIsFollowedByOneWithoutIt(t *testing.T) {
	check := newPool(0).StartTrialCheck("s/suspect")
	for _, count := range []int{1, 1 + panelSize} {
		require.Empty(t, check.StartRound().ExcludedPools)
		recordVerdicts(check, strings.Repeat("a", count), "")
	}
	round := check.StartRound()
	require.Equal(t, panelSize, round.Count)
	require.Equal(t, []string{"a"}, round.ExcludedPools)
	require.Equal(t, "s/suspect", check.StartRound().Suspect)
	require.Zero(t, check.StartRound().Count)
}

func TestOnlyWorkerOfAPoolIsRemovedByOneOtherPoolOnlyIfItAdmitsTheFault(t *testing.T) {
	for ownVerdict, expected := range map[Verdict]Outcome{{IsWrong: true}: OutcomeWrong, {IsRight: true}: OutcomeDisputed, {}: OutcomeDisputed} {
		p := newPool(0)
		suspect := p.addPool("ci", 1)[0]
		p.addPool("default", 3)
		check := p.StartCheck(0, suspect)
		for round := check.StartRound(); round.Count > 0; round = check.StartRound() {
			for _, id := range p.SelectVerifiers(0, round, func(WorkerID) bool { return true }) {
				verdict := Verdict{IsWrong: true}
				if id == suspect {
					verdict = ownVerdict
				}
				verdict.Verifier = p.workersByID[id].name
				check.RecordVerdict(verdict)
			}
		}
		require.Equal(t, expected, p.FinishCheck(0, check), "%+v", ownVerdict)
	}
}

func TestCountVoters(t *testing.T) {
	for names, expected := range map[string]int{"": 0, "a/1 a/2 a/2": 2, "a/1 a/2 a/3": 3, "a/1 b/1 b/2 b/3": 2, "a/1 a/2 b/1 b/2": 3, "a/1 b/1 c/1": 3} {
		require.Equal(t, expected, CountVoters(strings.Fields(names)), names)
	}
}

func TestWorkerThatDeniesItsFaultIsReportedUntilItIsRight(t *testing.T) {
	p := newPool(0)
	suspect := p.addPool("ci", 1)[0]
	p.addPool("default", 3)
	p.runFor(time.Minute)
	require.Empty(t, p.ListDisputes())
	p.isWrong[suspect] = true
	p.runFor(time.Minute)
	require.Empty(t, p.removedAt)
	require.Contains(t, p.ListDisputes(), Dispute{Worker: "ci/1", AccusingPools: []string{"default"}})
	delete(p.isWrong, suspect)
	p.runFor(time.Minute)
	require.Empty(t, p.ListDisputes())
}
