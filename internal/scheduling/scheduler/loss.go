package scheduler

const (
	// LossInterval exceeds the spread with which the leases of workers that vanished together expire.
	LossInterval      = 2 * DefaultHeartbeatInterval
	lossIntervalCount = 3
	sweepsPerInterval = int(LossInterval / sweepInterval)
)

// Losses describes the slots that have left without being released. Each counts with its share of the slots at that time.
type Losses struct {
	// Total sums them. Of the slots at an earlier report, exp(-difference) have survived.
	Total float64 `json:"total"`
	// Recent has the losses of the latest periods of LossInterval, oldest first.
	Recent [lossIntervalCount]float64 `json:"recent"`
}

// lossMeter holds Losses.Total as of the latest sweeps, oldest first, and now.
type lossMeter [lossIntervalCount*sweepsPerInterval + 2]float64

// recordLoss takes the sign 1 for a worker that is removed or whose lease expires, and -1 for one that is heard again.
// A worker that moves, or has given notice, loses no work.
func (s *Scheduler) recordLoss(w *worker, sign float64) {
	if w.destination == 0 && !w.isLeaving && s.slotCount > 0 {
		s.losses[len(s.losses)-1] += sign * float64(w.slots) / float64(max(s.slotCount, w.slots))
	}
}

func (m *lossMeter) recordSweep() { copy(m[:], m[1:]) }

func (m *lossMeter) getLosses() Losses {
	losses := Losses{Total: m[len(m)-1]}
	for index := range losses.Recent {
		losses.Recent[index] = m[(index+1)*sweepsPerInterval] - m[index*sweepsPerInterval]
	}
	return losses
}
