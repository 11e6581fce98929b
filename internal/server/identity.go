package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/membership"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

var (
	findLivePeerURL = peer.Method[string, string]("/peer/v1/server/live-peer-url")
	findAddress     = peer.Method[string, membership.Address]("/peer/v1/server/address")
)

func (s *server) getClaimPath() string { return filepath.Join(s.config.DataDirectory, "address-claim") }

// readOwnAddress returns the configured address with the claim on this disk, which is empty if there is none.
func (s *server) readOwnAddress() membership.Address {
	claimID, _ := s.environment.ReadFile(s.getClaimPath())
	member, _ := s.config.FindMember()
	return membership.Address{PeerURL: s.config.Advertise.PeerURL, MemberURL: member.PeerURL, ClaimID: string(claimID)}
}

// claimAddress commits this server's address, unless the server has moved away from it.
func (s *server) claimAddress(ctx context.Context) error {
	own := s.readOwnAddress()
	claimID, err := s.addresses.Claim(ctx, s.config.Name, own)
	for errors.Is(err, kv.ErrUnavailable) && monotonic.Sleep(ctx, settingsRetryDelay) {
		claimID, err = s.addresses.Claim(ctx, s.config.Name, own)
	}
	if err == nil && claimID != own.ClaimID {
		if err := s.environment.ReplaceFile(s.getClaimPath(), []byte(claimID)); err != nil {
			s.logger.Warn("saving the address's claim failed; a return to an earlier address will need 'sparecast server remove'", "error", err)
		}
	}
	return err
}

// checkAddress implements etcd.Options.CheckAddress. It stops a server that has moved while this process was paused or cut off.
func (s *server) checkAddress(ctx context.Context) error {
	err := s.addresses.Check(ctx, s.config.Name, s.readOwnAddress())
	if errors.Is(err, membership.ErrFormerAddress) {
		s.abort(err)
	}
	return err
}

// hasMemberMoved reports whether the member that is registered as server has another entry in its own
// list of members than in this server's.
func (s *server) hasMemberMoved(server cluster.Server) bool {
	memberURL := cmp.Or(s.addresses.Find(server.Name).MemberURL, server.PeerURL) // Release 0.3.1 commits no address.
	return !slices.ContainsFunc(s.config.Members, func(member config.Member) bool { return member.Name == server.Name && member.PeerURL == memberURL })
}

// findLivePeerURL returns the address of the server name, or "" unless that is known to be live.
func (s *server) findLivePeerURL(_ context.Context, name string) (string, error) {
	view, _ := s.membership.GetView()
	if found, _ := view.FindServer(cluster.ComputeServerID(name)); view.HasQuorum && found.IsLive() {
		return found.PeerURL, nil
	}
	return "", nil
}

// waitForUnusedName fails if a server with this name stays live at another address, or has moved from this one.
// It precedes the start of the etcd member and the registration, each of which would displace that server.
func (s *server) waitForUnusedName(ctx context.Context) error {
	for startTime := time.Now(); ; {
		err := s.checkNameIsUnused(ctx)
		if err == nil || time.Since(startTime) > timing.Failover || !monotonic.Sleep(ctx, timing.Heartbeat) {
			return err
		}
	}
}

// checkNameIsUnused ignores the members that do not answer, so that a whole cluster can start.
func (s *server) checkNameIsUnused(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Failure)
	defer cancel()
	var calls errgroup.Group
	own := s.readOwnAddress()
	for _, member := range s.config.Members {
		calls.Go(func() error {
			peerURL, err := findLivePeerURL.Call(ctx, s.peerClient, member.PeerURL, s.config.Name)
			if err == nil && peerURL != "" && peerURL != s.config.Advertise.PeerURL {
				return fmt.Errorf("server %q is running at %s; stop it, or give this one another name", s.config.Name, peerURL)
			}
			return nil
		})
		calls.Go(func() error {
			committed, _ := findAddress.Call(ctx, s.peerClient, member.PeerURL, s.config.Name)
			return committed.CheckSuccessor(s.config.Name, own)
		})
	}
	return calls.Wait()
}
