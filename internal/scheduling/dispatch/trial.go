package dispatch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"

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
	// maxInconclusiveCount checks without any verdict admit a worker, because the pool may have no other.
	maxInconclusiveCount = 4
)

// trial is the attempt that a worker on trial has been sent.
type trial struct {
	bundle job.Bundle
	result chan object.Ref
}

// recordLatestJob requires the mutex.
func (d *Dispatcher) recordLatestJob(added job.Job) {
	if added.ID.Rendition == 0 && d.scheduler.IsTypicalSource(added.ID.GetSegment()) {
		d.latestJob = added
	}
}

// runTrials returns once the worker is admitted or its session has ended.
func (d *Dispatcher) runTrials(ctx context.Context, s *session) {
	inconclusiveCount, isAccused, retryDelay := 0, false, trialRetryDelay
	for ctx.Err() == nil && d.needsTrial(s) {
		grant, result := d.assignTrial(s)
		if result == nil {
			monotonic.Sleep(ctx, timing.Poll)
			continue
		}
		var outcome verification.Outcome
		if grant.Result = waitForTrialResult(ctx, result); grant.Result.Size > 0 {
			outcome = d.checkTrial(ctx, s, grant, inconclusiveCount > 0 || isAccused)
		}
		isAccused = isAccused || outcome == verification.OutcomeDisputed
		if outcome == verification.OutcomeInconclusive {
			inconclusiveCount++
		}
		if outcome != verification.OutcomeInconclusive || isAccused {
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

// assignTrial sends the worker a copy of the latest job. It returns no channel if there is no recent one.
func (d *Dispatcher) assignTrial(s *session) (workerproto.Grant, <-chan object.Ref) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	latest := &d.latestJob
	if latest.ID.Channel == 0 || monotonic.Now() > latest.Deadline+verification.VerdictTimeout || s.slots == 0 {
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
	ref, err := d.storeResult(ctx, u.grant, result{id: u.grant.Bundle.GetJob(0), slices: contents})
	if err != nil {
		return workerproto.Receipt{}, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s.endTrialAttempt(u.grant.Bundle, ref)
	return workerproto.Receipt{Outcomes: []workerproto.Outcome{{Status: http.StatusCreated, Checksum: ref.Checksum}}}, nil
}
