package etcd

import (
	"context"
	"net/http"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

func (i *instance) recordSender(r *http.Request) {
	if id, err := types.IDFromString(r.Header.Get("X-Server-From")); err == nil {
		i.senders.Store(id, struct{}{})
	}
}

// isolate tells the guard when the member has fallen silent for good. A stopping etcd takes no further
// entries, but those that it has taken may add a peer, which PauseSending must cover.
func (i *instance) isolate() {
	defer close(i.isolated)
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	for isStopping := false; !isStopping || i.server.AppliedIndex() < i.server.CommittedIndex(); {
		select {
		case <-i.server.StopNotify():
			return
		case <-i.server.StoppingNotify():
			isStopping = true
		default:
		}
		if !monotonic.Sleep(ctx, decisionInterval) {
			return
		}
	}
	i.server.PauseSending()
	// PauseSending does not cover the answers to a sender that this member has not learned of yet.
	isIsolated, members := true, i.server.Cluster()
	for sender := range i.senders.Range {
		id := sender.(types.ID)
		isIsolated = isIsolated && (members.Member(id) != nil || i.server.IsIDRemoved(uint64(id)))
	}
	i.isolated <- isIsolated
}
