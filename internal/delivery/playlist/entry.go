package playlist

import (
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	// ResultTimeout limits the wait for a result, after the save and after the playlist's previous append.
	// It leaves 500 ms of the promised 8 s for the commit and for the client's reload.
	ResultTimeout = 7500 * time.Millisecond
	// maxSourceDelay is how late a source segment may be and still count as on time.
	maxSourceDelay = time.Second
	// maxDeductedDelay leaves a late segment's jobs as much time as a shed entry waits.
	maxDeductedDelay = ResultTimeout - media.TargetDuration
	// minResultWait is how long after the source's commit, however slow, a later segment's result may
	// close an entry. A shorter segment waits for its duration.
	minResultWait = time.Second
	// sourceDelayDecay is the delay that is forgotten with each segment, because a source may never catch up.
	sourceDelayDecay = 250 * time.Millisecond
)

// ErrAlreadyListed is returned by AcceptResult for the very object that the entry lists.
var ErrAlreadyListed = errors.New("result is already listed")

// GapReason says why an entry has no segment of its own. The values are stored.
type GapReason uint8

// Gap reasons.
const (
	NoGap       GapReason = 0
	GapDeadline GapReason = 1 // A job existed, but no result was accepted in time.
	GapShed     GapReason = 2 // No job was created.
	GapInput    GapReason = 3 // The source cannot be transcoded to this rendition.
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

// entryState only increases. Only listed is stored.
type entryState uint8

const (
	open     entryState = iota // Waits for a result or, if shed, for its turn.
	decided                    // Has a result or a gap reason, and waits for earlier entries.
	proposed                   // Its record is being committed.
	listed
)

// entry is the position of one segment in one rendition's playlist.
type entry struct {
	decision
	state    entryState
	deadline time.Duration // Until listed.
	// listedRevision is the commit that listed the entry, or 0 if the entry was read from a snapshot.
	listedRevision int64
	// nextDeadline, once listed, limits the playlist's next entry while the source is on time.
	nextDeadline time.Duration
}

func (e *entry) hasResult() bool { return e.state != open && e.gap == NoGap }

// measureSourceDelay takes nil if the previous segment, or the instant of its save, is unknown.
func (s *segment) measureSourceDelay(previous *segment) time.Duration {
	if previous == nil || s.Index == 0 {
		return 0
	}
	delay := previous.sourceDelay + s.savedAt - previous.savedAt - s.Info.Duration - sourceDelayDecay
	return min(max(delay, 0), maxDeductedDelay)
}

// setDeadlines limits each entry by the save and, while the source is on time, by its playlist's
// previous append. No deadline is later than that of a higher rendition, because a gap needs the
// lower renditions decided to choose its fallback.
//
// The source's delay is deducted. A viewer's buffer covers it or ResultTimeout, but not their sum.
// Jobs start only after the source's commit, so a slow one still leaves them failoverGrace.
func (s *segment) setDeadlines(previous *segment) {
	isOnTime := previous != nil && s.savedAt-previous.savedAt <= s.Info.Duration+maxSourceDelay
	deadline := s.savedAt + ResultTimeout - s.sourceDelay
	for rendition := s.outputCount - 1; rendition >= 0; rendition-- {
		if isOnTime && previous.entries[rendition].state == listed {
			deadline = min(deadline, max(previous.entries[rendition].nextDeadline, s.listedAt+failoverGrace))
		}
		s.entries[rendition].deadline = deadline
	}
}

// GetJobs returns the open jobs of one segment.
func (c *Channel) GetJobs(sequence int64) []job.Job {
	s := c.findSegment(sequence)
	var preroll []object.Ref
	for _, earlier := range c.findPreroll(s) {
		preroll = append(preroll, earlier.Object)
	}
	outputs := c.settings.Ladder.FitUpToSource(s.Info.Format)
	jobs := make([]job.Job, 0, s.admittedCount)
	for rendition, output := range outputs[:min(s.admittedCount, len(outputs))] {
		if e := &s.entries[rendition]; e.state == open {
			output.IsEconomy = s.isEconomy
			jobs = append(jobs, job.Job{
				ID:     job.ID{Channel: c.id, Sequence: sequence, Rendition: rendition},
				Source: s.Object, Preroll: preroll, Info: s.Info, Output: output, IsProtected: s.isProtected, Deadline: e.deadline,
			})
		}
	}
	return jobs
}

// findOpenEntry returns the entry of a job that may still deliver a result.
func (c *Channel) findOpenEntry(id job.ID, now time.Duration) (*entry, error) {
	s := c.findSegment(id.Sequence)
	if s == nil || id.Rendition < 0 || id.Rendition >= s.admittedCount {
		return nil, fmt.Errorf("%w: %s has expired", job.ErrClosed, id)
	}
	e := &s.entries[id.Rendition]
	switch {
	case e.state != open:
		return e, fmt.Errorf("%w: %s is already decided", job.ErrClosed, id)
	case now >= e.deadline:
		return e, fmt.Errorf("%w: %s is %v past its deadline", job.ErrClosed, id, now-e.deadline)
	}
	return e, nil
}

// CheckJob reports whether a result would be accepted now.
func (c *Channel) CheckJob(id job.ID, now time.Duration) error {
	_, err := c.findOpenEntry(id, now)
	return err
}

// AcceptResult decides the entry in favor of the first result before the deadline. Repeating the
// call with the same object succeeds until the entry is listed, then returns ErrAlreadyListed.
func (c *Channel) AcceptResult(result job.Result, now time.Duration) error {
	e, err := c.findOpenEntry(result.ID, now)
	switch {
	case err == nil:
		e.decision = decision{object: result.Object, pool: result.Pool, worker: result.Worker}
		e.state, c.wakeAt = decided, 0
		return nil
	case e == nil || !e.hasResult() || e.object.Key != result.Object.Key:
		return err
	case e.state == listed:
		return ErrAlreadyListed
	}
	return nil
}

// RejectInput turns a job that no encoder can process into a gap.
func (c *Channel) RejectInput(id job.ID, now time.Duration) error {
	e, err := c.findOpenEntry(id, now)
	if err == nil {
		e.gap, e.state, c.wakeAt = GapInput, decided, 0
	}
	return err
}
