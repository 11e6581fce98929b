package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const (
	replaceMethod    = peer.Method[replacement, struct{}]("/peer/v1/metadata/replace")
	admissionTimeout = 3 * timing.Failure / 2
	minVoterCount    = 2 // With fewer, a commit would have one copy.
)

// replacement asks the leader to remove the identity of a stopped member and to add a learner.
type replacement struct {
	Name string `json:"name"`
	// OldID is the expected identity, or 0 if there is none. It keeps a delayed request from
	// removing a successor.
	OldID memberID `json:"old_id"`
	NewID memberID `json:"new_id"` // 0 adds no learner.
	// IsDemotion says that NewID will never run. As a committed learner, it records that the member has no vote.
	IsDemotion bool `json:"is_demotion,omitempty"`
	// EtcdPeerURL, if set, overrides the leader's configuration. A machine that replaces a lost one can
	// so join under a new address, before the others can be restarted with it.
	EtcdPeerURL string `json:"etcd_peer_url,omitempty"`
	// Version is the wire.LatestVersion of a member that asks to join. It is absent before version 5.
	Version byte `json:"version,omitempty"`
}

func requestReplacement(ctx context.Context, options *Options, leader *report, request replacement) error {
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	member, _ := options.findMember(leader.Name)
	_, err := replaceMethod.Call(ctx, options.PeerClient, member.PeerURL, request)
	return err
}

// requestAdmission takes a report that precedes the check of the address, so OldID protects a successor that joins after it.
func (s *supervisor) requestAdmission(ctx context.Context, leader *report, id memberID) error {
	if s.options.CheckAddress != nil {
		checkCtx, cancel := context.WithTimeout(ctx, admissionTimeout)
		defer cancel()
		if err := s.options.CheckAddress(checkCtx); err != nil {
			return err
		}
	}
	self, _ := s.options.findMember(s.options.Name)
	return requestReplacement(ctx, s.options, leader, replacement{
		Name: self.Name, OldID: leader.Configuration.findID(self.Name), NewID: id, EtcdPeerURL: self.EtcdPeerURL, Version: wire.LatestVersion,
	})
}

// replaceMember runs on the leader.
func (s *supervisor) replaceMember(ctx context.Context, request replacement) (struct{}, error) {
	member, isConfigured := s.options.findMember(request.Name)
	if request.NewID != 0 && (!isConfigured || !request.NewID.belongsTo(request.Name)) {
		return struct{}{}, fmt.Errorf("%q is not a metadata member in the configuration of %q", request.Name, s.options.Name)
	}
	member.EtcdPeerURL = cmp.Or(request.EtcdPeerURL, member.EtcdPeerURL)
	if _, err := types.NewURLs([]string{member.EtcdPeerURL}); request.NewID != 0 && err != nil { // etcd would panic on every member.
		return struct{}{}, fmt.Errorf("member %q has an invalid etcd peer URL: %w", request.Name, err)
	}
	i := s.instance.Load()
	if i == nil || !i.isLeader() {
		return struct{}{}, errors.New("this member is not the leader")
	}
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	return struct{}{}, i.run(func() error { return s.changeMembers(ctx, i, request, member) })
}

// changeMembers takes etcd's locks, which a failed instance may never release.
func (s *supervisor) changeMembers(ctx context.Context, i *instance, request replacement, member Member) error {
	i.admission.Lock()
	defer i.admission.Unlock()
	members, requiredCount := i.getConfiguration(), minVoterCount
	if request.IsDemotion {
		requiredCount = s.countRequiredVoters(i)
	}
	id := members.findID(request.Name)
	switch {
	case id != 0 && (id != request.OldID || id == i.id):
		return fmt.Errorf("member %q is running as %x, expected the stopped identity %x", request.Name, id, request.OldID)
	case members[id] && members.countVoters() <= requiredCount:
		return fmt.Errorf("removing member %q would leave fewer than %d voters", request.Name, requiredCount)
	}
	defer i.updateObservation()
	// The requester is stopped, so this proves a quorum without it. A removal proposed without
	// one would stay in the log, and take effect at some later time.
	if _, err := i.confirmQuorum(ctx); err != nil {
		return fmt.Errorf("confirm the quorum: %w", err)
	}
	if request.NewID != 0 && !request.IsDemotion {
		if err := i.checkVersion(ctx, request.Version); err != nil {
			return err
		}
	}
	if id != 0 {
		if _, err := i.server.RemoveMember(ctx, uint64(id)); err != nil {
			return err
		}
	}
	if request.NewID == 0 {
		return nil
	}
	learner := describeMember(request.NewID, member)
	learner.IsLearner = true
	_, err := i.server.AddMember(ctx, learner)
	return err
}

// countRequiredVoters keeps the votes of a majority of the members.
func (s *supervisor) countRequiredVoters(i *instance) int {
	return max(minVoterCount, len(s.listJoinedNames(i))/2+1)
}

func newDemotion(name string, members configuration) replacement {
	return replacement{Name: name, OldID: members.findID(name), NewID: newMemberID(name), IsDemotion: true}
}

// demoteAbsentMembers runs on the leader. It takes the vote of each absent member, so that the others can
// later prove that they hold every commit, and removes the learners that are no longer configured.
func (s *supervisor) demoteAbsentMembers(i *instance) {
	if !i.isLeader() {
		return
	}
	members := i.getConfiguration()
	unconfigured := maps.Clone(members)
	maps.DeleteFunc(unconfigured, func(id memberID, _ bool) bool { return slices.ContainsFunc(s.options.listMemberNames(), id.belongsTo) })
	for _, name := range s.listJoinedNames(i) {
		id := members.findID(name)
		// If another member reaches it, the fault may be this machine's, and the others then need its vote.
		if (id == 0 || members[id]) && s.poller.areAbsent(name) && !s.poller.hasRecentRequest(name) && !s.poller.getReports().isReachedByAny(id) {
			if _, err := s.replaceMember(i.ctx, newDemotion(name, members)); err == nil {
				s.options.Logger.Warn("metadata member is unreachable; it has no vote until it rejoins", "member", name)
			}
		}
	}
	for id, isVoter := range unconfigured {
		if !isVoter {
			ctx, cancel := context.WithTimeout(i.ctx, admissionTimeout)
			_ = i.run(func() error { _, err := i.server.RemoveMember(ctx, uint64(id)); return err }) // The next call retries.
			cancel()
		}
	}
}
