package timeline

import (
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// ErrAlreadyCommitted is returned by AcceptResult for the very object that the entry has committed.
var ErrAlreadyCommitted = errors.New("result is already committed")

// GapReason says why an entry has no segment of its own. The values are stored.
type GapReason uint8

// Gap reasons.
const (
	NoGap       GapReason = 0
	GapDeadline GapReason = 1 // A job existed, but no result was accepted in time.
	GapShed     GapReason = 2 // No job was created.
	GapInput    GapReason = 3 // The source cannot be transcoded to this rendition.
	// GapNotApplicable is the outcome of a rendition that is no smaller than the source, which stands in
	// for it. It is stored and listed as GapInput.
	GapNotApplicable GapReason = 4
)

func (r GapReason) String() string { return [...]string{"", "deadline", "shed", "input"}[r] }

// decision is the committed content of an entry.
type decision struct {
	gap          GapReason
	fallback     int        // For a gap: the ladder index, or SourceIndex, whose object stands in.
	object       object.Ref // For a result.
	pool, worker string     // For a result.
}

func (d *decision) codeFields(codec *wire.Codec) {
	wire.Int(codec, &d.gap)
	if d.gap > GapInput {
		codec.Fail("gap reason %d is unknown", d.gap)
	} else if d.gap != NoGap {
		wire.Int(codec, &d.fallback)
		return
	}
	d.object.CodeFields(codec)
	wire.Bytes(codec, &d.pool)
	wire.Bytes(codec, &d.worker)
}

// entryState only increases. Only committed is stored.
type entryState uint8

const (
	open      entryState = iota // Waits for a result.
	decided                     // Has a result or a gap reason, and waits for earlier entries.
	proposed                    // Its record is being committed.
	committed                   // It is listed once its segment is due.
)

// entry is the position of one segment in one rendition's playlist.
type entry struct {
	decision
	state entryState
	// listedAt is when this owner committed the entry, or its segment's KindDue if that was later. It is not stored.
	listedAt time.Duration
}

func (e *entry) hasResult() bool { return e.state != open && e.gap == NoGap }

// listSelectedOutputs returns the outputs of the renditions that have a job, lowest first.
func (c *Channel) listSelectedOutputs(s *sourceRecord) []media.Output {
	outputs := c.GetLadder().FitUpToSource(s.Info.Format)
	outputs = outputs[:min(s.selectedCount, len(outputs))]
	for rendition, output := range outputs {
		outputs[rendition] = c.limitBitrate(output, &s.Info)
		outputs[rendition].Effort = s.effort
	}
	return outputs
}

// GetJobs returns the open jobs of one segment. If its renditions have parts, it has a job.Feed instead.
func (c *Channel) GetJobs(sequence int64) []job.Job {
	s := c.findSegment(sequence)
	if s.variants != nil {
		return nil
	}
	var preroll []object.Ref
	for _, earlier := range c.findJobPreroll(s) {
		preroll = append(preroll, earlier.Object)
	}
	jobs := make([]job.Job, 0, s.selectedCount)
	for rendition, output := range c.listSelectedOutputs(&s.sourceRecord) {
		if e := &s.entries[rendition]; e.state == open {
			jobs = append(jobs, job.Job{
				ID:     job.ID{Channel: c.id, Sequence: sequence, Rendition: rendition},
				Source: s.Object, Preroll: preroll, Info: s.Info, Output: output, IsProtected: s.isProtected, IsBroadcastStart: s.Index < 2, Deadline: c.getDeadline(s),
				Rank: c.rank,
			})
		}
	}
	return jobs
}

// findOpenEntry returns the entry of a job that may still deliver a result.
func (c *Channel) findOpenEntry(id job.ID, now time.Duration) (*entry, error) {
	s := c.findSegment(id.Sequence)
	if s == nil || s.variants != nil || id.Rendition < 0 || id.Rendition >= s.selectedCount {
		return nil, fmt.Errorf("%w: %s has expired", job.ErrClosed, id)
	}
	e, deadline := &s.entries[id.Rendition], c.getDeadline(s)
	switch {
	case e.hasResult():
		return e, &job.DecidedError{Result: job.Result{ID: id, Object: e.object, Pool: e.pool, Worker: e.worker}, IsCommitted: e.state == committed}
	case e.state != open:
		return e, fmt.Errorf("%w: %s is already decided", job.ErrClosed, id)
	case now >= deadline:
		return e, fmt.Errorf("%w: %s is %v past its deadline", job.ErrClosed, id, now-deadline)
	}
	return e, nil
}

// CheckJob reports whether a result would be accepted now.
func (c *Channel) CheckJob(id job.ID, now time.Duration) error {
	_, err := c.findOpenEntry(id, now)
	return err
}

// AcceptResult decides the entry in favor of the first result before the deadline. Repeating the
// call with the same object succeeds until the entry is committed, then returns ErrAlreadyCommitted.
func (c *Channel) AcceptResult(result job.Result, now time.Duration) error {
	e, err := c.findOpenEntry(result.ID, now)
	switch {
	case err == nil:
		e.decision = decision{object: result.Object, pool: result.Pool, worker: result.Worker}
		e.state, c.wakeAt = decided, 0
		return nil
	case e == nil || !e.hasResult() || e.object.Key != result.Object.Key:
		return err
	case e.state == committed:
		return ErrAlreadyCommitted
	}
	return nil
}

// AbandonJob turns an open job into a gap, which is listed as soon as its segment is due. It reports whether the job was open.
func (c *Channel) AbandonJob(id job.ID, now time.Duration) bool {
	e, err := c.findOpenEntry(id, now)
	if err == nil {
		e.gap, e.state, c.wakeAt = GapDeadline, decided, 0
	}
	return err == nil
}

// RejectInput turns a job that no encoder can process into a gap.
func (c *Channel) RejectInput(id job.ID, now time.Duration) error {
	e, err := c.findOpenEntry(id, now)
	if err == nil {
		e.gap, e.state, c.wakeAt = GapInput, decided, 0
	}
	return err
}
