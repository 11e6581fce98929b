package verification

import (
	"slices"
	"time"
)

const (
	// minAgreeingCount verifiers must find a result wrong before its worker is removed.
	minAgreeingCount = 2
	// Wrong workers are verifiers too. If 5% of them accuse falsely, two would agree in one check of
	// 400, which is 25 times a minute among 5,000 workers. So panelSize more verifiers are asked, and the
	// accusers must be minMajority times as many as the others: one check in 700,000 then ends wrongly.
	panelSize   = 5
	minMajority = 4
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

// Check collects the verdicts on one result.
type Check struct {
	// Seed selects the frames. It is not negative.
	Seed int64

	startedAt              time.Duration
	suspect                WorkerID
	participants           []string // The suspect and the verifiers so far.
	approvedNames          []string // The workers whose approver is the suspect.
	approver               string   // The latest verifier that found the result right.
	roundCount             int
	rightCount, wrongCount int
}

// StartRound returns how many verifiers to ask next, or 0 at the end, and the names that may not be among them.
func (c *Check) StartRound() (count int, excluded []string) {
	switch c.roundCount++; {
	case c.roundCount == 1:
		return 1, slices.Concat(c.participants, c.approvedNames) // Two wrong workers would approve each other.
	case c.roundCount == 2 && len(c.participants) == 1 && len(c.approvedNames) > 0:
		count, c.roundCount, c.approvedNames = 1, 1, nil // There is no other verifier.
	case c.roundCount == 2 && c.wrongCount > 0:
		count = panelSize
	}
	return count, slices.Clone(c.participants)
}

// RecordVerdict ignores a verdict of the suspect, and a second one under the same name.
func (c *Check) RecordVerdict(verdict Verdict) {
	if slices.Contains(c.participants, verdict.Verifier) {
		return
	}
	c.participants = append(c.participants, verdict.Verifier)
	if verdict.IsWrong {
		c.wrongCount++
	} else if verdict.IsRight {
		c.rightCount, c.approver = c.rightCount+1, verdict.Verifier
	}
}

func (c *Check) getOutcome() Outcome {
	switch {
	case c.wrongCount >= max(minAgreeingCount, minMajority*c.rightCount):
		return OutcomeWrong
	case c.rightCount > c.wrongCount:
		return OutcomeRight
	case c.wrongCount > 0:
		return OutcomeDisputed
	}
	return OutcomeInconclusive
}
