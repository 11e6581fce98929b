package scheduler

import "time"

// The costs of the loops over waiting segments, in steps. A step takes about 10 ns (journal/bounded-matching.md).
const (
	visitSteps  = 2   // To skip a segment.
	planSteps   = 64  // To plan a segment's jobs.
	sizingSteps = 256 // To size one bundle for one worker.
	// stepsPerTick is what a budget gains in a TickInterval.
	stepsPerTick = 128 * sizingSteps
	// maxSavedSteps bounds one pass, and so the time for which the caller's lock is held.
	maxSavedSteps = 2 * stepsPerTick
)

// budget is a token bucket of steps. It bounds the CPU time of a loop per second, however long the queue
// is: a loop stops or does not start while its budget is exhausted, and a debt delays its next run.
type budget struct {
	steps      int
	refilledAt time.Duration
	spentSteps int // Only grows.
}

func newBudget() budget { return budget{steps: maxSavedSteps} }

// refill adds the steps of the ticks up to now, and reports whether any are left.
func (b *budget) refill(now time.Duration) bool {
	tickCount := (now - b.refilledAt) / TickInterval
	b.refilledAt += tickCount * TickInterval
	b.steps = min(b.steps+int(tickCount)*stepsPerTick, maxSavedSteps)
	return !b.isExhausted()
}

func (b *budget) isExhausted() bool { return b.steps <= 0 }

func (b *budget) spendSteps(count int) { b.steps, b.spentSteps = b.steps-count, b.spentSteps+count }

// budgets are separate, so that jobs which can be shed never take the steps of the lowest rendition.
type budgets struct{ plan, urgent, planned, deferred budget }

// CountSteps returns the steps that planning and matching have taken so far.
func (s *Scheduler) CountSteps() int {
	b := &s.budgets
	return b.plan.spentSteps + b.urgent.spentSteps + b.planned.spentSteps + b.deferred.spentSteps + s.streamSteps
}
