package checker

import (
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// jobKey names one rendition of one segment.
type jobKey struct {
	channel       string
	sequence      int64
	playlistIndex int
}

// workerEvent is a history.JobStart, or with isResult a history.ResultUpload.
type workerEvent struct {
	isResult       bool
	hash           uint64
	partCount      int
	start, end     time.Duration
	status         int
	isLinkImpaired bool
}

func (e workerEvent) isAccepted() bool { return e.status/100 == 2 && !e.isWaiting() }
func (e workerEvent) isWaiting() bool  { return e.status == 202 }
func (e workerEvent) isRefused() bool  { return e.status/100 == 4 }

func (e workerEvent) mayHaveDelivered(hash uint64) bool {
	return e.isResult && (e.hash == hash || e.hash == 0) && !e.isRefused() && !e.isWaiting()
}

// jobEntry is what viewers saw of a job.
type jobEntry struct {
	jobKey
	listing
	savedBy  time.Duration
	dueBy    time.Duration // See segment.getDueBy.
	isRead   bool
	isSalted bool
	hash     uint64
	events   []workerEvent // Nil once the segment is forgotten.
}

// isConfirmation reports whether status 200 may answer the repetition of an upload that was in time.
// A whole result also repeats one that was joined from slices, whose uploads have no hash.
func (job jobEntry) isConfirmation(event workerEvent) bool {
	isOriginal := func(e workerEvent) bool {
		return e.mayHaveDelivered(event.hash) && e.start <= job.savedBy+promiseLimit
	}
	return event.status == 200 && (job.events == nil || slices.ContainsFunc(job.events, isOriginal))
}

func (c *Checker) addWorkerEvent(key jobKey, event workerEvent) {
	c.updateChannel(key.channel, event.end, func(ch *channel) {
		if event.isResult {
			ch.stripe.coverage.ResultCount++
		}
		ch.hasPartJobs = ch.hasPartJobs || event.partCount > 0
		if key.sequence >= ch.settledBelow {
			e := &ch.ensureSegment(key.sequence, event.end).entries[key.playlistIndex]
			e.workerEvents = append(e.workerEvents, event)
		} else {
			ch.checkLateWorkerEvent(key, event)
		}
	})
}

// checkLateWorkerEvent tests an event for a segment that is already settled.
func (ch *channel) checkLateWorkerEvent(key jobKey, event workerEvent) {
	if s := ch.segments[key.sequence]; s != nil && s.upload != nil {
		e := &s.entries[key.playlistIndex]
		e.workerEvents = append(e.workerEvents, event)
		ch.checkWorkerEvent(ch.buildJobEntry(s, key.playlistIndex), event)
	} else if later := ch.previous; later != nil && later.sequence >= key.sequence {
		ch.checkWorkerEvent(jobEntry{jobKey: key, savedBy: later.getSavedBy()}, event)
	}
}

func (ch *channel) buildJobEntry(s *segment, index int) jobEntry {
	e := &s.entries[index]
	job := jobEntry{jobKey: jobKey{ch.name, s.sequence, index}, listing: e.listing, savedBy: s.getSavedBy(), dueBy: s.getDueBy(), events: e.workerEvents}
	if o := ch.objects[e.pathHash]; o != nil && e.state == history.Published && !s.hasVariantParts {
		job.isRead, job.isSalted, job.hash = o.isRead, o.claim.Salt != 0, o.hash
	}
	return job
}

// checkJob compares what workers saw of a job with what viewers saw.
func (ch *channel) checkJob(job jobEntry) {
	events, startCount := job.events, 0
	for _, event := range events {
		ch.checkWorkerEvent(job, event)
		if !event.isResult {
			startCount++
		}
	}
	// Attempts may produce equal bytes, so a refusal proves nothing while another attempt has not reported.
	if !job.isRead || startCount == 0 || len(events) < 2*startCount {
		return
	}
	// A slice has no hash, but a salt shows that the object comes from one of the recorded workers.
	isSuspect := func(e workerEvent) bool { return e.isRefused() && (e.hash == job.hash || e.hash == 0 && job.isSalted) }
	mayBeListed := func(e workerEvent) bool { return e.isAccepted() || e.mayHaveDelivered(job.hash) }
	if refused := slices.IndexFunc(events, isSuspect); refused >= 0 && !slices.ContainsFunc(events, mayBeListed) {
		ch.reportViolation(objectWrong, job.playlistIndex, job.sequence, job.listedAt,
			"the object has hash %x, whose upload from %v was refused with %d", job.hash, events[refused].start, events[refused].status)
	}
}

func (ch *channel) checkWorkerEvent(job jobEntry, event workerEvent) {
	switch {
	case job.state == history.Shed:
		ch.reportViolation(gapReason, job.playlistIndex, job.sequence, event.start, "the entry is shed, but a worker had its job at %v", event.start)
	case !event.isAccepted():
	case event.start > job.savedBy+promiseLimit && !job.isConfirmation(event):
		ch.reportViolation(resultLate, job.playlistIndex, job.sequence, event.end, "a result sent at %v was accepted; the source was saved by %v", event.start, job.savedBy)
	case job.state == history.Missed || job.state == history.Input:
		ch.reportViolation(resultLost, job.playlistIndex, job.sequence, job.listedAt, "a result was accepted by %v, but the entry is a gap (%v)", event.end, job.state)
	case job.isRead && job.hash != event.hash:
		ch.reportViolation(objectWrong, job.playlistIndex, job.sequence, event.end, "a result with hash %x was accepted by %v, but the object has hash %x", event.hash, event.end, job.hash)
	default:
		limit := ch.checker.faults.getFaults().extendListingLimit(max(event.end, job.dueBy) + listingAllowance)
		if absentAt, _ := job.findLateness(limit); absentAt > 0 {
			ch.reportViolation(resultDelayed, job.playlistIndex, job.sequence, absentAt, "a result was accepted by %v and due by %v, but not listed at %v", event.end, limit, absentAt)
		}
	}
}
