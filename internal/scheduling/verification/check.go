package verification

import (
	"maps"
	"slices"
	"time"
)

// Verdict is one verifier's finding.
type Verdict struct {
	Verifier string `json:"verifier"`
	// At most one of these is set. Neither is if the verifier failed, left or could not tell.
	IsRight bool `json:"is_right,omitempty"`
	IsWrong bool `json:"is_wrong,omitempty"`
}

// Outcome is the result of a check, and a label of its metric.
type Outcome string

// The outcomes.
const (
	OutcomeRight        Outcome = "right"
	OutcomeWrong        Outcome = "wrong"
	OutcomeDisputed     Outcome = "disputed" // Accused, but by too few. The worker's next result is checked.
	OutcomeInconclusive Outcome = "inconclusive"
)

// suspectRound follows the first verdict and two panels.
const suspectRound = 4

// Check collects the verdicts on one result.
type Check struct {
	// Seed selects the frames. It is not negative.
	Seed int64

	startedAt      time.Duration
	suspect        WorkerID
	pool           string   // The suspect's.
	lastPool       string   // As in Round, for the first verdict.
	participants   []string // The suspect and the verifiers so far.
	approvedNames  []string // The workers whose approver was the suspect at startedAt.
	approver       string   // The latest verifier that found the result right.
	roundCount     int
	verdictsByPool map[string]tally
	isRepeated     bool // The first round has been repeated without excluding approvedNames.
	isAccused      bool // A verdict says that the result is wrong.
}

// StartRound returns the verifiers to ask next. Their Count is 0 at the end.
func (c *Check) StartRound() Round {
	round := Round{Excluded: slices.Clone(c.participants), SuspectPool: c.pool, LastPool: c.pool}
	otherPools, ownPool := c.countVotes()
	switch c.roundCount++; {
	case c.roundCount == 1:
		round.Count, round.LastPool = 1, c.lastPool
		round.Excluded = append(round.Excluded, c.approvedNames...) // Two wrong workers would approve each other.
	case c.roundCount == 2 && len(c.participants) == 1 && len(c.approvedNames) > 0 && !c.isRepeated:
		round.Count = 1 // There is no other verifier.
		c.roundCount, c.isRepeated = 1, true
	case c.roundCount == 2 && c.isAccused:
		round.Count = panelSize
	case c.roundCount == 3 && otherPools == tally{wrongCount: 1} && c.getOutcome() != OutcomeWrong:
		// One server's workers have filled the panel. Other servers may have pools that have not voted.
		round.Count, round.ExcludedPools = panelSize, slices.Sorted(maps.Keys(c.verdictsByPool))
	case c.roundCount == suspectRound && otherPools == tally{wrongCount: 1} && ownPool == tally{}:
		// No other worker can cast the vote of the suspect's pool. A machine that is faulty, and not hostile, admits its fault.
		round.Count, round.Suspect = 1, c.getSuspectName()
	}
	return round
}

func (c *Check) getSuspectName() string { return c.participants[0] }

// RecordVerdict ignores a second verdict under the same name, and one of the suspect unless that is the admission which the last round asks for.
func (c *Check) RecordVerdict(verdict Verdict) {
	isAdmission := c.roundCount == suspectRound && verdict.Verifier == c.getSuspectName() && verdict.IsWrong
	if slices.Contains(c.participants, verdict.Verifier) && !isAdmission {
		return
	}
	c.participants = append(c.participants, verdict.Verifier)
	pool := getPool(verdict.Verifier)
	if verdict.IsWrong {
		c.verdictsByPool[pool], c.isAccused = c.verdictsByPool[pool].add(tally{wrongCount: 1}), true
	} else if verdict.IsRight {
		c.verdictsByPool[pool], c.approver = c.verdictsByPool[pool].add(tally{rightCount: 1}), verdict.Verifier
	}
}
