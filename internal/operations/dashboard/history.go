package dashboard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// sampleInterval equals the segment duration, so that each live channel adds one entry to each sample.
	sampleInterval = media.TargetDuration
	maxSampleCount = int(10 * time.Minute / sampleInterval)
)

// Timeline is the response of GET /v1/status/history.
type Timeline struct {
	IntervalSeconds float64  `json:"interval_seconds"`
	Samples         []Sample `json:"samples"` // Oldest first.
}

// IsComplete reports whether the timeline has its greatest length.
func (t Timeline) IsComplete() bool { return len(t.Samples) == maxSampleCount }

// Sample is the cluster at one instant.
type Sample struct {
	// AgeSeconds replaces a timestamp, because the clocks of the server and the browser may differ.
	AgeSeconds  float64 `json:"age_seconds"`
	Capacity    float64 `json:"capacity"`
	Demand      float64 `json:"demand"`
	Admitted    float64 `json:"admitted"`
	WorkerCount int     `json:"worker_count"`
	// Renditions counts the entries that were listed since the previous sample.
	Renditions []admin.RenditionStatus `json:"renditions"`

	time time.Time
}

// History holds the recent samples of the whole cluster in memory. Several servers have their own, so the
// minutes before a failure outlast the server that failed. The zero value is ready for use.
type History struct {
	mutex   sync.Mutex
	samples []Sample
	// counters holds the last counters of each server by name. Differences are taken per server,
	// because the cluster's sums fall when a server stops.
	counters map[string][]admin.RenditionStatus
}

// Run records the result of getStatus periodically until ctx ends. The history is empty while that is nil.
func (h *History) Run(ctx context.Context, getStatus func(context.Context) *admin.Status) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		if status := getStatus(ctx); status != nil {
			h.record(*status)
		} else {
			h.clear()
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (h *History) clear() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples, h.counters = nil, nil
}

// record leaves a hole while the controller's figures are outdated. The next sample counts the entries of that period.
func (h *History) record(status admin.Status) {
	if !status.HasQuorum || status.IsStarting || status.LoadAgeSeconds > timing.Failover.Seconds() {
		return
	}
	sample := Sample{
		Capacity: status.Capacity, Demand: status.Demand, Admitted: status.Admitted, WorkerCount: status.CountWorkers(),
		Renditions: make([]admin.RenditionStatus, len(status.Renditions)), time: time.Now(),
	}
	for index, rendition := range status.Renditions {
		sample.Renditions[index].Name = rendition.Name
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	counters := make(map[string][]admin.RenditionStatus, len(status.Servers))
	for _, server := range status.Servers {
		previous, current := h.counters[server.Name], server.Renditions
		if current == nil { // The server did not answer.
			current = previous
		}
		counters[server.Name] = current
		for index, rendition := range sample.Renditions { // A change of the ladders moves the names.
			hasName := func(other admin.RenditionStatus) bool { return other.Name == rendition.Name }
			if previousIndex, currentIndex := slices.IndexFunc(previous, hasName), slices.IndexFunc(current, hasName); min(previousIndex, currentIndex) >= 0 {
				sample.Renditions[index].Add(computeIncrease(previous[previousIndex], current[currentIndex]))
			}
		}
	}
	h.counters = counters
	h.samples = append(h.samples[max(0, len(h.samples)+1-maxSampleCount):], sample)
}

// computeIncrease treats a counter that has fallen as a restart of the server.
func computeIncrease(previous, current admin.RenditionStatus) admin.RenditionStatus {
	increase := admin.RenditionStatus{
		Published: current.Published - previous.Published, Shed: current.Shed - previous.Shed,
		Missed: current.Missed - previous.Missed, InputErrors: current.InputErrors - previous.InputErrors,
		NotApplicable: current.NotApplicable - previous.NotApplicable,
	}
	if min(increase.Published, increase.Shed, increase.Missed, increase.InputErrors, increase.NotApplicable) < 0 {
		return current
	}
	return increase
}

// GetTimeline returns the recorded samples.
func (h *History) GetTimeline() Timeline {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	samples := append([]Sample{}, h.samples...)
	for index := range samples {
		samples[index].AgeSeconds = time.Since(samples[index].time).Round(time.Millisecond).Seconds()
	}
	return Timeline{IntervalSeconds: sampleInterval.Seconds(), Samples: samples}
}
