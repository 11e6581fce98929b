package shedding

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
)

const (
	// targetCPUShare is what the busiest server may use. From busyCPUShare on, a probe is expected to fail.
	targetCPUShare, busyCPUShare = 0.9, 0.8
	// headroomTime is the least time in which the limit rises by the measured headroom.
	headroomTime = media.TargetDuration / 2
	// measurementLag is the mean time until Saturation.CPUShare shows a change of the line: half a segment
	// until a channel's next jobs, and half of the servers' averaging window.
	measurementLag = media.TargetDuration/2 + time.Second
	// minRelapseRise is the restored share of the sheddable load from which a further saturation is attributed to the restore.
	minRelapseRise = 0.1
	// probeSlowdown divides the speed of a probe that is expected to fail.
	probeSlowdown = 4
)

// cpuHeadroom raises the saturation limit without a hold, as far as the servers have measured spare CPU time.
// See journal/bugs/constant-cpu-shortage-flaps-ladder.md.
type cpuHeadroom struct {
	// measuredShare is the share of the sheddable load that the servers' CPUShare reflects.
	measuredShare float64
	// shedShare is the admitted share at the latest saturation, and saturatedCPUShare the highest CPUShare at any.
	shedShare, saturatedCPUShare float64
	// hasRelapsed is set once a restore has ended in another saturation.
	hasRelapsed bool
	// hasRaised is set if there has been headroom since the latest saturation. Work that yields, such as viewers' surplus, leaves none.
	hasRaised bool
}

func (h *cpuHeadroom) addSample(elapsed time.Duration, admittedShare float64) {
	h.measuredShare += (admittedShare - h.measuredShare) * min(1, elapsed.Seconds()/measurementLag.Seconds())
}

func (h *cpuHeadroom) recordSaturation(servers []*serverState, admittedShare float64) {
	h.hasRelapsed = h.hasRelapsed || h.saturatedCPUShare > 0 && admittedShare > h.shedShare+minRelapseRise
	h.shedShare, h.hasRaised = admittedShare, false
	for _, server := range servers {
		h.saturatedCPUShare = max(h.saturatedCPUShare, server.CPUShare)
	}
}

// raiseShare returns the next share of the sheddable load. That load is at most as large as the rest, so a
// share that exceeds measuredShare by the headroom fits.
func (h *cpuHeadroom) raiseShare(share float64, elapsed time.Duration, servers []*serverState) float64 {
	cpuShare := findMaxCPUShare(servers)
	if cpuShare == 0 {
		return share
	}
	target := targetCPUShare
	if h.hasRelapsed { // A server cannot tell how much of the CPU time of other processes it would get.
		target *= min(1, h.saturatedCPUShare)
	}
	headroom := min(1, target/cpuShare-1)
	h.hasRaised = h.hasRaised || headroom > 0
	return max(share, min(share+headroom*elapsed.Seconds()/headroomTime.Seconds(), h.measuredShare+headroom))
}

// scaleProbeTime returns how much of elapsed counts toward the probe. It is less while restored work has used up the headroom.
func (h *cpuHeadroom) scaleProbeTime(elapsed time.Duration, servers []*serverState) time.Duration {
	if h.hasRelapsed && h.hasRaised && findMaxCPUShare(servers) >= busyCPUShare {
		return elapsed / probeSlowdown
	}
	return elapsed
}

// findMaxCPUShare returns the CPUShare of the busiest server, or 0 if any server is saturated or reports none.
func findMaxCPUShare(servers []*serverState) (maxShare float64) {
	for _, server := range servers {
		switch {
		case server.Draining:
		case server.CPUShare == 0 || server.Bottleneck != "":
			return 0
		default:
			maxShare = max(maxShare, server.CPUShare)
		}
	}
	return maxShare
}
