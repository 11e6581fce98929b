package checker

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/history"
)

// JobKey names one rendition of one segment.
type JobKey struct {
	Channel       string
	Sequence      int64
	PlaylistIndex int
}

// WorkerEvent is a history.JobStart, or with IsResult a history.ResultUpload.
type WorkerEvent struct {
	IsResult   bool   `json:",omitempty"`
	Hash       uint64 `json:",omitempty"`
	Start, End time.Duration
	Status     int `json:",omitempty"`
}

func (e WorkerEvent) isAccepted() bool { return e.Status/100 == 2 }
func (e WorkerEvent) isRefused() bool  { return e.Status/100 == 4 }

// KeyedWorkerEvent is a WorkerEvent whose entry may be in another part.
type KeyedWorkerEvent struct {
	JobKey
	WorkerEvent
}

// JobEntry is what viewers saw of a job.
type JobEntry struct {
	JobKey
	Listing
	SavedBy time.Duration
	// UnblockedBy is when the previous entry was listed, or had to become a gap to make way.
	UnblockedBy time.Duration
	IsRead      bool
	Hash        uint64
}

// deferredJobs holds what Merge joins across parts.
type deferredJobs struct {
	Entries      []JobEntry
	WorkerEvents []KeyedWorkerEvent
}

func (c *Checker) isDeferred(channelName string) bool {
	return c.options.IsSplit && int(hashName(channelName)/stripeCount)%c.options.SplitSampleDivisor == 0
}

func (c *Checker) newJobRules() jobRules {
	return jobRules{&c.violations, c.playlistNames, c.faults.getFaults(), c.options.ListingAllowance}
}

func (c *Checker) addWorkerEvent(key JobKey, event WorkerEvent) {
	c.updateChannel(key.Channel, event.End, func(ch *channel) {
		if event.IsResult {
			ch.stripe.coverage.ResultCount++
		}
		isDeferred := c.isDeferred(ch.name)
		if isDeferred {
			ch.stripe.WorkerEvents = append(ch.stripe.WorkerEvents, KeyedWorkerEvent{key, event})
		}
		if key.Sequence >= ch.settledBelow {
			e := &ch.ensureSegment(key.Sequence, event.End).entries[key.PlaylistIndex]
			e.workerEvents = append(e.workerEvents, event)
		} else if !isDeferred {
			ch.checkLateWorkerEvent(key, event)
		}
	})
}

// checkLateWorkerEvent tests an event for a segment that is already settled.
func (ch *channel) checkLateWorkerEvent(key JobKey, event WorkerEvent) {
	rules := ch.checker.newJobRules()
	if s := ch.segments[key.Sequence]; s != nil && s.upload != nil {
		rules.checkEvent(ch.buildJobEntry(s, key.PlaylistIndex), event)
	} else if later := ch.previous; later != nil && later.sequence >= key.Sequence {
		rules.checkEvent(JobEntry{JobKey: key, SavedBy: later.getSavedBy()}, event)
	}
}

func (ch *channel) buildJobEntry(s *segment, index int) JobEntry {
	e := &s.entries[index]
	job := JobEntry{JobKey: JobKey{ch.name, s.sequence, index}, Listing: e.Listing, SavedBy: s.getSavedBy()}
	job.UnblockedBy = job.SavedBy + s.upload.duration
	if previous := ch.segments[s.sequence-1]; previous != nil && previous.upload != nil {
		job.UnblockedBy = previous.getSavedBy() + previous.upload.duration
		if before := &previous.entries[index]; before.State != history.Unobserved {
			job.UnblockedBy = min(job.UnblockedBy, before.ListedAt)
		}
	} else if s.sequence == 0 {
		job.UnblockedBy = 0
	}
	if o := ch.objects[e.pathHash]; o != nil && e.State == history.Published {
		job.IsRead, job.Hash = o.isRead, o.hash
	}
	return job
}

func (ch *channel) settleJob(s *segment, index int) {
	job := ch.buildJobEntry(s, index)
	if ch.checker.isDeferred(ch.name) {
		ch.stripe.Entries = append(ch.stripe.Entries, job)
		return
	}
	ch.checker.newJobRules().checkJob(job, s.entries[index].workerEvents, !ch.checker.options.IsSplit)
}

// jobRules compares what workers saw with what viewers saw.
type jobRules struct {
	violations       *violationLog
	playlistNames    []string
	faults           faultList
	listingAllowance time.Duration
}

func (r jobRules) locate(job JobEntry) location {
	return location{job.Channel, r.playlistNames[job.PlaylistIndex], job.Sequence}
}

// checkJob tests a job's events. isComplete is set if they come from all parts of the run.
func (r jobRules) checkJob(job JobEntry, events []WorkerEvent, isComplete bool) {
	startCount := 0
	for _, event := range events {
		r.checkEvent(job, event)
		if !event.IsResult {
			startCount++
		}
	}
	// Attempts may produce equal bytes, so a refusal proves nothing while another attempt has not reported.
	if !isComplete || !job.IsRead || startCount == 0 || len(events) < 2*startCount {
		return
	}
	hasListedBytes := func(e WorkerEvent) bool { return e.IsResult && e.Hash == job.Hash }
	mayBeListed := func(e WorkerEvent) bool { return e.isAccepted() || (hasListedBytes(e) && !e.isRefused()) }
	if refused := slices.IndexFunc(events, hasListedBytes); refused >= 0 && !slices.ContainsFunc(events, mayBeListed) {
		r.violations.add(objectWrong, r.locate(job), job.ListedAt,
			"the object has hash %x, whose upload from %v was refused with %d", job.Hash, events[refused].Start, events[refused].Status)
	}
}

func (r jobRules) checkEvent(job JobEntry, event WorkerEvent) {
	where := r.locate(job)
	switch {
	case job.State == history.Shed:
		r.violations.add(gapReason, where, event.Start, "the entry is shed, but a worker had its job at %v", event.Start)
	case !event.isAccepted():
	case event.Start > job.SavedBy+promiseLimit:
		r.violations.add(resultLate, where, event.End, "a result sent at %v was accepted; the source was saved by %v", event.Start, job.SavedBy)
	case job.State == history.Missed || job.State == history.Input:
		r.violations.add(resultLost, where, job.ListedAt, "a result was accepted by %v, but the entry is a gap (%v)", event.End, job.State)
	case job.IsRead && job.Hash != event.Hash:
		r.violations.add(objectWrong, where, event.End, "a result with hash %x was accepted by %v, but the object has hash %x", event.Hash, event.End, job.Hash)
	default:
		limit := r.faults.computeListingLimit(max(event.End, job.UnblockedBy), r.listingAllowance)
		if absentAt, _ := job.judge(limit); absentAt > 0 {
			r.violations.add(resultDelayed, where, absentAt, "a result was accepted by %v and due by %v, but not listed at %v", event.End, limit, absentAt)
		}
	}
}
