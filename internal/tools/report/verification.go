package report

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// Verification says what became of the workers with wrong pictures.
type Verification struct {
	WrongWorkerCount   int `json:"wrong_workers"`
	RemovedWrongCount  int `json:"wrong_workers_removed"`
	RemovedHonestCount int `json:"honest_workers_removed"`
	// WrongResultCount includes the few accepted slices whose job then missed its deadline.
	WrongResultCount  int64   `json:"wrong_results_published"`
	RemovalSecondsMax float64 `json:"removal_seconds_max"` // From turning wrong.
	// Workers is in the order of removal.
	Workers []VerifiedWorker `json:"workers"`
}

// VerifiedWorker is a worker that was wrong or removed.
type VerifiedWorker struct {
	Name             string  `json:"name"`
	IsWrong          bool    `json:"wrong"`
	WrongFromSecond  float64 `json:"wrong_from_second"`
	RemovedAtSecond  float64 `json:"removed_at_second,omitempty"`
	WrongResultCount int64   `json:"wrong_results_published"`
}

func buildVerification(faults []history.WorkerFault) *Verification {
	if len(faults) == 0 {
		return nil
	}
	v := &Verification{}
	for _, fault := range faults {
		v.Workers = append(v.Workers, VerifiedWorker{
			Name: fault.Worker, IsWrong: fault.IsWrong, WrongFromSecond: fault.WrongFrom.Seconds(),
			RemovedAtSecond: fault.RemovedAt.Seconds(), WrongResultCount: fault.WrongResultCount,
		})
		if !fault.IsWrong || (fault.RemovedAt > 0 && fault.RemovedAt < fault.WrongFrom) {
			v.RemovedHonestCount++
			continue
		}
		v.WrongWorkerCount++
		v.WrongResultCount += fault.WrongResultCount
		if fault.RemovedAt > 0 {
			v.RemovedWrongCount++
			v.RemovalSecondsMax = max(v.RemovalSecondsMax, (fault.RemovedAt - fault.WrongFrom).Seconds())
		}
	}
	slices.SortFunc(v.Workers, func(a, b VerifiedWorker) int {
		return cmp.Or(cmp.Compare(a.RemovedAtSecond, b.RemovedAtSecond), cmp.Compare(a.Name, b.Name))
	})
	return v
}

func (v *Verification) listFigures() []figure {
	if v == nil {
		return nil
	}
	return []figure{
		{"wrong_results_published", fmt.Sprint(v.WrongResultCount)},
		{"wrong_workers_removed", fmt.Sprintf("%d of %d", v.RemovedWrongCount, v.WrongWorkerCount)},
		{"removal_seconds_max", fmt.Sprintf("%.1f", v.RemovalSecondsMax)},
		{"honest_workers_removed", fmt.Sprint(v.RemovedHonestCount)},
	}
}
