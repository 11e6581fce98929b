package etcd

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

func TestWatchDropsDuplicatesButNoOvertakenEvent(t *testing.T) {
	var applied []int64
	w := &watcher{revision: 5, appliedRevision: 5, apply: func(change kv.Change) { applied = append(applied, change.Revision) }}
	header := &pb.ResponseHeader{Revision: 7}
	require.NoError(t, w.applyResponse(&pb.WatchResponse{Header: header}))
	var events []*mvccpb.Event
	for _, revision := range []int64{5, 6, 7, 7} {
		events = append(events, &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: revision}})
	}
	require.NoError(t, w.applyResponse(&pb.WatchResponse{Header: header, Events: events}))
	require.Equal(t, []int64{6, 7}, applied)
}
