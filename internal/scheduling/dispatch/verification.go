package dispatch

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/scheduling/verification"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// verifyMethod asks the receiver's workers for verdicts. A small pool has too few on one server.
const verifyMethod = peer.Method[verifyRequest, []verification.Verdict]("/peer/v2/dispatch/verify")

type verifyRequest struct {
	verification.Round
	Grant workerproto.Grant `json:"grant"`
	// AllowsVerifiersOnTrial is set for a trial that the other workers have left undecided.
	AllowsVerifiersOnTrial bool `json:"allows_verifiers_on_trial,omitempty"`
}

// contribution is the slice of a result that one worker encoded.
type contribution struct {
	author *workerproto.Identity // nil if this result of the worker's bundle is not the one to check.
	slice  media.Slice
}

// dueCheck is a check that Run has yet to start.
type dueCheck struct {
	*verification.Check
	suspect                workerproto.Identity
	grant                  workerproto.Grant
	allowsVerifiersOnTrial bool // As in verifyRequest.
}

// queueChecks offers each contribution to a published result to the policy, and its channel to the trials.
func (d *Dispatcher) queueChecks(grant *workerproto.Grant, complete result, published object.Ref) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.trialJobs.publishedChannel = complete.id.Channel
	for _, part := range complete.contributions {
		if check := d.startCheck(part.author); check != nil {
			d.dueChecks = append(d.dueChecks, dueCheck{Check: check, suspect: *part.author, grant: workerproto.Grant{
				Bundle: job.Bundle{SegmentID: job.SegmentID{Sequence: check.Seed}, Renditions: job.LowestRendition, Slice: part.slice},
				Source: grant.Source, Preroll: grant.Preroll, Info: grant.Info, Outputs: []media.Output{grant.Outputs[complete.index]}, Threads: 1, Result: published,
			}})
		}
	}
}

// startCheck returns nil unless a result of author is due for a check. The caller holds the mutex.
func (d *Dispatcher) startCheck(author *workerproto.Identity) *verification.Check {
	if author == nil {
		return nil
	}
	if id := d.findWorker(*author); id != 0 {
		return d.verification.StartCheck(monotonic.Now(), verification.WorkerID(id))
	}
	return d.verification.StartDetachedCheck(monotonic.Now(), formatWorkerName(*author))
}

func (d *Dispatcher) takeDueChecks() (checks []dueCheck, trials []*session) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	checks, d.dueChecks = d.dueChecks, nil
	trials, d.dueTrials = d.dueTrials, nil
	return checks, trials
}

func (d *Dispatcher) runCheck(ctx context.Context, check dueCheck) verification.Outcome {
	for round := check.StartRound(); round.Count > 0; round = check.StartRound() {
		request := verifyRequest{Round: round, Grant: check.grant, AllowsVerifiersOnTrial: check.allowsVerifiersOnTrial}
		if round.Suspect != "" {
			request.Grant.MarkOwnResult()
		}
		for _, verdict := range d.collectVerdicts(ctx, request) {
			check.RecordVerdict(verdict)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	outcome := d.verification.FinishCheck(monotonic.Now(), check.Check)
	d.metrics.checks.WithLabelValues(string(outcome)).Inc()
	switch outcome {
	case verification.OutcomeWrong:
		d.quarantineWorker(check.suspect, encoder.ErrWrongPictures)
	case verification.OutcomeDisputed:
		d.logger.Warn("worker's pictures were called wrong, but by too few verifiers to remove it", "pool", check.suspect.Pool, "worker", check.suspect.Name)
	}
	return outcome
}

// collectVerdicts asks this server's workers, and for the remainder those of other servers: one
// server after another for a single verdict, and side by side for a panel.
func (d *Dispatcher) collectVerdicts(ctx context.Context, request verifyRequest) []verification.Verdict {
	ctx, cancel := context.WithTimeout(ctx, verification.VerdictTimeout)
	defer cancel()
	verifiers := d.assignCheck(request)
	view, _ := d.options.Membership.GetView()
	servers := view.ListEligible(view.Self)
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })

	isPanel := request.Count > 1
	request.Count -= len(verifiers)
	answers := make([][]verification.Verdict, len(servers))
	var calls sync.WaitGroup
	for index := 0; index < len(servers) && request.Count > 0; index++ {
		calls.Go(func() {
			answers[index], _ = verifyMethod.Call(ctx, d.options.PeerClient, servers[index].PeerURL, request) // A failed server has no verdict.
		})
		if !isPanel {
			if calls.Wait(); len(answers[index]) > 0 {
				break
			}
		}
	}
	verdicts := d.waitForVerdicts(ctx, verifiers, request.Grant.Bundle)
	calls.Wait()
	return append(verdicts, slices.Concat(answers...)...)
}

func (d *Dispatcher) serveVerifyRequest(ctx context.Context, request verifyRequest) ([]verification.Verdict, error) {
	ctx, cancel := context.WithTimeout(ctx, verification.VerdictTimeout)
	defer cancel()
	return d.waitForVerdicts(ctx, d.assignCheck(request), request.Grant.Bundle), nil
}

// verifier is a worker that has been sent a check.
type verifier struct {
	session *session
	// finalState receives the attempt's final state, or StateFinished at the end of the session.
	finalState chan workerproto.State
}

func (d *Dispatcher) assignCheck(request verifyRequest) (verifiers []verifier) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now, grant := monotonic.Now(), request.Grant
	isUsable := func(id verification.WorkerID) bool {
		s := d.sessions[scheduler.WorkerID(id)]
		return d.scheduler.CanAssignCheck(now, scheduler.WorkerID(id)) && (request.AllowsVerifiersOnTrial || !s.isOnTrial) && (s.canStream() || !grant.Result.IsChained())
	}
	for _, id := range d.verification.SelectVerifiers(now, request.Round, isUsable) {
		v := verifier{session: d.sessions[scheduler.WorkerID(id)], finalState: make(chan workerproto.State, 1)}
		verifiers, v.session.checks[grant.Bundle], grant.Holder = append(verifiers, v), v.finalState, v.session.identity
		d.scheduler.AddCheck(now, v.session.id, grant.Bundle, encoder.CountCheckPixels(grant.Info))
		v.session.queueGrant(grant)
		v.session.startFlush()
	}
	return verifiers
}

func (d *Dispatcher) waitForVerdicts(ctx context.Context, verifiers []verifier, bundle job.Bundle) (verdicts []verification.Verdict) {
	for _, v := range verifiers {
		context.AfterFunc(ctx, func() {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			v.session.endCheck(bundle, workerproto.StateFinished)
		})
		state := <-v.finalState
		verdicts = append(verdicts, verification.Verdict{
			Verifier: formatWorkerName(v.session.identity), IsRight: state == workerproto.StateRightPictures, IsWrong: state == workerproto.StateWrongPictures,
		})
	}
	return verdicts
}

// endCheck ignores a bundle that is no open check of the session. The caller holds Dispatcher.mutex.
func (s *session) endCheck(bundle job.Bundle, state workerproto.State) {
	if finalState := s.checks[bundle]; finalState != nil {
		finalState <- state
		delete(s.checks, bundle)
	}
}

// endAllChecks gives each open check of the session no verdict. The caller holds Dispatcher.mutex.
func (s *session) endAllChecks() {
	for bundle := range s.checks {
		s.endCheck(bundle, workerproto.StateFinished)
	}
}

// ListVerifiers returns the distinct names of workers that take checks: up to verification.MinWorkerCount of each of as many pools.
func (d *Dispatcher) ListVerifiers() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now, names, countsByPool := monotonic.Now(), []string{}, map[string]int{}
	for id, s := range d.sessions {
		count := countsByPool[s.identity.Pool]
		if count == verification.MinWorkerCount || count == 0 && len(countsByPool) == verification.MinWorkerCount {
			continue
		}
		if name := formatWorkerName(s.identity); d.scheduler.IsVerifier(now, id) && !slices.Contains(names, name) {
			names, countsByPool[s.identity.Pool] = append(names, name), count+1
		}
	}
	return names
}

// ListDisputes returns this server's workers that are accused, but by too few votes.
func (d *Dispatcher) ListDisputes() []verification.Dispute {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.verification.ListDisputes()
}

func formatWorkerName(identity workerproto.Identity) string {
	return identity.Pool + "/" + identity.Name
}
