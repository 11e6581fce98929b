package etcd

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// commitAsOldRelease sends no versionHeader.
func commitAsOldRelease(t *testing.T, store *Store, transaction kv.Transaction) (response *pb.TxnResponse, err error) {
	testenv.WaitUntil(t, testTimeout, "a member answers", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		response, err = pb.NewKVClient(store.endpoints[1].connection).Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{convertTransaction(transaction)}})
		return err == nil || status.Code(err) == codes.InvalidArgument
	})
	return response, err
}

func TestServerBelowTheFormatVersionIsFenced(t *testing.T) {
	t.Parallel()
	specs := createSpecs(t, 3)
	servers := startServers(t, specs)
	waitUntilHealthy(t, servers[0].Store)
	response, err := commitAsOldRelease(t, servers[0].Store, kv.Transaction{Puts: []kv.Entry{{Key: "key/before"}}})
	require.NoError(t, err)
	require.True(t, response.Responses[0].GetResponseTxn().Succeeded)
	require.GreaterOrEqual(t, response.Header.Revision, listUntilAnswered(t, servers[0], "key/")[0].Revision)

	commitUntilApplied(t, servers[0], kvtest.NewPut(SettingsKey, 0, "settings"))
	commitUntilApplied(t, servers[0], kvtest.NewPut(MinVersionKey, 0, string([]byte{wire.LatestVersion})))
	_, err = commitAsOldRelease(t, servers[0].Store, kvtest.NewPut("key/fenced", 0, "value"))
	require.ErrorContains(t, err, "run a newer release")
	commitUntilApplied(t, startClient(t, specs[0].Members), kvtest.NewPut("key/current", 0, "value"))
	require.Len(t, listUntilAnswered(t, servers[0], "key/"), 2)

	response, err = commitAsOldRelease(t, servers[0].Store, kvtest.NewPut(SettingsKey, 0, "old settings"))
	require.NoError(t, err)
	require.Equal(t, "settings", string(response.Responses[0].GetResponseTxn().Responses[0].GetResponseRange().Kvs[0].Value))

	servers[2].stop()
	testenv.WaitUntil(t, testTimeout, "the leader refuses the member of an old release", func() bool {
		leader := servers[0].poller.fetchReports(t.Context(), reportTimeout).findLeader()
		if leader == nil {
			return false
		}
		name := specs[2].Name
		err = requestReplacement(t.Context(), &servers[0].options, leader, replacement{Name: name, OldID: leader.Configuration.findID(name), NewID: newMemberID(name)})
		require.Error(t, err)
		return strings.Contains(err.Error(), "run a newer release")
	})
	waitUntilHealthy(t, startServer(t, specs[2]).Store)
}

func TestEvictionReplacesOnlyAnAbsentMember(t *testing.T) {
	t.Parallel()
	specs := createSpecs(t, 3)
	servers := startServers(t, specs)
	waitUntilHealthy(t, servers[0].Store)
	name := specs[2].Name
	require.Error(t, servers[0].EvictMember(t.Context(), name))

	servers[2].stop()
	findID := func() (id memberID) {
		testenv.WaitUntil(t, testTimeout, "the stopped member has no vote", func() bool {
			leader := servers[0].poller.fetchReports(t.Context(), reportTimeout).findLeader()
			if leader == nil {
				return false
			}
			id = leader.Configuration.findID(name)
			return id != 0 && !leader.Configuration[id]
		})
		return id
	}
	formerID := findID()
	testenv.WaitUntil(t, testTimeout, "the member is evicted", func() bool { return servers[0].EvictMember(t.Context(), name) == nil })
	testenv.WaitUntil(t, testTimeout, "the member has another identity", func() bool { return findID() != formerID })
	waitUntilHealthy(t, startServer(t, specs[2]).Store)
}
