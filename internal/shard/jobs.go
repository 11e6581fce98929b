package shard

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// A publisher may send many segments at once. The dispatcher gets only a few of their jobs at a time,
// so a channel never occupies more workers than a real-time one whose results are late.
const (
	// maxDispatchedDuration bounds the media in the dispatched jobs of one rendition of a channel.
	maxDispatchedDuration = 3 * media.TargetDuration
	// minJobDuration is what a shorter job counts for, because every job has a fixed cost.
	minJobDuration = media.TargetDuration / 4
	// minDispatchTime is the least time to its deadline with which a waiting job is dispatched. With
	// less it would expire in the scheduler, which takes that for a lack of workers.
	minDispatchTime = media.TargetDuration / 2
)

// jobQueue holds the open jobs of one rendition of a channel.
type jobQueue struct {
	dispatchedDuration time.Duration
	waiting            []job.Job // Oldest first. It is empty below maxDispatchedDuration.
}

// openJob is a job that the dispatcher has.
type openJob struct {
	deadline time.Duration
	duration time.Duration // Its part of jobQueue.dispatchedDuration.
}

func (s *shard) addJobs(dispatcher Dispatcher, jobs []job.Job) {
	for _, newJob := range jobs {
		if queue := s.getJobQueue(newJob.ID); queue.dispatchedDuration < maxDispatchedDuration {
			s.dispatchJob(dispatcher, queue, newJob)
		} else {
			queue.waiting = append(queue.waiting, newJob)
		}
	}
}

// closeJob ends a job whose entry is decided, and dispatches the jobs that waited for it.
func (s *shard) closeJob(dispatcher Dispatcher, id job.ID, now time.Duration) {
	queue := s.getJobQueue(id)
	if open, isOpen := s.openJobs[id]; isOpen {
		delete(s.openJobs, id)
		dispatcher.CloseJob(id)
		queue.dispatchedDuration -= open.duration
	}
	queue.waiting = slices.DeleteFunc(queue.waiting, func(waiting job.Job) bool {
		switch {
		case waiting.ID == id || waiting.Deadline-now < minDispatchTime:
		case queue.dispatchedDuration < maxDispatchedDuration:
			s.dispatchJob(dispatcher, queue, waiting)
		default:
			return false
		}
		return true
	})
}

// abandonShedJobs closes the open jobs that the cut line would no longer select. The line itself affects only new segments, and
// those jobs would take the link from the sources for seconds, or hold their workers' connections in a queue until their deadline.
func (m *Manager) abandonShedJobs(s *shard, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range s.openJobs {
		if id.Rendition == 0 {
			continue
		}
		log := s.channels[id.Channel].log
		if settings, isKnown := m.options.Registry.GetChannel(id.Channel); isKnown &&
			id.Rendition >= m.options.Dispatcher.CountSelectedJobs(settings, log.GetLadder()) && log.AbandonJob(id, now) {
			s.closeJob(m.options.Dispatcher, id, now)
		}
	}
}

// closeChannelJobs ends the dispatched and waiting jobs of a channel.
func (s *shard) closeChannelJobs(dispatcher Dispatcher, id channel.ID) {
	for jobID := range s.openJobs {
		if jobID.Channel == id {
			delete(s.openJobs, jobID)
			dispatcher.CloseJob(jobID)
		}
	}
	if state := s.channels[id]; state != nil {
		clear(state.jobQueues[:])
	}
}

func (s *shard) getJobQueue(id job.ID) *jobQueue {
	return &s.channels[id.Channel].jobQueues[id.Rendition]
}

func (s *shard) dispatchJob(dispatcher Dispatcher, queue *jobQueue, newJob job.Job) {
	open := openJob{deadline: newJob.Deadline, duration: max(newJob.Info.Duration, minJobDuration)}
	s.openJobs[newJob.ID] = open
	queue.dispatchedDuration += open.duration
	dispatcher.AddJob(newJob)
}
