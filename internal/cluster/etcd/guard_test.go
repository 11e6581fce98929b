package etcd

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// No supervisor stops the instance, as when it is slower than Raft's next batch.
//
// The test is not parallel. Another test's child process holds the new log's file lock between its fork and its
// exec, and only a supervisor would start the instance again.
func TestFailureWhileApplyingDoesNotEndTheProcess(t *testing.T) {
	store, err := New(createSpecs(t, 1)[0].buildOptions())
	require.NoError(t, err)
	defer store.Close()
	stopped := &report{Name: store.options.Name, MemberNames: store.options.listMemberNames()}
	i, err := store.supervisor.recoverGroup(raftLog{}, reports{stopped.Name: stopped}, 1)
	require.NoError(t, err)
	defer i.close()
	testenv.WaitUntil(t, testTimeout, "the member votes", i.isCaughtUp)

	database := i.server.Backend()
	database.SetTxPostLockInsideApplyHook(func() {
		database.BatchTx().Unlock() // No lock is held when etcd fails to save a snapshot.
		i.logger.Panic("injected failure")
	})
	request := &pb.PutRequest{Key: []byte("key")}
	_, err = i.kv.Put(i.ctx, request)
	require.Error(t, err)
	require.ErrorContains(t, context.Cause(i.ctx), "injected failure")
	_, err = i.kv.Put(t.Context(), request)
	require.Error(t, err)
	testenv.WaitUntil(t, testTimeout, "etcd has stopped", func() bool {
		select {
		case <-i.server.StopNotify():
			return true
		default:
			return false
		}
	})
}

func TestRefusedFirstProposalIsRepeatedAfterADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logger, start := newGuard(slog.New(slog.DiscardHandler)).logger, time.Now()
		logger.Warn("another warning")
		require.Zero(t, time.Since(start))
		logger.Warn(publishFailureMessage)
		require.Equal(t, decisionInterval, time.Since(start))
	})
}
