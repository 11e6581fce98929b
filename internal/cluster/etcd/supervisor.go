package etcd

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	decisionInterval = timing.Tick / 2
	waitLogInterval  = timing.Session / 2
	// A running member stops once a condition has held for this long, which exceeds the age of a report.
	noQuorumTimeout   = 3 * fastPollInterval
	excludedTimeout   = 2 * reportTimeout
	damagedTimeout    = reportTimeout + syncProbeInterval
	stuckTimeout      = timing.Failover
	leaderlessTimeout = timing.Session
	// installTimeout replaces those two while a member installs a snapshot, which a restart would only repeat.
	// One core takes up to a minute for 2.4 million keys, and the largest database has 14 times as many.
	installTimeout = 30 * timing.Housekeeping
	// The delay before a restart doubles with every consecutive local failure.
	minRestartDelay = timing.Failure / 2
	maxRestartDelay = 3 * timing.Session
)

// errMustRestart is wrapped if a member stops although nothing is wrong with it locally.
var errMustRestart = errors.New("member must restart")

// supervisor runs this server's member, and restarts it whenever it fails or is left behind.
//
// A stopped member never resumes its Raft identity, because its disk may have gone back in time.
// If there is a leader, it joins as a learner. Otherwise the member with the newest log leads a
// recovery, once it is certain that this log holds every commit.
type supervisor struct {
	options *Options
	disk    *disk
	poller  *poller

	published   atomic.Pointer[report]
	instance    atomic.Pointer[instance]
	syncLatency atomic.Int64
	probeStart  atomic.Pointer[time.Time] // Nil between two probes of the disk.

	acceptedStopID atomic.Uint64 // The stop during which an operator has accepted the loss of commits.
	damageCount    atomic.Int64

	knownIndex         uint64 // The commit index at which this process last ran a voter, or 0.
	hasHadOtherMembers bool   // According to the log at the last stop.
}

func (s *supervisor) publishReport(r report) {
	r.Name, r.Zone, r.ClusterID, r.MemberNames = s.options.Name, s.options.Zone, s.disk.clusterID, s.options.listMemberNames()
	s.published.Store(&r)
}

func (s *supervisor) getReport() *report {
	r := *s.published.Load()
	r.IsWaiting = r.State == StateStopped && time.Since(r.stopTime) > absenceTimeout
	if i := s.instance.Load(); i != nil && r.State == StateRunning {
		observed := i.observation.Load()
		r.ID, r.LeaderID, r.IsCaughtUp = i.id, memberID(i.server.Lead()), i.isCaughtUp()
		r.IsLagging = r.IsCaughtUp && !i.isReplicating()
		r.Configuration, r.DatabaseSize, r.UsedSize = observed.configuration, observed.databaseSize, observed.usedSize
		r.Hash, r.IsDamaged = observed.hash, i.isDamaged.Load() || i.isLogDeleted.Load()
		r.IsInstalling = i.installCount.Load() > 0 // It is read first, so that a report without it has the snapshot's index.
		r.AppliedIndex = i.server.AppliedIndex()
		r.CommitLatency = time.Duration(s.syncLatency.Load())
	}
	return &r
}

// getPublicReport returns the report by which all servers decide, including this one.
func (s *supervisor) getPublicReport() *report {
	if s.isDiskHung() {
		return &report{Name: s.options.Name, ClusterID: s.disk.clusterID, State: StateUnreachable, IsDiskHung: true}
	}
	return s.getReport()
}

func (s *supervisor) run(ctx context.Context) {
	var restartDelay time.Duration
	for ctx.Err() == nil {
		i, err := s.waitAndStart(ctx, restartDelay)
		if err == nil {
			if err = s.supervise(ctx, i); ctx.Err() != nil {
				s.giveUpVote()
			}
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
		s.reportDamage(unreadable)
	}
	s.hasHadOtherMembers = log.hasOtherServer(s.options.Name)
	s.publishReport(report{
		State: StateStopped, StopID: rand.Uint64(), Term: log.term, Last: log.last, Settled: log.settled, Unsettled: log.unsettled,
		IsUnreadable: unreadable != nil, HasFailed: restartDelay > 0, IsContinuous: s.knownIndex > 0 && log.last.Index >= s.knownIndex,
		Markers: s.disk.listMarkers(), stopTime: time.Now(),
	})
	self := s.published.Load()
	logging := rate.Sometimes{Interval: waitLogInterval}
	for ; ; time.Sleep(decisionInterval) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		latest := s.poller.getReports()
		if id := latest.findInvitation(self); id != 0 {
			return s.start(raftLog{id: id}, nil)
		}
		recordErr := s.recordReturnedVotes(latest)
		if time.Since(self.stopTime) < restartDelay {
			continue
		}
		var reason error
		var termGap uint64
		if leader := latest.findLeader(); leader != nil {
			id := newMemberID(s.options.Name)
			if reason = s.requestAdmission(ctx, leader, id); reason == nil {
				return s.start(raftLog{id: id}, nil)
			}
		} else if termGap, reason = s.checkRecoverySource(ctx, latest); reason == nil {
			return s.recoverGroup(log, latest, termGap)
		}
		if time.Since(self.stopTime) > excludedTimeout {
			logging.Do(func() {
				s.options.Logger.Warn("metadata member is waiting for a quorum or a recovery", "reason", errors.Join(reason, recordErr))
			})
		}
	}
}

// checkRecoverySource returns a positive term gap if this member must lead a recovery. It fetches every
// report a second time, which proves that there was one instant at which all of them were true.
//
// Forwarded reports only complete a proof. Their members cannot fetch an invitation, so they count toward no majority.
func (s *supervisor) checkRecoverySource(ctx context.Context, latest reports) (termGap uint64, err error) {
	names := s.options.listMemberNames()
	source, err := latest.selectRecoverySource(names)
	isForced := errors.Is(err, errNoProof) && source.StopID == s.acceptedStopID.Load()
	areMissingAbsent := s.poller.areAbsent(latest.listMissing(names)...)
	needsForwarding := errors.Is(err, errNoProof) && !isForced && source.Name == s.options.Name && areMissingAbsent
	if needsForwarding {
		direct := latest
		latest = s.poller.addForwardedReports(ctx, direct)
		if source, err = latest.selectRecoverySource(names); err == nil {
			err = latest.checkMarkers(source, direct.listReturnedVotes(source, names))
		}
	}
	switch {
	case err != nil && !isForced:
		return 0, err
	case source.Name != s.options.Name:
		return 0, fmt.Errorf("member %q has the newest log", source.Name)
	case !areMissingAbsent:
		return 0, fmt.Errorf("members %q may be about to start", latest.listMissing(names))
	}
	if err := s.poller.checkFounding(); err != nil && source.Last.Index == 0 {
		return 0, err
	}
	if err := s.poller.checkSingleHistory(s.hasHadOtherMembers); err != nil {
		return 0, err
	}
	fresh := s.poller.fetchReports(ctx, reportTimeout)
	if needsForwarding {
		fresh = s.poller.addForwardedReports(ctx, fresh)
	}
	if !maps.EqualFunc(fresh, latest, func(a, b *report) bool { return a.StopID == b.StopID }) {
		return 0, errors.New("a member has changed its state")
	}
	if isForced {
		s.options.Logger.Error("resuming at an operator's request", "risk", err)
		return forcedTermGap, nil
	}
	return 1, nil
}

// start runs etcd on a copy of log in a new directory. The log of a member that joins has only an identity.
func (s *supervisor) start(log raftLog, invitations map[string]invitation) (*instance, error) {
	s.publishReport(report{State: StateStarting})
	directory, err := s.disk.createDirectory()
	if err != nil {
		return nil, err
	}
	database, err := createDatabase(directory, "db")
	if err != nil {
		return nil, err
	}
	defer database.close()
	g := newGuard(s.options.Logger)
	if err := g.run(func() error { return log.copyTo(g.logger, directory, s.disk.clusterID, database) }); err != nil {
		return nil, err
	}
	i, err := startInstance(g, s.options, s.poller, &log, directory)
	if err != nil {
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
		i.close()
		if i.isCaughtUp() {
			s.knownIndex = i.server.CommittedIndex()
		}
	}()
	names := s.options.listMemberNames()
	var noQuorum, leaderless, excluded, stuck, damaged, deleted conditionTimer
	var previousIndex, previousSum uint64
	removeOldDirectories := sync.OnceFunc(func() {
		s.disk.removeOthers(i.directory)
		s.disk.removeMarkers()
	})
	for {
		select {
		case <-ctx.Done():
			s.waitForDemotions(i)
			s.resignBeforeStop(i)
			return ctx.Err()
		case <-i.ctx.Done():
			return context.Cause(i.ctx)
		case <-time.After(fastPollInterval):
		}
		if i.isVerified.Load() {
			removeOldDirectories()
		}
		if err := s.poller.checkSingleHistory(s.hasHadOtherMembers); err != nil {
			return fmt.Errorf("%w: %w", errMustRestart, err)
		}
		latest := s.poller.getReports()
		self, group := s.getReport(), names
		if self.IsCaughtUp {
			joined := s.listJoinedNames(i)
			group = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return latest[name] == nil && !slices.Contains(joined, name) })
		}
		// Only a majority can start again. The followers' opinions of the leader do not count: a learner
		// has no election timeout, so it never forgets its last one.
		isLeaderless := latest.findLeader() == nil && len(latest) > len(group)/2 && s.poller.areAbsent(latest.listMissing(group)...)
		if len(latest) < len(names) && self.isReplicating() {
			isLeaderless = false // The leader has moved to an address that this server's configuration lacks.
		}
		isExcluded, isRemoved := latest.isExcluded(self)
		// A restart covers every cause that monitorStream does not, such as a reset that was lost.
		isStuck := self.IsCaughtUp && self.AppliedIndex == previousIndex && latest.hasMajorityBeyond(self.AppliedIndex, len(names))
		var sum uint64 // It grows while a recovery replays its log.
		maxStuckTime, maxLeaderlessTime := stuckTimeout, leaderlessTimeout
		if self.IsInstalling {
			maxStuckTime = installTimeout
		}
		for _, r := range latest {
			if sum += r.AppliedIndex; r.IsInstalling {
				maxLeaderlessTime = installTimeout
			}
		}
		isIdle := sum == previousSum
		previousIndex, previousSum = self.AppliedIndex, sum
		switch {
		case latest.hasDiverged(self, len(names)):
			err := fmt.Errorf("the database differs from the majority's at revision %d", self.Hash.Revision)
			s.reportDamage(err)
			return err
		case damaged.measure(self.IsDamaged && latest.canSpareDamaged(self.Name, len(names))) > damagedTimeout:
			return fmt.Errorf("%w to replace its damaged log", errMustRestart)
		case deleted.measure(i.isLogDeleted.Load() && latest.countIntact() > 0) > leaderlessTimeout:
			return fmt.Errorf("%w: its log was deleted", errMustRestart) // A recovery copies the intact one.
		case stuck.measure(isStuck) > maxStuckTime:
			return fmt.Errorf("%w: it has stayed at index %d for %v, behind a majority", errMustRestart, self.AppliedIndex, maxStuckTime)
		case noQuorum.measure(isLeaderless && !latest.canElectLeader()) > noQuorumTimeout:
			return fmt.Errorf("%w: too few voters are running", errMustRestart)
		case leaderless.measure(isLeaderless && isIdle) > maxLeaderlessTime:
			return fmt.Errorf("%w: no leader for %v although a majority is reachable", errMustRestart, maxLeaderlessTime)
		case excluded.measure(isExcluded) > excludedTimeout || isRemoved:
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
