package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// simulatedChannel is a publisher together with the owner's state of its channel.
type simulatedChannel struct {
	member
	*scenario.Channel
	sim *simulation
	id  channel.ID
	log *timeline.Channel

	uploads      []timeline.Source // Stored, and waiting for their commit.
	uploadTimes  []time.Duration   // Of the sources that are not committed.
	epoch        int64             // Counts the changes of the owner.
	isCommitting bool
	effort       media.Effort  // Of the latest segment.
	batchAt      time.Duration // The earliest scheduled batch.
	// outcomes holds the segments that have unlisted entries, oldest first.
	outcomes []history.SegmentOutcome
}

func (s *simulation) scheduleChannel(spec *scenario.Channel) {
	c := &simulatedChannel{Channel: spec, sim: s, id: channel.ID(s.barrier.random.Uint64() | 1<<8), batchAt: scenario.Never}
	c.home = c.getOwner().partition
	c.log = timeline.NewChannel(&s.playlistSettings, c.id)
	s.channels, s.channelsByID[c.id] = append(s.channels, c), c
	info := spec.GetSegmentInfo()
	ref := object.Ref{Key: object.Key{Channel: c.id}, Size: int(spec.Bitrate * info.Duration.Seconds() / 8)}
	for index, broadcast := range spec.Broadcasts {
		uploads := slices.Collect(s.plan.ListUploads(spec, index))
		c.scheduleUploads(timeline.Source{Broadcast: strconv.Itoa(index), Object: ref, Info: info}, uploads)
		if broadcast.Exit == scenario.ExitNotice && broadcast.End < s.plan.Duration {
			c.scheduleEvent(broadcast.End, func() { c.getOwner().tracker.RemoveChannel(c.id) })
		}
	}
}

// scheduleUploads schedules each upload when its predecessor has arrived.
func (c *simulatedChannel) scheduleUploads(source timeline.Source, uploads []scenario.Upload) {
	if len(uploads) == 0 {
		return
	}
	source.Index = uploads[0].Index
	c.scheduleParts(source, uploads[0], 1, func() {
		c.scheduleEvent(uploads[0].At+c.sim.model.StoreTime, func() {
			c.home.runOnCPU(&c.member, c.sim.Parameters.CPU.Source, func() {
				c.uploadTimes = append(c.uploadTimes, uploads[0].At)
				c.queueUpload(c.addParts(source, partCount))
				c.scheduleUploads(source, uploads[1:])
			})
		})
	})
}

func (c *simulatedChannel) getOwner() *server { return c.sim.owners[c.id.GetShard(shardCount)] }

// requestBatch schedules runBatch for the owner's first transaction after the given instant.
func (c *simulatedChannel) requestBatch(after time.Duration) {
	if after >= scenario.Never {
		return
	}
	interval, phase := c.sim.model.CommitInterval, c.getOwner().commitPhase
	at := (max(after, c.home.now) - phase + interval).Truncate(interval) + phase
	if at < c.batchAt {
		c.batchAt = at
		c.scheduleEvent(at, c.runBatch)
	}
}

func (c *simulatedChannel) runBatch() {
	s, owner := c.sim, c.getOwner()
	if c.home.now < c.batchAt {
		return
	}
	c.batchAt = scenario.Never
	if c.isCommitting || !owner.isRunning {
		return // The end of the commit, or the takeover, requests the next batch.
	}
	var records []timeline.Record
	if len(c.uploads) > 0 {
		source := c.uploads[0]
		_, proposed, err := c.log.ProposeSource(source, c.home.now, func(outputs []media.Output, isStreamed bool) job.Selection {
			selection := owner.selectJobs(c, source.Info, outputs, isStreamed)
			c.recordEffort(selection.Effort)
			outputCount := len(outputs)
			c.home.deferToBarrier(func() { s.shedOrder.recordSelection(s.barrier.now, selection, outputCount) })
			return selection
		})
		if records = proposed; err == nil { // A refused upload is retried.
			c.uploads = slices.Delete(c.uploads, 0, 1)
		}
	}
	records = c.log.Propose(records, c.home.now)
	if len(records) == 0 {
		c.requestNextBatch()
		return
	}
	c.isCommitting = true
	sentAt := c.home.now
	c.scheduleEvent(c.home.now+c.home.drawServiceTime(s.model.CommitTime), func() {
		c.isCommitting = false
		for index := range records {
			// The revision doubles as the instant of the commit, for a successor.
			c.applyRecord(&records[index], timeline.Commit{Revision: int64(sentAt), SentAt: sentAt, ConfirmedAt: c.home.now})
		}
		c.requestNextBatch()
	})
}

func (c *simulatedChannel) requestNextBatch() {
	if len(c.uploads) > 0 {
		c.requestBatch(c.home.now)
	} else {
		c.requestBatch(c.log.GetWakeTime())
	}
}

func (c *simulatedChannel) applyRecord(record *timeline.Record, commit timeline.Commit) {
	s := c.sim
	if err := c.log.Apply(record, commit); err != nil {
		c.home.deferToBarrier(func() { s.recordError(fmt.Errorf("apply a record of channel %s: %w", c.Name, err)) })
		return
	}
	if update, exists := c.log.GetFeed(record.Sequence); exists && (record.Kind == timeline.KindPart || record.Kind == timeline.KindSource) {
		c.feedSegment(update)
	}
	switch record.Kind {
	case timeline.KindSource:
		outcome := history.SegmentOutcome{
			Channel: c.Name, Sequence: record.Sequence, Duration: media.TargetDuration,
			UploadedAt: c.uploadTimes[0], SavedAt: c.home.now, ListedAt: c.home.now, Entries: make([]history.EntryOutcome, len(c.Outputs)),
		}
		for rendition, output := range c.Outputs {
			outcome.Entries[rendition].Pixels = c.CountWork(rendition) + int64(float64(output.CountPixels(c.GetFrameCount()))*(s.costFactors[rendition]-1))
		}
		c.outcomes, c.uploadTimes = append(c.outcomes, outcome), c.uploadTimes[1:]
		c.home.statistics.segmentCount++
		c.addJobs(c.log.GetJobs(record.Sequence))
	case timeline.KindEntry:
		c.getOwner().policy.CloseJob(c.home.now, record.GetJobID())
		if record.Rendition < len(c.Outputs) {
			entry := &c.outcomes[record.Sequence-c.outcomes[0].Sequence].Entries[record.Rendition]
			if entry.State = stateByGapReason[record.GetGapReason()]; entry.State == history.Missed && c.hasParts() {
				entry.PublishedShare = c.computePublishedShare(record.GetJobID())
			}
		}
		c.recordListings()
	case timeline.KindDue:
		c.recordListings()
	}
}

func (c *simulatedChannel) addJobs(jobs []job.Job) {
	for _, j := range jobs {
		c.getOwner().policy.AddJob(c.home.now, j)
	}
}

var stateByGapReason = [...]history.State{
	timeline.NoGap: history.Published, timeline.GapDeadline: history.Missed, timeline.GapShed: history.Shed, timeline.GapInput: history.Input,
	timeline.GapNotApplicable: history.Input,
}

// recordListings dates the entries that have become visible, and reports the complete segments.
func (c *simulatedChannel) recordListings() {
	completeCount := len(c.outcomes)
	for rendition := range c.Outputs {
		nextSequence := c.log.GetPosition(rendition, timeline.ViewGaps).NextSequence
		for index, outcome := range c.outcomes {
			if entry := &outcome.Entries[rendition]; outcome.Sequence >= nextSequence {
				completeCount = min(completeCount, index)
			} else if entry.ListedAt == 0 {
				entry.ListedAt = c.home.now
			}
		}
	}
	for _, outcome := range c.outcomes[:completeCount] {
		c.sim.accumulator.AddOutcome(outcome)
	}
	c.outcomes = slices.Delete(c.outcomes, 0, completeCount)
}

// recoverJobs gives the open jobs to the channel's new owner.
func (c *simulatedChannel) recoverJobs(isFailover, isHandedOver bool) {
	c.home = c.getOwner().partition
	jobs := c.log.Recover(c.home.now, isFailover, func(revision int64) (time.Duration, bool) { return time.Duration(revision), true })
	for index := range jobs {
		jobs[index].IsHandedOver = isHandedOver
	}
	c.addJobs(jobs)
	c.epoch++
	c.feedOpenSegments()
	c.requestBatch(c.home.now)
}

// offerResult gives a stored result to the owner.
func (c *simulatedChannel) offerResult(id job.ID) {
	ref := object.Ref{Key: object.Key{Channel: c.id, Nonce: c.home.random.Uint64()}}
	if c.log.AcceptResult(job.Result{ID: id, Object: ref}, c.home.now) == nil {
		c.requestBatch(c.home.now)
	}
}
