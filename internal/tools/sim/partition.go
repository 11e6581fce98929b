package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

// window is how far the partitions run between two barriers, and so the largest extra delay of a
// message between servers.
const window = 50 * time.Millisecond

// partition holds the events of one server, its workers and its channels. Partitions run in
// parallel for a window, during which each touches only its own members. Everything else, such as
// a change of membership, runs at the barrier in a fixed order, so the result does not depend on
// goroutine scheduling.
type partition struct {
	clock
	cpu        processor
	random     *rand.Rand
	efforts    effortStatistics
	statistics attemptStatistics
	slowdown   float64  // Multiplies the drawn delays.
	deferred   []func() // To run at the next barrier.
}

func newPartition(seed int64, index int) *partition {
	return &partition{slowdown: 1, clock: clock{distant: map[time.Duration][]event{}}, random: rand.New(rand.NewPCG(uint64(seed), 0x73696d+uint64(index)<<32))}
}

func (p *partition) deferToBarrier(callback func()) { p.deferred = append(p.deferred, callback) }

// scheduleAt schedules a callback that belongs to the partition itself.
func (p *partition) scheduleAt(at time.Duration, callback func()) {
	p.addEvent(at, event{callback: callback})
}

// runStep runs the events of the current step, those that they schedule for it included.
func (p *partition) runStep() {
	events := p.getCurrentEvents()
	for index := 0; index < len(*events); index++ {
		if e := (*events)[index]; e.member == nil || e.member.home == p {
			e.callback()
		} else {
			p.deferToBarrier(func() { e.member.home.addEvent(0, e) })
		}
	}
	clear(*events)
	*events = (*events)[:0]
}

// drawDelay returns an exponential delay.
func (p *partition) drawDelay(mean time.Duration) time.Duration {
	return time.Duration(p.random.ExpFloat64() * float64(mean) * p.slowdown)
}

// drawServiceTime returns a delay that is half constant and half exponential.
func (p *partition) drawServiceTime(mean time.Duration) time.Duration {
	return time.Duration(float64(mean/2)*p.slowdown) + p.drawDelay(mean/2)
}

// drawEncodeNoise returns a log-normal factor with mean 1.
func (p *partition) drawEncodeNoise(deviation float64) float64 {
	if deviation == 0 {
		return 1
	}
	return math.Exp(deviation*p.random.NormFloat64() - deviation*deviation/2)
}

// drawOffset returns a uniform delay below limit.
func (p *partition) drawOffset(limit time.Duration) time.Duration {
	return time.Duration(p.random.Int64N(int64(limit)))
}

// member is a worker or channel. Its home changes only at a barrier, and its events follow it.
type member struct {
	home *partition
}

func (m *member) scheduleEvent(at time.Duration, callback func()) {
	m.home.addEvent(at, event{m, callback})
}
