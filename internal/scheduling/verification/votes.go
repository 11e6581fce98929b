package verification

import (
	"slices"
	"strings"
)

// A worker's name is "POOL/NAME". The join token determines the pool, and the worker chooses the rest. So a pool has one
// vote on another pool's worker, however many names it uses. Names count only within the suspect's own pool, and only for
// a removal: whoever has that pool's token can have any of its names quarantined anyway, by sending invalid data under it.

const (
	// minAgreeingCount votes must call a result wrong before its worker is removed.
	minAgreeingCount = 2
	// Wrong workers are verifiers too. If 5% of them accuse falsely, two would agree in one check of
	// 400, which is 25 times a minute among 5,000 workers. So panelSize more verifiers are asked, and the
	// accusers must be minMajority times as many as the others: one check in 700,000 then ends wrongly.
	panelSize   = 5
	minMajority = 4
)

func getPool(name string) string { return name[:max(0, strings.IndexByte(name, '/'))] }

// tally counts verdicts or votes.
type tally struct{ rightCount, wrongCount int }

func (t tally) add(other tally) tally {
	return tally{rightCount: t.rightCount + other.rightCount, wrongCount: t.wrongCount + other.wrongCount}
}

// getMajority returns one vote, or none after a tie.
func (t tally) getMajority() (vote tally) {
	if t.rightCount > t.wrongCount {
		vote.rightCount = 1
	} else if t.wrongCount > t.rightCount {
		vote.wrongCount = 1
	}
	return vote
}

func (t tally) isConviction() bool {
	return t.wrongCount >= max(minAgreeingCount, minMajority*t.rightCount)
}

// countVotes returns the votes of the other pools, and of the workers of the suspect's pool.
func (c *Check) countVotes() (otherPools, ownPool tally) {
	for pool, verdicts := range c.verdictsByPool {
		if pool != c.pool {
			otherPools = otherPools.add(verdicts.getMajority())
		}
	}
	return otherPools, c.verdictsByPool[c.pool]
}

// getOutcome lets the suspect's pool neither prevent a removal that other pools agree on, nor outvote their accusation.
func (c *Check) getOutcome() Outcome {
	otherPools, ownPool := c.countVotes()
	switch all := otherPools.add(ownPool); {
	case otherPools.isConviction() || all.isConviction():
		return OutcomeWrong
	case all.rightCount > all.wrongCount && otherPools.rightCount >= otherPools.wrongCount:
		return OutcomeRight
	case c.isAccused:
		return OutcomeDisputed
	}
	return OutcomeInconclusive
}

// CountVoters returns 1 plus the votes that the named workers have on the one among them that can get the fewest, or 0
// without names. Each can be removed without its own admission if that is at least MinWorkerCount.
func CountVoters(names []string) int {
	sizes := map[string]int{}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		sizes[getPool(name)]++
	}
	count := len(names)
	for _, size := range sizes {
		count = min(count, size+len(sizes)-1)
	}
	return count
}
