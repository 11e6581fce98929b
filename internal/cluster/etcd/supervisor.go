package etcd

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	decisionInterval = 25 * time.Millisecond
	waitLogInterval  = 5 * time.Second
	// A running member stops once a condition has held for this long, which exceeds the age of a report.
	noQuorumTimeout   = 3 * fastPollInterval
	excludedTimeout   = 2 * reportTimeout
	stuckTimeout      = 3 * time.Second
	leaderlessTimeout = 10 * time.Second
	// The delay before a restart doubles with every consecutive local failure.
	minRestartDelay = 500 * time.Millisecond
	maxRestartDelay = 30 * time.Second
)

// errMustRestart is wrapped if a member stops although nothing is wrong with it locally.
var errMustRestart = errors.New("member must restart")

// supervisor runs this server's member, and restarts it whenever it fails or is left behind.
//
// A stopped member never resumes its Raft identity on its own, because its disk may have gone back
// in time. If there is a leader, it joins as a learner with a new identity. If all members are
// stopped, the one with the newest log resumes, and invites the others with new identities.
type supervisor struct {
	options *Options
	disk    *disk
	poller  *poller

	published   atomic.Pointer[report]
	instance    atomic.Pointer[instance]
	syncLatency atomic.Int64
	resignedAt  atomic.Pointer[time.Time] // When this member last stopped as the leader because of its slow links.
	admission   sync.Mutex                // Serializes the changes of configuration that this member makes as the leader.

	lockedDirectory string // Still held by a failed instance.
}

func (s *supervisor) publishReport(r report) {
	r.Name, r.ClusterID, r.MemberNames = s.options.Name, s.disk.clusterID, s.options.listMemberNames()
	s.published.Store(&r)
}

func (s *supervisor) getReport() *report {
	r := *s.published.Load()
	if i := s.instance.Load(); i != nil && r.State == StateRunning {
		observed := i.observation.Load()
		r.ID, r.LeaderID, r.IsCaughtUp = i.id, memberID(i.server.Lead()), i.isCaughtUp()
		r.IsLagging = r.IsCaughtUp && !i.isReplicating()
		r.Configuration, r.DatabaseSize = observed.configuration, observed.databaseSize
		r.AppliedIndex = i.server.AppliedIndex()
		r.CommitLatency = s.estimateCommitLatency()
	}
	return &r
}

func (s *supervisor) run(ctx context.Context) {
	var restartDelay time.Duration
	for ctx.Err() == nil {
		i, err := s.waitAndStart(ctx, restartDelay)
		if err == nil {
			err = s.supervise(ctx, i)
			if i.isCaughtUp() {
				restartDelay = 0
			}
		}
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, errMustRestart) || errors.Is(err, errStopped):
			restartDelay = 0
			s.options.Logger.Warn("metadata member is restarting", "reason", err)
		default:
			restartDelay = min(max(2*restartDelay, minRestartDelay), maxRestartDelay)
			s.options.Logger.Error("metadata member failed; this server continues as a client", "error", err, "restart_delay", restartDelay)
		}
	}
	s.publishReport(report{State: StateUnreachable}) // The peer listener may outlive this member.
}

// waitAndStart reports this member as stopped until one of the safe ways to start applies.
// A positive restartDelay means that the previous run failed.
func (s *supervisor) waitAndStart(ctx context.Context, restartDelay time.Duration) (*instance, error) {
	log, unreadable := s.disk.findNewestLog()
	if unreadable != nil {
		s.options.Logger.Error("metadata log is unreadable; it will be replaced from the other members", "error", unreadable)
	}
	s.publishReport(report{
		State: StateStopped, StopID: rand.Uint64(), Term: log.term, Last: log.last,
		IsUnreadable: unreadable != nil, HasFailed: restartDelay > 0,
	})
	self, stopTime := s.published.Load(), time.Now()
	logging := rate.Sometimes{Interval: waitLogInterval}
	for ; ; time.Sleep(decisionInterval) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		latest := s.poller.getReports()
		if id := latest.findInvitation(self); id != 0 {
			return s.joinGroup(id)
		}
		if time.Since(stopTime) < restartDelay {
			continue
		}
		var reason error
		if leader := latest.findLeader(); leader != nil {
			id := newMemberID(s.options.Name)
			if reason = s.requestAdmission(ctx, leader, id); reason == nil {
				return s.joinGroup(id)
			}
		} else if reason = s.checkRecoverySource(ctx, latest); reason == nil {
			return s.recoverGroup(log, latest)
		}
		if time.Since(stopTime) > excludedTimeout {
			logging.Do(func() {
				s.options.Logger.Warn("metadata member is waiting for a quorum or for all members", "reason", reason)
			})
		}
	}
}

// checkRecoverySource returns nil if this member must lead a recovery. It fetches every report a
// second time, which proves that there was one instant at which all of them were true.
func (s *supervisor) checkRecoverySource(ctx context.Context, latest reports) error {
	source, err := latest.selectRecoverySource(s.options.listMemberNames())
	if err != nil {
		return err
	}
	if source.Name != s.options.Name {
		return fmt.Errorf("member %q has the newest log", source.Name)
	}
	fresh := s.poller.fetchReports(ctx, reportTimeout)
	for name, r := range latest {
		if fresh[name] == nil || fresh[name].StopID != r.StopID {
			return fmt.Errorf("member %q has changed its state", name)
		}
	}
	return nil
}

// joinGroup starts with an empty log under an identity that the group has just been given.
func (s *supervisor) joinGroup(id memberID) (*instance, error) {
	s.publishReport(report{State: StateStarting})
	g := newGuard(s.options.Logger)
	directory, err := s.createEmptyLog(g, id)
	if err != nil {
		return nil, err
	}
	return s.start(g, id, directory, nil)
}

func (s *supervisor) createEmptyLog(g *guard, id memberID) (string, error) {
	directory, err := s.disk.createDirectory()
	if err != nil {
		return "", err
	}
	return directory, g.run(func() error { return createLog(g.logger, directory, s.disk.clusterID, id) })
}

// recoverGroup restarts the group from log, which is empty on the first start of a cluster.
func (s *supervisor) recoverGroup(log raftLog, stopped reports) (i *instance, err error) {
	s.publishReport(report{State: StateStarting})
	s.logRecovery(log, stopped)
	g := newGuard(s.options.Logger)
	if log.last.Index == 0 {
		if log.directory, err = s.createEmptyLog(g, newMemberID(s.options.Name)); err == nil {
			log, err = s.disk.readDirectory(log.directory)
		}
	} else if log.directory == s.lockedDirectory {
		log.directory, err = s.disk.replaceByCopy(log.directory)
	}
	if err != nil {
		return nil, err
	}
	var (
		term   uint64
		others []Member
	)
	ids, invitations := map[string]memberID{}, map[string]invitation{}
	for _, member := range s.options.Members {
		r := stopped[member.Name]
		term = max(term, r.Term+1, r.Last.Term+1)
		if member.Name != s.options.Name {
			others, ids[member.Name] = append(others, member), newMemberID(member.Name)
			invitations[member.Name] = invitation{StopID: r.StopID, ID: ids[member.Name]}
		}
	}
	self, _ := s.options.findMember(s.options.Name)
	if err := g.run(func() error { return log.reconfigure(g.logger, term, self, others, ids) }); err != nil {
		s.lockedDirectory = log.directory
		return nil, err
	}
	return s.start(g, log.id, log.directory, invitations)
}

func (s *supervisor) logRecovery(log raftLog, stopped reports) {
	emptyCount := 0
	for _, r := range stopped {
		if r.Last.Index == 0 {
			emptyCount++
		}
	}
	s.options.Logger.Info("starting the metadata group from this member's log", "term", log.last.Term, "index", log.last.Index)
	if log.last.Index > 0 && emptyCount > len(stopped)/2 {
		s.options.Logger.Error("a majority of the metadata members has no data; the last commits may be lost", "empty_count", emptyCount)
	}
}

func (s *supervisor) start(g *guard, id memberID, directory string, invitations map[string]invitation) (*instance, error) {
	i, err := startInstance(g, s.options, s.poller, id, directory)
	if err != nil {
		s.lockedDirectory = directory
		return nil, err
	}
	s.instance.Store(i)
	s.publishReport(report{State: StateRunning, Invitations: invitations})
	s.startMaintenance(i)
	return i, nil
}

// supervise waits for a reason to stop the instance, stops it and returns the reason.
func (s *supervisor) supervise(ctx context.Context, i *instance) error {
	defer func() {
		s.publishReport(report{State: StateStarting})
		s.instance.Store(nil)
		if !i.close() {
			s.lockedDirectory = i.directory
		}
	}()
	names := s.options.listMemberNames()
	var noQuorum, leaderless, excluded, stuck conditionTimer
	var previousIndex uint64
	removeOldDirectories := sync.OnceFunc(func() { s.disk.removeOthers(i.directory) })
	for {
		select {
		case <-ctx.Done():
			s.resignBeforeStop(i)
			return ctx.Err()
		case <-i.ctx.Done():
			return context.Cause(i.ctx)
		case <-time.After(fastPollInterval):
		}
		if i.isCaughtUp() {
			removeOldDirectories()
		}
		latest := s.poller.getReports()
		isLeaderless := latest.isLeaderless(names)
		// A restart covers every cause that monitorStream does not, such as a reset that was lost.
		index := i.server.AppliedIndex()
		isStuck := i.isCaughtUp() && index == previousIndex && latest.hasMajorityBeyond(index, len(names))
		previousIndex = index
		switch {
		case stuck.measure(isStuck) > stuckTimeout:
			return fmt.Errorf("%w: it has stayed at index %d for %v, behind a majority", errMustRestart, index, stuckTimeout)
		case noQuorum.measure(isLeaderless && !latest.canElectLeader()) > noQuorumTimeout:
			return fmt.Errorf("%w: too few voters are running", errMustRestart)
		case leaderless.measure(isLeaderless) > leaderlessTimeout:
			return fmt.Errorf("%w: no leader for %v although all members are reachable", errMustRestart, leaderlessTimeout)
		case excluded.measure(latest.isExcluded(i.id)) > excludedTimeout:
			return fmt.Errorf("%w: the leader does not list it", errMustRestart)
		}
	}
}

// conditionTimer measures how long a condition has held. It counts polls rather than elapsed time,
// so that a pause of this process, during which the reports became stale, does not count.
type conditionTimer struct{ pollCount int }

func (t *conditionTimer) measure(isTrue bool) time.Duration {
	if t.pollCount++; !isTrue {
		t.pollCount = 0
	}
	return time.Duration(t.pollCount) * fastPollInterval
}
