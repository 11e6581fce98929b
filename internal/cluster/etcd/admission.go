package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/pocket-arena/sparecast/internal/cluster/peer"
)

const (
	replaceMethod    = peer.Method[replacement, struct{}]("/peer/v1/metadata/replace")
	admissionTimeout = 1500 * time.Millisecond
)

// replacement asks the leader to remove the identity of a stopped member and to add a learner.
type replacement struct {
	Name string `json:"name"`
	// OldID is the expected identity, or 0 if there is none. It keeps a delayed request from
	// removing a successor.
	OldID memberID `json:"old_id"`
	NewID memberID `json:"new_id"` // 0 adds no learner.
	// EtcdPeerURL, if set, overrides the leader's configuration. A machine that replaces a lost one can
	// so join under a new address, before the others can be restarted with it.
	EtcdPeerURL string `json:"etcd_peer_url,omitempty"`
}

func requestReplacement(ctx context.Context, options *Options, leader *report, request replacement) error {
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	member, _ := options.findMember(leader.Name)
	_, err := replaceMethod.Call(ctx, options.PeerClient, member.PeerURL, request)
	return err
}

func (s *supervisor) requestAdmission(ctx context.Context, leader *report, id memberID) error {
	self, _ := s.options.findMember(s.options.Name)
	return requestReplacement(ctx, s.options, leader, replacement{
		Name: self.Name, OldID: leader.Configuration.findID(self.Name), NewID: id, EtcdPeerURL: self.EtcdPeerURL,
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
	s.admission.Lock()
	defer s.admission.Unlock()
	return struct{}{}, i.run(func() error {
		// The requester is stopped, so this proves a quorum without it. A removal proposed without
		// one would stay in the log, and take effect at some later time.
		if _, err := i.confirmQuorum(ctx); err != nil {
			return fmt.Errorf("confirm the quorum: %w", err)
		}
		if err := i.removeIdentity(ctx, request); err != nil || request.NewID == 0 {
			return err
		}
		learner := describeMember(request.NewID, member)
		learner.IsLearner = true
		_, err := i.server.AddMember(ctx, learner)
		i.updateObservation()
		return err
	})
}

func (i *instance) removeIdentity(ctx context.Context, request replacement) error {
	members := i.getConfiguration()
	switch id := members.findID(request.Name); {
	case id == 0:
		return nil
	case id != request.OldID || id == i.id:
		return fmt.Errorf("member %q is running as %x, expected the stopped identity %x", request.Name, id, request.OldID)
	case members[id] && members.countVoters() <= 2:
		return fmt.Errorf("removing member %q would leave one voter, and so one copy of each commit", request.Name)
	default:
		_, err := i.server.RemoveMember(ctx, uint64(id))
		i.updateObservation()
		return err
	}
}

// RemoveMember gives up on a member that is not running, so that it no longer counts toward the
// quorum. It requires a quorum. A recovery without a quorum still waits for the member until it has
// been deleted from Options.Members; if it starts before that, it rejoins.
func (s *Store) RemoveMember(ctx context.Context, name string) error {
	latest := s.poller.getReports()
	leader := latest.findLeader()
	switch {
	case leader == nil:
		return fmt.Errorf("remove metadata member %q: there is no leader", name)
	case latest[name] != nil:
		return fmt.Errorf("remove metadata member %q: its server is running; stop it first", name)
	case leader.Configuration.findID(name) == 0:
		return fmt.Errorf("remove metadata member %q: %w", name, ErrUnknownMember)
	}
	if err := requestReplacement(ctx, &s.options, leader, replacement{Name: name, OldID: leader.Configuration.findID(name)}); err != nil {
		return fmt.Errorf("remove metadata member %q: %w", name, err)
	}
	return nil
}
