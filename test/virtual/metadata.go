package virtual

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// The timing of package etcd.
const (
	tickInterval    = timing.Tick
	electionTimeout = 500 * time.Millisecond // Each election draws one to two times this.
	// rejoinDuration is how long a restarted member takes to catch up and vote.
	rejoinDuration = time.Second
	// A leader whose disk takes slowSyncLatency for electionTimeout hands over its role, if another is four times as fast.
	slowSyncLatency = 100 * time.Millisecond
	messageSize     = 512
)

// group stands in for etcd, whose server needs real sockets and files. The state is a kvtest.Store, so
// it is always linearizable. What is modelled is when a call succeeds: it needs a leader, and takes
// the simulated network's delays to that leader and from there to a majority of the members.
type group struct {
	// downtime is how long runElections sleeps at its next tick, in nanoseconds. No server may run meanwhile.
	downtime atomic.Int64

	store       *kvtest.Store
	memberNames []string

	mutex       sync.Mutex
	random      *rand.Rand
	members     map[string]*metadataClient // The latest process of each.
	leader      *metadataClient            // Nil during an election.
	commitTimes map[int64]time.Time        // By revision.
}

func newGroup(seed uint64, memberNames []string) *group {
	g := &group{
		store: kvtest.NewStore(), memberNames: memberNames, random: rand.New(rand.NewPCG(seed, 1)),
		members: map[string]*metadataClient{}, commitTimes: map[int64]time.Time{},
	}
	g.store.SetCommitHook(func(change kv.Change) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.commitTimes[change.Revision] = time.Now()
	})
	return g
}

func (g *group) getLeader() *metadataClient {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.leader
}

func (g *group) listVoters() (voters []*metadataClient) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, name := range g.memberNames {
		if member := g.members[name]; member != nil && time.Since(member.startTime) >= rejoinDuration {
			voters = append(voters, member)
		}
	}
	return voters
}

// sampleQuorumDelay returns the time in which a majority answers member, and stores an entry if isWrite.
func (g *group) sampleQuorumDelay(member *metadataClient, size int, isWrite bool) (time.Duration, bool) {
	var delays []time.Duration
	for _, voter := range g.listVoters() {
		request, isDelivered := member.process.SampleDelay(voter.process, size, kvtest.CallTimeout)
		response, isAnswered := voter.process.SampleDelay(member.process, messageSize, kvtest.CallTimeout)
		if isWrite {
			request += voter.getSyncLatency()
		}
		if isDelivered && isAnswered {
			delays = append(delays, request+response)
		}
	}
	slices.Sort(delays)
	if index := len(g.memberNames) / 2; index < len(delays) {
		return delays[index], true
	}
	return 0, false
}

func (g *group) reachesMajority(member *metadataClient) bool {
	connected := slices.DeleteFunc(g.listVoters(), func(voter *metadataClient) bool {
		return !member.process.CanReach(voter.process) || !voter.process.CanReach(member.process)
	})
	return len(connected) > len(g.memberNames)/2
}

func (g *group) canLead(member *metadataClient) bool {
	latency := member.getSyncLatency()
	hasSuccessor := latency > slowSyncLatency && slices.ContainsFunc(g.listVoters(), func(voter *metadataClient) bool {
		return voter.getSyncLatency() < latency/4 && g.reachesMajority(voter)
	})
	return g.reachesMajority(member) && !hasSuccessor
}

// isDeposed reports whether a follower would campaign against leader.
func (g *group) isDeposed(leader *metadataClient) bool {
	return slices.ContainsFunc(g.listVoters(), func(voter *metadataClient) bool {
		return voter != leader && voter.process.IsRunning() && voter.isSlow(cluster.ComputeServerID(leader.name))
	})
}

// runElections replaces a leader that has been unable to lead for an election timeout.
func (g *group) runElections(ctx context.Context) {
	var electionTime time.Time
	monotonic.Repeat(ctx, tickInterval, func() {
		time.Sleep(time.Duration(g.downtime.Swap(0)))
		switch leader := g.getLeader(); {
		case leader != nil && g.isDeposed(leader):
			// The first candidate wins unless its log is the shorter one.
			time.Sleep(tickInterval + time.Duration(rand.IntN(2))*timing.Heartbeat)
			g.replaceLeader(leader)
		case leader != nil && g.canLead(leader):
			electionTime = time.Time{}
		case electionTime.IsZero():
			g.mutex.Lock()
			defer g.mutex.Unlock()
			electionTime = time.Now().Add(electionTimeout + time.Duration(g.random.Int64N(int64(electionTimeout))))
		case time.Now().After(electionTime):
			g.replaceLeader(leader)
		}
	})
}

// replaceLeader elects any other member that can lead, if previous still leads.
func (g *group) replaceLeader(previous *metadataClient) {
	candidates := slices.DeleteFunc(g.listVoters(), func(voter *metadataClient) bool { return voter == previous || !g.canLead(voter) })
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(candidates) > 0 && g.leader == previous {
		g.leader = candidates[g.random.IntN(len(candidates))]
	}
}

// metadataClient is one process's server.Metadata.
type metadataClient struct {
	group          *group
	name           string
	process        *nettest.Process
	getSyncLatency func() time.Duration
	isSlow         func(cluster.ServerID) bool
	startTime      time.Time
	client         *kvtest.Client
}

func (g *group) connect(options etcd.Options, client *kvtest.Client, process *nettest.Process, getSyncLatency func() time.Duration) *metadataClient {
	c := &metadataClient{group: g, name: options.Name, isSlow: options.IsSlow, process: process, getSyncLatency: getSyncLatency, startTime: time.Now(), client: client}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.members[c.name] = c
	return c
}

// call repeats its attempts as the real client does, so a commit whose response is lost is applied again.
func (c *metadataClient) call(ctx context.Context, size int, isWrite bool, apply func() error) error {
	ctx, cancel := context.WithTimeout(ctx, kvtest.CallTimeout)
	defer cancel()
	for ok := ctx.Err() == nil; ok; ok = monotonic.Sleep(ctx, tickInterval) {
		leader := c.group.getLeader()
		if leader == nil {
			continue
		}
		request, isDelivered := c.process.SampleDelay(leader.process, size, kvtest.CallTimeout)
		if !isDelivered {
			continue
		}
		replication, hasQuorum := c.group.sampleQuorumDelay(leader, size, isWrite)
		if !hasQuorum || !c.waitWhileLeading(ctx, leader, request+replication) {
			continue
		}
		if err := apply(); err != nil {
			return err
		}
		if response, isAnswered := leader.process.SampleDelay(c.process, messageSize, kvtest.CallTimeout); isAnswered && c.waitWhileLeading(ctx, leader, response) {
			return nil
		}
	}
	return fmt.Errorf("%w: %w", kv.ErrUnavailable, ctx.Err())
}

// waitWhileLeading returns false as soon as ctx has ended or leader has been replaced.
func (c *metadataClient) waitWhileLeading(ctx context.Context, leader *metadataClient, delay time.Duration) bool {
	for ; delay > 0; delay -= tickInterval {
		if !monotonic.Sleep(ctx, min(delay, tickInterval)) || c.group.getLeader() != leader {
			return false
		}
	}
	return true
}

func (c *metadataClient) Get(ctx context.Context, key string) (entry kv.Entry, revision int64, err error) {
	err = c.call(ctx, messageSize, false, func() (err error) {
		entry, revision, err = c.client.Get(ctx, key)
		return err
	})
	return entry, revision, err
}

func (c *metadataClient) List(ctx context.Context, prefix string) (entries []kv.Entry, revision int64, err error) {
	err = c.call(ctx, messageSize, false, func() (err error) {
		entries, revision, err = c.client.List(ctx, prefix)
		return err
	})
	return entries, revision, err
}

func (c *metadataClient) Commit(ctx context.Context, transactions ...kv.Transaction) (results []kv.Result, revision int64, err error) {
	size := messageSize
	for _, transaction := range transactions {
		for _, entry := range transaction.Puts {
			size += len(entry.Key) + len(entry.Value)
		}
	}
	err = c.call(ctx, size, true, func() (err error) {
		results, revision, err = c.client.Commit(ctx, transactions...)
		return err
	})
	return results, revision, err
}

func (c *metadataClient) Watch(ctx context.Context, prefix string, apply func(kv.Change)) {
	c.client.Watch(ctx, prefix, func(change kv.Change) {
		for ok := true; ok; ok = monotonic.Sleep(ctx, tickInterval) {
			c.group.mutex.Lock()
			leader, commitTime := c.group.leader, c.group.commitTimes[change.Revision]
			c.group.mutex.Unlock()
			delay, isDelivered := leader.process.SampleDelay(c.process, messageSize, kvtest.CallTimeout)
			if isDelivered && monotonic.Sleep(ctx, time.Until(commitTime.Add(delay))) {
				apply(change)
				return
			}
		}
	})
}

func (c *metadataClient) Start(ctx context.Context) error {
	for !c.hasLeader() {
		if !monotonic.Sleep(ctx, tickInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (c *metadataClient) hasLeader() bool {
	leader := c.group.getLeader()
	return leader != nil && leader.process.CanReach(c.process) && c.process.CanReach(leader.process)
}

// Close hands over the leadership, unless the process has been killed.
func (c *metadataClient) Close() {
	if c.process.IsRunning() {
		c.group.replaceLeader(c)
	}
}

func (c *metadataClient) GetStatus() etcd.Status {
	status := etcd.Status{IsReady: c.IsReady()}
	if c.hasLeader() {
		status.Leader = c.group.getLeader().name
	}
	for _, voter := range c.group.listVoters() {
		status.Members = append(status.Members, etcd.MemberStatus{Name: voter.name, State: etcd.StateRunning, IsVoter: true, IsReplicating: voter.hasLeader()})
	}
	return status
}

func (c *metadataClient) IsReady() bool { return c.hasLeader() && !c.HasStalledMember() }

func (c *metadataClient) HasStalledMember() bool {
	return slices.Contains(c.group.memberNames, c.name) && time.Since(c.startTime) < rejoinDuration
}

func (c *metadataClient) RegisterPeerRoutes(httpapi.Router) {}

func (c *metadataClient) IsFull() bool { return false }

func (c *metadataClient) ForceRecovery(context.Context) error { return errors.ErrUnsupported }

func (c *metadataClient) EvictMember(context.Context, string) error { return errors.ErrUnsupported }

func (c *metadataClient) RenewCertificate(_, _ []byte) error { return errors.ErrUnsupported }
