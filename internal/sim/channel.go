package sim

import (
	"fmt"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/history"
	"github.com/pocket-arena/sparecast/internal/job"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/object"
	"github.com/pocket-arena/sparecast/internal/playlist"
	"github.com/pocket-arena/sparecast/internal/scenario"
)

// batchWindow is the period of a shard's commits.
const batchWindow = 25 * time.Millisecond

// simulatedChannel is a publisher together with the owner's state of its channel.
type simulatedChannel struct {
	*scenario.Channel
	sim *simulation
	id  channel.ID
	log *playlist.Channel

	uploads      []playlist.Source // Stored, and waiting for their commit.
	isCommitting bool
	batchAt      time.Duration // The earliest scheduled batch.
	// outcomes holds the segments that have unlisted entries, oldest first.
	outcomes []history.SegmentOutcome
}

func (s *simulation) scheduleChannel(spec *scenario.Channel) {
	c := &simulatedChannel{Channel: spec, sim: s, id: channel.ID(s.random.Uint64() | 1<<8), batchAt: scenario.Never}
	c.log = playlist.NewChannel(&s.playlistSettings, c.id)
	s.channels, s.channelsByID[c.id] = append(s.channels, c), c
	info := media.SegmentInfo{Format: spec.Format, Duration: media.TargetDuration, FrameCount: spec.GetFrameCount(), Opaque: true}
	ref := object.Ref{Key: object.Key{Channel: c.id}, Size: int(spec.Bitrate * info.Duration.Seconds() / 8)}
	for index, broadcast := range spec.Broadcasts {
		name := strconv.Itoa(index)
		for upload := range s.plan.ListUploads(spec, index) {
			s.scheduleAt(upload.At+s.model.StoreTime, func() {
				c.uploads = append(c.uploads, playlist.Source{Broadcast: name, Index: upload.Index, Object: ref, Info: info})
				c.requestBatch(s.now)
			})
		}
		if broadcast.Exit == scenario.ExitNotice && broadcast.End < s.plan.Duration {
			s.scheduleAt(broadcast.End, func() { c.getOwner().tracker.RemoveChannel(c.id) })
		}
	}
}

func (c *simulatedChannel) getOwner() *server { return c.sim.owners[c.id.GetShard(shardCount)] }

// requestBatch schedules runBatch for the shard's first batch after the given instant.
func (c *simulatedChannel) requestBatch(after time.Duration) {
	if after >= scenario.Never {
		return
	}
	phase := time.Duration(c.id.GetShard(shardCount)) * resolution % batchWindow
	at := (max(after, c.sim.now) - phase + batchWindow).Truncate(batchWindow) + phase
	if at < c.batchAt {
		c.batchAt = at
		c.sim.scheduleAt(at, c.runBatch)
	}
}

func (c *simulatedChannel) runBatch() {
	s, owner := c.sim, c.getOwner()
	if s.now != c.batchAt {
		return
	}
	c.batchAt = scenario.Never
	if c.isCommitting || !owner.isRunning {
		return // The end of the commit, or the takeover, requests the next batch.
	}
	var records []playlist.Record
	var admittedCount int
	if len(c.uploads) > 0 {
		source := c.uploads[0]
		_, proposed, err := c.log.ProposeSource(source, func(outputs []media.Output) int {
			admittedCount = owner.admitSegment(c, source.Info, outputs)
			s.shedOrder.recordAdmission(s.now, admittedCount, len(outputs))
			return admittedCount
		})
		if records = proposed; err == nil { // A refused upload is retried.
			c.uploads = c.uploads[1:]
		}
	}
	records = c.log.Propose(records, s.now)
	if len(records) == 0 {
		c.requestNextBatch()
		return
	}
	c.isCommitting = true
	sentAt := s.now
	s.scheduleAt(s.now+s.drawServiceTime(s.model.CommitTime), func() {
		c.isCommitting = false
		for index := range records {
			// The revision doubles as the instant of the commit, for a successor.
			c.applyRecord(&records[index], playlist.Commit{Revision: int64(sentAt), SentAt: sentAt, ConfirmedAt: s.now})
		}
		c.requestNextBatch()
	})
}

func (c *simulatedChannel) requestNextBatch() {
	if len(c.uploads) > 0 {
		c.requestBatch(c.sim.now)
	} else {
		c.requestBatch(c.log.GetWakeTime())
	}
}

func (c *simulatedChannel) applyRecord(record *playlist.Record, commit playlist.Commit) {
	s := c.sim
	if err := c.log.Apply(record, commit); err != nil {
		s.recordError(fmt.Errorf("apply a record of channel %s: %w", c.Name, err))
		return
	}
	switch record.Kind {
	case playlist.KindSource:
		outcome := history.SegmentOutcome{
			Channel: c.Name, Sequence: record.Sequence, Duration: media.TargetDuration,
			UploadedAt: commit.SentAt, SavedAt: s.now, ListedAt: s.now, Entries: make([]history.EntryOutcome, len(c.Outputs)),
		}
		for rendition, output := range c.Outputs {
			outcome.Entries[rendition].Pixels = int64(float64(output.CountPixels(c.GetFrameCount())) * s.costFactors[rendition])
		}
		c.outcomes = append(c.outcomes, outcome)
		c.addJobs(c.log.GetJobs(record.Sequence))
	case playlist.KindEntry:
		c.getOwner().usePolicy().CloseJob(s.now, record.GetJobID())
		c.recordEntry(record)
	}
}

func (c *simulatedChannel) addJobs(jobs []job.Job) {
	for _, j := range jobs {
		c.getOwner().usePolicy().AddJob(c.sim.now, j)
	}
}

var stateByGapReason = [...]history.State{
	playlist.NoGap: history.Published, playlist.GapDeadline: history.Missed, playlist.GapShed: history.Shed, playlist.GapInput: history.Input,
}

func (c *simulatedChannel) recordEntry(record *playlist.Record) {
	if record.Rendition >= len(c.Outputs) {
		return
	}
	entry := &c.outcomes[record.Sequence-c.outcomes[0].Sequence].Entries[record.Rendition]
	entry.State, entry.ListedAt = stateByGapReason[record.GetGapReason()], c.sim.now
	for _, entry := range c.outcomes[0].Entries {
		if entry.State == history.Unobserved {
			return
		}
	}
	c.sim.accumulator.AddOutcome(c.outcomes[0])
	c.outcomes = c.outcomes[1:]
}

// recoverJobs gives the open jobs to the channel's new owner.
func (c *simulatedChannel) recoverJobs() {
	c.addJobs(c.log.Recover(c.sim.now, func(revision int64) (time.Duration, bool) { return time.Duration(revision), true }))
	c.requestBatch(c.sim.now)
}

// acceptResult reports whether the owner accepts a stored result.
func (c *simulatedChannel) acceptResult(id job.ID) bool {
	ref := object.Ref{Key: object.Key{Channel: c.id, Nonce: c.sim.random.Uint64()}}
	if c.log.AcceptResult(job.Result{ID: id, Object: ref}, c.sim.now) != nil {
		return false
	}
	c.requestBatch(c.sim.now)
	return true
}
