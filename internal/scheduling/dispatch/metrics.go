package dispatch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

type metrics struct {
	results         *prometheus.CounterVec
	acceptedResults prometheus.Counter
	endedSessions   *prometheus.CounterVec
	checks          *prometheus.CounterVec
	thumbnails      *prometheus.CounterVec
}

func newMetrics(d *Dispatcher) *metrics {
	factory := promauto.With(d.options.Registerer)
	m := &metrics{
		results: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sparecast_results_total",
			Help: "Result uploads by outcome: accepted, closed (late), invalid, oversized, interrupted, refused or unavailable.",
		}, []string{"outcome"}),
		endedSessions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sparecast_worker_sessions_ended_total",
			Help: "Worker sessions by the reason for their end: disconnected, silent, moved, released, revoked, quarantined or reconfigured.",
		}, []string{"reason"}),
		thumbnails: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sparecast_thumbnails_total",
			Help: "Thumbnails by outcome: accepted, shed, invalid, interrupted, refused or unavailable.",
		}, []string{"outcome"}),
		checks: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sparecast_picture_checks_total",
			Help: "Published results that other workers compared with their source, by outcome: right, wrong, disputed or inconclusive.",
		}, []string{"outcome"}),
	}
	m.acceptedResults = m.results.WithLabelValues("accepted")
	if d.options.Registerer != nil {
		d.options.Registerer.MustRegister(schedulerCollector{d})
	}
	return m
}

// schedulerCollector reads all of the scheduler's values under one acquisition of the mutex.
type schedulerCollector struct{ dispatcher *Dispatcher }

func (c schedulerCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c schedulerCollector) Collect(samples chan<- prometheus.Metric) {
	d := c.dispatcher
	d.mutex.Lock()
	counters, load := d.scheduler.GetCounters(), d.scheduler.GetLoad(monotonic.Now())
	quarantinedCount := len(d.quarantine.endTimes)
	d.mutex.Unlock()

	addCounter := func(name, help string, value uint64) {
		samples <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, float64(value))
	}
	addGauge := func(name, help string, value int) {
		samples <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, float64(value))
	}
	addCounter("sparecast_jobs_added_total", "Jobs given to the scheduler.", counters.AddedJobs)
	addCounter("sparecast_jobs_assigned_total", "Bundles leased to workers, including retries and hedges.", counters.Assignments)
	addCounter("sparecast_slices_assigned_total", "Leases of a time slice of a segment.", counters.Slices)
	addCounter("sparecast_jobs_retried_total", "Leases that replace a lost or failed attempt.", counters.Retries)
	addCounter("sparecast_jobs_hedged_total", "Leases that duplicate an attempt that may be late.", counters.Hedges)
	addCounter("sparecast_jobs_abandoned_total", "Jobs that no worker could finish in time.", counters.AbandonedJobs)
	addCounter("sparecast_jobs_delegated_total", "Jobs sent to another server's workers, in a small pool or while this server has none.", counters.DelegatedJobs)
	addCounter("sparecast_jobs_input_rejected_total", "Jobs whose source no encoder could process.", counters.RejectedInputs)
	addCounter("sparecast_leases_expired_total", "Leases ended by a worker's silence.", counters.ExpiredLeases)
	addCounter("sparecast_attempts_failed_total", "Attempts that a worker reported as failed.", counters.FailedAttempts)
	addCounter("sparecast_attempts_aborted_total", "Attempts cancelled because they would miss their deadline.", counters.AbortedAttempts)
	addCounter("sparecast_attempts_preempted_total", "Attempts cancelled in favour of the lowest rendition.", counters.Preemptions)
	addCounter("sparecast_attempts_contradicting_total", "Attempts that took far longer than their worker had claimed.", counters.Contradictions)
	addCounter("sparecast_attempts_adopted_total", "Attempts that continued from an earlier session.", counters.AdoptedAttempts)
	addGauge("sparecast_workers", "Usable workers attached to this server.", load.WorkerCount)
	addGauge("sparecast_workers_quarantined", "Quarantined workers that this server knows of.", quarantinedCount)
	addGauge("sparecast_workers_disputed", "Workers whose pictures are repeatedly called wrong, by too few votes to remove them.", len(d.ListDisputes()))
	addGauge("sparecast_slots", "Slots of this server's workers.", load.SlotCount)
	addGauge("sparecast_slots_busy", "Slots that hold a job.", load.BusySlotCount)
	addGauge("sparecast_jobs_queued", "Jobs that wait for a worker.", load.QueuedJobCount)
	addGauge("sparecast_jobs_open", "Jobs that are queued or leased.", load.OpenJobCount)
}
