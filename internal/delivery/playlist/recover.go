package playlist

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// failoverGrace is the least time for which an owner waits for a result after a failure or a slow commit,
// unless the limit from the save comes first. Workers must reconnect, and deliver what they finished meanwhile.
const failoverGrace = 2 * time.Second

// FindInstantFunc returns an instant no later than the commit of a revision, if it knows one.
type FindInstantFunc func(revision int64) (instant time.Duration, isKnown bool)

// Recover prepares a channel that was read from the log after its owner failed, and returns the jobs
// that can still finish. If findInstant cannot date a save, its deadline counts as passed; if it
// cannot date an append, only the save limits the next entry.
func (c *Channel) Recover(now time.Duration, findInstant FindInstantFunc) []job.Job {
	return c.recoverDeadlines(now, findInstant, failoverGrace)
}

// RecoverAfterHandover is Recover for an owner that served until now. No deadline is extended.
func (c *Channel) RecoverAfterHandover(now time.Duration, findInstant FindInstantFunc) []job.Job {
	return c.recoverDeadlines(now, findInstant, 0)
}

func (c *Channel) recoverDeadlines(now time.Duration, findInstant FindInstantFunc, grace time.Duration) []job.Job {
	c.EndOutage(now)
	c.mediaClock = now - maxBacklog // It is not stored, and the outage may have been long.
	var jobs []job.Job
	var previous, datedPrevious *segment
	for _, s := range c.segments {
		var isKnown bool
		if s.savedAt, isKnown = findInstant(s.savedRevision); !isKnown {
			s.savedAt = now - ResultTimeout
		}
		s.listedAt = s.savedAt // If that is too early, reloadGrace remains.
		for rendition := range s.entries {
			e := &s.entries[rendition]
			e.nextDeadline = never
			if listedAt, isKnown := findInstant(e.listedRevision); isKnown && e.listedRevision > 0 {
				e.nextDeadline = max(listedAt+ResultTimeout, now+grace)
			}
		}
		s.sourceDelay, datedPrevious = s.measureSourceDelay(datedPrevious), nil
		if isKnown {
			datedPrevious = s
		}
		s.setDeadlines(previous)
		jobs, previous = append(jobs, c.GetJobs(s.sequence)...), s
	}
	return slices.DeleteFunc(jobs, func(j job.Job) bool { return j.Deadline <= now })
}
