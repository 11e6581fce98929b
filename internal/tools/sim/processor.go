package sim

import "time"

// CPUCosts are a server's CPU times. The defaults are from a profile with TLS and small payloads (journal/simulated-cpu.md).
type CPUCosts struct {
	// Message is for one message of a control stream, such as a heartbeat.
	Message time.Duration `yaml:"message"`
	// Connection is for a worker's or a publisher's handshakes with a new server.
	Connection time.Duration `yaml:"connection"`
	// Source is for all that a segment causes without a job: its upload, copies, commits, playlists and viewers.
	Source time.Duration `yaml:"source"`
	Fetch  time.Duration `yaml:"fetch"`
	// Result is for each rendition in an upload.
	Result time.Duration `yaml:"result"`
	// Part is Source for each further part of a low-latency channel, and PartResult for all renditions that a stream delivers of one.
	Part       time.Duration `yaml:"part"`
	PartResult time.Duration `yaml:"part_result"`
	// Step is for each of scheduler.Scheduler.CountSteps.
	Step time.Duration `yaml:"step"`
}

func (c CPUCosts) findMinimum() time.Duration {
	return min(c.Message, c.Connection, c.Source, c.Fetch, c.Result, c.Part, c.PartResult, c.Step)
}

// processor models the cores of a server. Requests share one FIFO run queue. The scheduler's tick does not wait
// in it, as a goroutine that a timer wakes does not, but after a long tick the requests get as much time.
type processor struct {
	coreCount  float64 // 0 is unlimited.
	tasks      []cpuTask
	tickTime   time.Duration // What remains of the latest tick.
	nextTickAt time.Duration
}

type cpuTask struct {
	event
	remaining time.Duration
}

// runOnCPU calls back once the server has spent cpuTime on the request. m is nil if the callback cannot move to another partition.
func (p *partition) runOnCPU(m *member, cpuTime time.Duration, callback func()) {
	if p.cpu.coreCount == 0 {
		callback()
		return
	}
	p.cpu.tasks = append(p.cpu.tasks, cpuTask{event{m, callback}, cpuTime})
}

func (p *partition) chargeTick(cpuTime time.Duration) {
	if p.cpu.coreCount > 0 {
		p.cpu.tickTime += cpuTime
		p.cpu.nextTickAt = p.now + time.Duration(2*float64(cpuTime)/min(p.cpu.coreCount, 1))
	}
}

// runProcessor spends the CPU time of one step, and adds the finished tasks to its events.
func (p *partition) runProcessor() {
	c := &p.cpu
	available := time.Duration(c.coreCount * float64(resolution))
	spent := min(c.tickTime, available, resolution)
	c.tickTime, available = c.tickTime-spent, available-spent
	for len(c.tasks) > 0 {
		if c.tasks[0].remaining > available {
			c.tasks[0].remaining -= available
			return
		}
		available -= c.tasks[0].remaining
		p.addEvent(p.now, c.tasks[0].event)
		c.tasks[0], c.tasks = cpuTask{}, c.tasks[1:]
	}
}
