package dispatch

import (
	"maps"
	"slices"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
)

// Status describes one server's workers and queue.
type Status struct {
	// SessionCount includes the workers that Load leaves out: silent, leaving, or without a slot.
	SessionCount int                    `json:"session_count"`
	Load         scheduler.Load         `json:"load"`
	Pools        []scheduler.PoolStatus `json:"pools"`
	Line         shedding.Line          `json:"line"`
	// VerifiedCount is the number of workers whose latest checked result was right.
	VerifiedCount int `json:"verified_count"`
	// Quarantined lists the workers whose quarantine this server keeps, and Quarantines adds the remaining times.
	Quarantined []WorkerName `json:"quarantined,omitempty"`
	Quarantines []Quarantine `json:"quarantines,omitempty"`
}

// GetStatus returns the current status. Its cost is linear in the number of workers.
func (d *Dispatcher) GetStatus() Status {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.trackerMutex.Lock()
	line := d.tracker.GetLine()
	d.trackerMutex.Unlock()
	return Status{
		SessionCount:  len(d.sessions),
		Load:          d.scheduler.GetLoad(monotonic.Now()),
		Pools:         d.scheduler.GetPools(),
		Line:          line,
		VerifiedCount: d.verification.CountVerified(),
		Quarantined:   slices.Collect(maps.Keys(d.quarantine.endTimes)),
		Quarantines:   d.quarantine.listRemaining(monotonic.Now()),
	}
}

// BuildReport returns the server's report to the controller. It must be called every
// shedding.ReportInterval even without a controller, because it also sheds locally.
func (d *Dispatcher) BuildReport() shedding.Report {
	view, _ := d.options.Membership.GetView()
	condition := shedding.Condition{Draining: checkAvailability(view) != nil, Weight: view.GetSelf().GetWeight()}
	if d.options.GetSaturation != nil {
		condition.Saturation = d.options.GetSaturation()
	}
	d.mutex.Lock()
	load := d.scheduler.GetLoad(monotonic.Now())
	d.mutex.Unlock()
	d.trackerMutex.Lock()
	defer d.trackerMutex.Unlock()
	if d.options.GetEfforts != nil {
		d.tracker.SetEfforts(d.options.GetEfforts())
	}
	return d.tracker.BuildReport(monotonic.Now(), view.Self, condition, load)
}

// ApplyDirective adopts the controller's cut line and starts its worker moves.
func (d *Dispatcher) ApplyDirective(directive shedding.Directive) {
	view, _ := d.options.Membership.GetView()
	d.trackerMutex.Lock()
	d.tracker.ApplyDirective(directive)
	isRecovering := d.tracker.IsRecovering(monotonic.Now())
	d.trackerMutex.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := monotonic.Now()
	if isRecovering {
		d.scheduler.ResetSaturatedEstimates(now)
	}
	d.scheduler.AdoptPrior(directive.Prior)
	for _, move := range directive.Moves {
		if target, _ := view.FindServer(move.To); target.IsEligible() {
			d.scheduler.ReleaseWorkers(now, move.To, move.Capacity)
		}
	}
}
