package verification

import (
	"maps"
	"slices"
)

// minReportedDisputeCount keeps one false accusation from being reported. A disputed check is repeated within seconds.
const minReportedDisputeCount = 2

// Dispute is a worker whose pictures are repeatedly called wrong, by too few votes to remove it.
type Dispute struct {
	Worker        string   `json:"worker"` // POOL/NAME.
	AccusingPools []string `json:"accusing_pools"`
}

// disputeRecord covers the checks of a worker since the last that ended with OutcomeRight.
type disputeRecord struct {
	count         int
	accusingPools []string // Of the latest disputed check.
}

func (r *disputeRecord) addCheck(check *Check) {
	r.count++
	r.accusingPools = slices.DeleteFunc(slices.Sorted(maps.Keys(check.verdictsByPool)), func(pool string) bool { return check.verdictsByPool[pool].wrongCount == 0 })
}

// ListDisputes returns those of the attached workers, in no order. Only an operator can decide them.
func (p *Policy) ListDisputes() (disputes []Dispute) {
	for w := range p.iterateWorkers {
		if w.disputes.count >= minReportedDisputeCount {
			disputes = append(disputes, Dispute{Worker: w.name, AccusingPools: w.disputes.accusingPools})
		}
	}
	return disputes
}
