package scenario

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"
)

// member is the life of one channel or worker, before its properties are drawn.
type member struct {
	// position is shared with the members that replace this one. Positions count from 0 in the order
	// of first use, so the initial members have the lowest.
	position int
	sessions []session // More than one after a restart.
	changes  []SpeedChange

	expiry        time.Duration
	removal       time.Duration // When the add event that created its position is reverted.
	removalExit   Exit
	eligibleIndex int // In population.eligible, or -1.
	hasExited     bool
}

type session struct {
	Interval
	exit Exit
}

// population runs the lifetimes and events of one group or pool in virtual time.
type population struct {
	group        Group
	initialCount int
	runDuration  time.Duration
	random       *rand.Rand

	now           time.Duration
	steps         stepQueue
	stepCount     int
	members       []*member
	eligible      []*member // Live, and neither paused nor slowed.
	positionCount int
}

// expand fills p.members, in the order of their start times.
func (p *population) expand(events []Event) error {
	for range p.initialCount {
		p.addMember(p.allocatePosition(), Never, "")
	}
	for _, event := range events {
		count := scaleCount(p.initialCount, event.Fraction)
		for start := range event.listStartTimes(p.runDuration) {
			p.scheduleEvent(event, start, 0, count)
		}
	}
	for len(p.steps) > 0 {
		if len(p.members) > maxMemberCount {
			return fmt.Errorf("%q has more than %d members during the run; lower its count or raise its lifetime", p.group.Name, maxMemberCount)
		}
		next := heap.Pop(&p.steps).(step)
		p.now = next.at
		next.run()
	}
	return nil
}

func (p *population) schedule(at time.Duration, run func()) {
	if at < p.runDuration {
		p.stepCount++
		heap.Push(&p.steps, step{at: at, order: p.stepCount, run: run})
	}
}

// scheduleEvent applies the event to its members from index on. Each member is drawn at its own
// start time, so that a ramp also reaches the replacements that join while it lasts.
func (p *population) scheduleEvent(event Event, start time.Duration, index, count int) {
	if index < count {
		p.schedule(start+time.Duration(float64(event.Ramp)*float64(index)/float64(count)), func() {
			p.applyEvent(event)
			p.scheduleEvent(event, start, index+1, count)
		})
	}
}

func (p *population) applyEvent(event Event) {
	revertTime, exit := min(Never, p.now+event.getDuration()), event.Exit
	if exit == "" {
		exit = p.group.Exit
	}
	if event.Action == ActionAdd {
		p.addMember(p.allocatePosition(), revertTime, exit)
		return
	}
	if len(p.eligible) == 0 {
		return
	}
	m := p.eligible[p.random.IntN(len(p.eligible))]
	p.removeEligible(m)
	switch event.Action {
	case ActionKill:
		p.endMember(m, exit)
		p.schedule(revertTime, func() { p.addMember(m.position, m.removal, m.removalExit) })
		return
	case ActionSlow:
		m.changes = append(m.changes, SpeedChange{Interval: Interval{p.now, revertTime}, Factor: *event.Factor})
	case ActionPause:
		m.changes = append(m.changes, SpeedChange{Interval: Interval{p.now, revertTime}})
	case ActionRestart:
		p.endSession(m, exit)
	}
	if event.Action != ActionSlow { // A member does not age while it is suspended.
		p.setExpiry(m, min(Never, m.expiry+revertTime-p.now))
	}
	p.schedule(revertTime, func() {
		switch {
		case m.hasExited:
		case event.Action == ActionRestart:
			p.startSession(m)
		default:
			p.addEligible(m)
		}
	})
}

func (p *population) allocatePosition() int {
	p.positionCount++
	return p.positionCount - 1
}

func (p *population) addMember(position int, removal time.Duration, removalExit Exit) {
	if removal <= p.now {
		return
	}
	m := &member{position: position, expiry: Never, removal: removal, removalExit: removalExit}
	p.members = append(p.members, m)
	p.startSession(m)
	p.schedule(removal, func() { p.endMember(m, removalExit) })
	if p.group.Lifetime != nil {
		p.setExpiry(m, p.now+1+time.Duration(min(float64(Never), p.random.ExpFloat64()*float64(*p.group.Lifetime))))
	}
}

func (p *population) setExpiry(m *member, expiry time.Duration) {
	m.expiry = expiry
	p.schedule(expiry, func() {
		if !m.hasExited && m.expiry == expiry {
			p.endMember(m, p.group.Exit)
			p.addMember(m.position, m.removal, m.removalExit)
		}
	})
}

func (p *population) endMember(m *member, exit Exit) {
	m.hasExited = true
	p.removeEligible(m)
	p.endSession(m, exit)
}

func (p *population) startSession(m *member) {
	m.sessions = append(m.sessions, session{Interval: Interval{p.now, Never}, exit: p.group.Exit})
	p.addEligible(m)
}

func (p *population) endSession(m *member, exit Exit) {
	if last := &m.sessions[len(m.sessions)-1]; last.End == Never {
		last.End, last.exit = p.now, exit
	}
}

func (p *population) addEligible(m *member) {
	m.eligibleIndex = len(p.eligible)
	p.eligible = append(p.eligible, m)
}

func (p *population) removeEligible(m *member) {
	if m.eligibleIndex >= 0 {
		last := p.eligible[len(p.eligible)-1]
		p.eligible[m.eligibleIndex], last.eligibleIndex = last, m.eligibleIndex
		p.eligible = p.eligible[:len(p.eligible)-1]
		m.eligibleIndex = -1
	}
}

type step struct {
	at    time.Duration
	order int // Steps of equal time run in the order in which they were scheduled.
	run   func()
}

// stepQueue implements heap.Interface.
type stepQueue []step

func (q stepQueue) Len() int      { return len(q) }
func (q stepQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *stepQueue) Push(s any)   { *q = append(*q, s.(step)) }

func (q stepQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || (q[i].at == q[j].at && q[i].order < q[j].order)
}

func (q *stepQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
