package dispatch

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/verification"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// A quarantined machine can return under a new name. So while a pool has a quarantine, its new workers are on trial:
// they get no job until a result of theirs, which is never published, has passed a check.

const (
	// trialRetryDelay doubles with each failed or disputed trial, up to verification.Interval.
	trialRetryDelay = timing.Failure
	// The first failure on each of maxExemptChannelCount channels does not double it, because the source may be the cause.
	maxExemptChannelCount = 8
	// maxInconclusiveCount checks without any verdict admit a worker, because the pool may have no other.
	maxInconclusiveCount = 4
)

// trial is the attempt that a worker on trial has been sent.
type trial struct {
	bundle job.Bundle
	result chan object.Ref
}

// trialJobs are the jobs that a trial can copy.
type trialJobs struct {
	latest           map[channel.ID]job.Job // Of the lowest rendition.
	publishedChannel channel.ID             // Of the latest published result, so its source can be encoded.
}

func (t *trialJobs) removeExpired(now time.Duration) {
	maps.DeleteFunc(t.latest, func(_ channel.ID, j job.Job) bool { return now > j.Deadline+verification.VerdictTimeout })
}

// selectJob returns the job of a channel with the lowest of failureCounts: that of publishedChannel, or else the
// latest one. It returns the zero Job if there is none.
func (t *trialJobs) selectJob(failureCounts map[channel.ID]int) (selected job.Job) {
	for id, j := range t.latest {
		difference := failureCounts[id] - failureCounts[selected.ID.Channel]
		if selected.ID.Channel == 0 || difference < 0 || difference == 0 && j.Deadline > selected.Deadline {
			selected = j
		}
	}
	if j, found := t.latest[t.publishedChannel]; found && failureCounts[t.publishedChannel] == failureCounts[selected.ID.Channel] {
		return j
	}
	return selected
}

// recordLatestJob requires the mutex.
func (d *Dispatcher) recordLatestJob(added job.Job) {
	if added.ID.Rendition == 0 && d.scheduler.IsTypicalSource(added.ID.GetSegment()) {
		d.trialJobs.latest[added.ID.Channel] = added
	}
}

// runTrials returns once the worker is admitted or its session has ended.
func (d *Dispatcher) runTrials(ctx context.Context, s *session) {
	inconclusiveCount, isAccused, retryDelay := 0, false, trialRetryDelay
	failureCounts := make(map[channel.ID]int) // Of the attempts without a result.
	for ctx.Err() == nil && d.needsTrial(s) {
		grant, result := d.assignTrial(s, failureCounts)
		if result == nil {
			monotonic.Sleep(ctx, timing.Poll)
			continue
		}
		var outcome verification.Outcome
		if grant.Result = waitForTrialResult(ctx, result); grant.Result.Size > 0 {
			outcome = d.checkTrial(ctx, s, grant, inconclusiveCount > 0 || isAccused)
		} else {
			failureCounts[grant.Bundle.Channel]++
		}
		isAccused = isAccused || outcome == verification.OutcomeDisputed
		if outcome == verification.OutcomeInconclusive {
			inconclusiveCount++
		}
		isExempt := grant.Result.Size == 0 && failureCounts[grant.Bundle.Channel] == 1 && len(failureCounts) <= maxExemptChannelCount
		if outcome != verification.OutcomeInconclusive && !isExempt || isAccused {
			retryDelay = min(2*retryDelay, verification.Interval)
		}
		if outcome == verification.OutcomeRight || inconclusiveCount >= maxInconclusiveCount && !isAccused {
			break
		}
		monotonic.Sleep(ctx, retryDelay)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s.isOnTrial = false
	d.scheduler.EndTrial(monotonic.Now(), s.id)
}

func (d *Dispatcher) needsTrial(s *session) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sessions[s.id] == s && d.quarantine.hasPool(s.identity.Pool)
}

// assignTrial sends the worker a copy of a recent job. It returns a nil channel if there is none, or if the worker has no slot.
func (d *Dispatcher) assignTrial(s *session, failureCounts map[channel.ID]int) (workerproto.Grant, <-chan object.Ref) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if s.slots == 0 {
		return workerproto.Grant{}, nil
	}
	latest := d.trialJobs.selectJob(failureCounts)
	if latest.ID.Channel == 0 {
		return workerproto.Grant{}, nil
	}
	bundle := job.NewBundle(job.ID{Channel: latest.ID.Channel, Sequence: workerproto.MinTrialSequence | rand.Int64()})
	grant := workerproto.Grant{
		Bundle: bundle, Source: latest.Source, Preroll: latest.Preroll, Info: latest.Info, Outputs: []media.Output{latest.Output}, Threads: 1, Holder: s.identity,
	}
	if s.trial.result != nil {
		s.queueCancellation(s.trial.bundle)
	}
	s.trial = trial{bundle: bundle, result: make(chan object.Ref, 1)}
	s.queueGrant(grant)
	s.startFlush()
	return grant, s.trial.result
}

// waitForTrialResult returns the zero Ref if the attempt has failed or timed out.
func waitForTrialResult(ctx context.Context, result <-chan object.Ref) (ref object.Ref) {
	ctx, cancel := context.WithTimeout(ctx, verification.VerdictTimeout)
	defer cancel()
	select {
	case ref = <-result:
	case <-ctx.Done():
	}
	return ref
}

// endTrialAttempt ignores a bundle that is not the session's open trial. The caller holds Dispatcher.mutex.
func (s *session) endTrialAttempt(bundle job.Bundle, ref object.Ref) {
	if s.trial.result != nil && s.trial.bundle == bundle {
		s.trial.result <- ref
		s.trial = trial{}
	}
}

func (d *Dispatcher) checkTrial(ctx context.Context, s *session, grant workerproto.Grant, allowsVerifiersOnTrial bool) verification.Outcome {
	d.mutex.Lock()
	check := d.verification.StartTrialCheck(formatWorkerName(s.identity))
	d.mutex.Unlock()
	grant.Bundle.SegmentID = job.SegmentID{Sequence: check.Seed}
	return d.runCheck(ctx, dueCheck{Check: check, suspect: s.identity, grant: grant, allowsVerifiersOnTrial: allowsVerifiersOnTrial})
}

// receiveTrialResult stores a result for its verifiers. No playlist lists it, so it expires like a late one.
func (d *Dispatcher) receiveTrialResult(ctx context.Context, u *upload) (workerproto.Receipt, error) {
	d.mutex.Lock()
	s := d.sessionsByIdentity[u.grant.Holder]
	isOpen := s != nil && s.trial.bundle == u.grant.Bundle
	d.mutex.Unlock()
	if !isOpen {
		return workerproto.Receipt{}, fmt.Errorf("%w: trial %v has ended", job.ErrClosed, u.grant.Bundle)
	}
	contents, err := d.readResults(u, nil, 1)
	if err != nil {
		releaseAll(contents)
		return workerproto.Receipt{}, err
	}
	ref, err := d.storeResult(ctx, u, result{id: u.grant.Bundle.GetJob(0), slices: contents})
	if err != nil {
		return workerproto.Receipt{}, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s.endTrialAttempt(u.grant.Bundle, ref)
	return workerproto.Receipt{Outcomes: []workerproto.Outcome{{Status: http.StatusCreated, Checksum: ref.Checksum}}}, nil
}
