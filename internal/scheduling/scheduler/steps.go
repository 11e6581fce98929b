package scheduler

// The costs of the loops over waiting segments, in steps. A step takes about 25 ns (journal/restored-checks.md).
const (
	visitSteps  = 1  // To skip a segment.
	planSteps   = 64 // To plan a segment's jobs.
	boundSteps  = 4  // To check that a worker could finish anything of a segment.
	sizingSteps = 32 // To size one bundle for one worker.
)

// CountSteps returns the steps that planning and matching have taken so far.
func (s *Scheduler) CountSteps() int { return s.stepCount + s.streamSteps + sizingSteps*s.sizingCount }
