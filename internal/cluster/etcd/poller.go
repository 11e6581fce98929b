package etcd

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// poller keeps the latest report of every member.
type poller struct {
	options        *Options
	getLocalReport func() *report // Nil on a server that is only a client.
	startTime      time.Time

	mutex  sync.Mutex
	latest reports
	errors map[string]error
	// absences holds how long each member's polls have failed. A pause of this process counts as one poll at most.
	absences map[string]time.Duration
	askedAt  map[string]time.Time // When each member last polled this one.
	// hasUnlistedMember is set once a member with data that is not in options.Members has done so.
	hasUnlistedMember bool
	// hasUnlistedGroup is set once such a member was part of a running group.
	hasUnlistedGroup bool
}

// pollMember polls one member until ctx ends. Members are polled independently, so a paused one delays no other.
func (p *poller) pollMember(ctx context.Context, member Member, isReady func() bool) {
	for interval := time.Duration(0); ctx.Err() == nil; {
		start := time.Now()
		r, err := p.fetchReport(ctx, member, reportTimeout)
		roundTrip := time.Since(start)
		p.mutex.Lock()
		if p.errors[member.Name] = err; err == nil {
			p.latest[member.Name], p.absences[member.Name] = r, 0
		} else {
			if p.absences[member.Name] += min(roundTrip, reportTimeout); p.latest[member.Name] == nil {
				p.absences[member.Name] += interval
			}
			delete(p.latest, member.Name)
		}
		p.mutex.Unlock()
		interval = fastPollInterval
		if isReady() && (err != nil || r.isReplicating()) {
			interval = steadyPollInterval
		}
		monotonic.Sleep(ctx, interval)
	}
}

func (p *poller) fetchReport(ctx context.Context, member Member, timeout time.Duration) (r *report, err error) {
	request := reportRequest{From: p.options.Name}
	if p.getLocalReport != nil {
		if r = p.getLocalReport(); r.IsDiskHung {
			request.From = "" // This request must not count as a sign of life.
		}
		request.HasLog, request.IsReplicating = r.Last.Index > 0 || r.AppliedIndex > 0, r.isReplicating()
	}
	if member.Name != p.options.Name {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		r, err = getReportMethod.Call(ctx, p.options.PeerClient, member.PeerURL, request)
	}
	switch {
	case err != nil:
		return nil, err
	case r == nil || r.Name != member.Name || r.ClusterID != p.options.computeEtcdClusterID():
		return nil, fmt.Errorf("the server at %s is not member %q of this cluster", member.PeerURL, member.Name)
	case r.IsDiskHung:
		return nil, errDiskHung
	case r.State == StateUnreachable:
		return nil, fmt.Errorf("member %q has shut down", member.Name)
	}
	return r, nil
}

// fetchReports bypasses the cache. It omits the members that do not answer within timeout.
func (p *poller) fetchReports(ctx context.Context, timeout time.Duration) reports {
	results := make(chan *report)
	for _, member := range p.options.Members {
		go func() {
			r, _ := p.fetchReport(ctx, member, timeout) // pollMember records the errors.
			results <- r
		}()
	}
	fresh := reports{}
	for range p.options.Members {
		if r := <-results; r != nil {
			fresh[r.Name] = r
		}
	}
	return fresh
}

// addForwardedReports returns direct, plus fresh reports of the members that only those in direct reach.
func (p *poller) addForwardedReports(ctx context.Context, direct reports) reports {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	forwarded := make([]reports, len(p.options.Members))
	var calls sync.WaitGroup
	for index, member := range p.options.Members {
		if member.Name != p.options.Name && direct[member.Name] != nil {
			// After an error, as from a release before 0.3.1, the members stay unreachable.
			calls.Go(func() {
				forwarded[index], _ = forwardReportsMethod.Call(ctx, p.options.PeerClient, member.PeerURL, struct{}{})
			})
		}
	}
	calls.Wait()
	merged := maps.Clone(direct)
	for _, name := range direct.listMissing(p.options.listMemberNames()) {
		for _, rs := range forwarded {
			if r := rs[name]; r != nil {
				merged[name] = r
			}
		}
	}
	return merged
}

func (p *poller) getReports() reports {
	p.mutex.Lock()
	latest := maps.Clone(p.latest)
	p.mutex.Unlock()
	if p.getLocalReport != nil {
		if r := p.getLocalReport(); !r.IsDiskHung {
			latest[p.options.Name] = r
		}
	}
	return latest
}

func (p *poller) listReachedIDs() (ids []memberID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, r := range p.latest {
		if r.ID != 0 {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// getLeaderID returns the leader according to the local member, whose report is never stale, or else
// according to the others. It returns 0 if there is none.
func (p *poller) getLeaderID() memberID {
	latest := p.getReports()
	if local := latest[p.options.Name]; local != nil && local.IsCaughtUp {
		return local.LeaderID
	}
	if leader := latest.findLeader(); leader != nil {
		return leader.ID
	}
	return 0
}

// getError returns the reason why a member is unreachable.
func (p *poller) getError(name string) error {
	if name == p.options.Name {
		return errDiskHung // Nothing else hides the local member.
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.errors[name]
}

// areAbsent reports whether each of the named members has been unreachable for absenceTimeout.
func (p *poller) areAbsent(names ...string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !slices.ContainsFunc(names, func(name string) bool { return p.absences[name] < absenceTimeout })
}

// recordRequest notes a sign of life of a member that may be unreachable only at its configured address.
func (p *poller) recordRequest(request reportRequest) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isMember := p.options.findMember(request.From); isMember {
		p.askedAt[request.From] = time.Now()
	} else if request.HasLog {
		p.hasUnlistedMember, p.hasUnlistedGroup = true, p.hasUnlistedGroup || request.IsReplicating
	}
}

// checkFounding returns why the listed members, which have no data, must not start a group.
func (p *poller) checkFounding() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.hasUnlistedMember:
		return fmt.Errorf("the setting members is %q, but a member outside that list has data; correct it, and restart this server", p.options.listMemberNames())
	case len(p.options.Members) == 1 && time.Since(p.startTime) < absenceTimeout: // With more, one of the others would have the data.
		return errors.New("a member with data may be about to poll this one")
	}
	return nil
}

// checkSingleHistory fails if this member has founded a second group.
// If its log has never had another member, the log of the one that polls it has another origin.
func (p *poller) checkSingleHistory(hasHadOtherMembers bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasUnlistedGroup && len(p.options.Members) == 1 && !hasHadOtherMembers {
		return fmt.Errorf("the setting members is %q, but members outside that list run this cluster; correct it, and restart this server, which discards its own commits", p.options.listMemberNames())
	}
	return nil
}

func (p *poller) hasRecentRequest(name string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.askedAt[name]) < absenceTimeout
}
