// Package routing delivers a request about a channel to the owner of its shard, on this server or
// another, and repeats it through a change of owner. Every routed request is idempotent.
package routing

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/platform/batch"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/shard"
)

const (
	// failoverTimeout covers an etcd election followed by a takeover.
	failoverTimeout = timing.Session / 2
	// A change of owner ends every wait at once. The delays can therefore be long, and must be: the
	// thousands of requests that wait for a failed owner would take the CPU that the takeover needs.
	minRetryDelay = timing.Tick / 2
	maxRetryDelay = timing.Failure / 2
)

// errUnreachable wraps the failure of a call to another server.
var errUnreachable = fmt.Errorf("%w, and the owner is unreachable", shard.ErrNotOwner)

// Router routes requests to shard owners.
type Router struct {
	manager    *shard.Manager
	membership cluster.Membership
	client     *http.Client
	calls      *peer.StreamClient
	readers    sync.Map // Peer URL to *playlistReader.

	// The load that viewers put on an owner follows what they ask for, not their number.
	playlistCalls    batch.Calls[waitRequest, []byte]
	partCalls        batch.Calls[shard.PartQuery, timeline.Piece]
	recordingCalls   batch.Calls[recording.Query, recording.Reply]
	viewerCallCounts sync.Map // Peer URL to *atomic.Int64.
}

// NewRouter returns a router that reaches other servers through client and calls.
func NewRouter(manager *shard.Manager, membership cluster.Membership, client *http.Client, calls *peer.StreamClient) *Router {
	r := &Router{manager: manager, membership: membership, client: client, calls: calls}
	r.playlistCalls.MaxWait, r.partCalls.MaxWait, r.recordingCalls.MaxWait = maxReadBatchWait, maxReadBatchWait, maxReadBatchWait
	return r
}

// GetOwner returns the server that probably owns the channel's shard, or 0.
func (r *Router) GetOwner(id channel.ID) cluster.ServerID {
	return r.manager.GetOwnership(id).GetServer()
}

// route calls attempt until it ends with something other than shard.ErrNotOwner. attempt receives
// the owner's peer URL, which is empty for this server. Its context ends when the owner changes.
func (r *Router) route(ctx context.Context, id channel.ID, timeout time.Duration, attempt func(ctx context.Context, peerURL string) error) error {
	deadline := time.Now().Add(timeout)
	for retryDelay := minRetryDelay; ; {
		view, _ := r.membership.GetView()
		if !view.HasQuorum {
			return cluster.ErrNoQuorum
		}
		ownership := r.manager.GetOwnership(id)
		err := shard.ErrNotOwner
		if peerURL, isKnown := findPeerURL(view, ownership.GetServer()); isKnown {
			attemptCtx, cancel := context.WithDeadline(ctx, deadline)
			stop := context.AfterFunc(ownership.Context, cancel)
			err = attempt(attemptCtx, peerURL)
			stop()
			cancel()
		}
		if !isRetryable(err) {
			return err
		}
		if !time.Now().Before(deadline) {
			return fmt.Errorf("no answer from the shard's owner within %v: %w", timeout, err)
		}
		// The first failure may be that of one connection, which the next attempt replaces.
		if errors.Is(err, errUnreachable) && retryDelay > minRetryDelay {
			retryDelay = maxRetryDelay
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ownership.Context.Done():
			retryDelay = minRetryDelay
		case <-time.After(retryDelay):
			retryDelay = min(2*retryDelay, maxRetryDelay)
		}
	}
}

// findPeerURL returns an empty URL for this server.
func findPeerURL(view *cluster.View, id cluster.ServerID) (peerURL string, isKnown bool) {
	server, isKnown := view.FindServer(id)
	if id == view.Self {
		return "", isKnown
	}
	return server.PeerURL, isKnown
}

func isRetryable(err error) bool {
	return errors.Is(err, shard.ErrNotOwner) || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}
