package etcd

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func TestOnlyMemberLeavesALogForARollback(t *testing.T) {
	t.Parallel()
	spec, format := createSpecs(t, 1)[0], &wire.Format{}
	useFormat := func(o *Options) { o.Format = format }
	exported := filepath.Join(spec.Directory, exportDirectoryName)
	server := startServer(t, spec, useFormat)
	commitUntilApplied(t, server, kvtest.NewPut("key/checkpoint", 0, "value"))
	testenv.WaitUntil(t, testTimeout, "there is a checkpoint", server.supervisor.instance.Load().isVerified.Load)
	commitUntilApplied(t, server, kvtest.NewPut("key/log", 0, "value"))
	expected := listUntilAnswered(t, server, "key/")
	server.stop()

	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(exported)) // Release 0.2 starts with this.
	require.NoError(t, err)
	require.Len(t, snapshots[len(snapshots)-1].GetConfState().GetVoters(), 1)
	rolledBack := createSpecs(t, 1)[0]
	copyDirectory(t, filepath.Join(rolledBack.Directory, exportDirectoryName), exported)
	require.Equal(t, expected, listUntilAnswered(t, startServer(t, rolledBack), "key/"))

	server = startServer(t, spec, useFormat)
	commitUntilApplied(t, server, kvtest.NewPut("key/later", 0, "value"))
	require.NoDirExists(t, exported, "a rollback after a crash would lose the later commit")
	format.Raise(2)
	server.stop()
	require.NoDirExists(t, exported)
}
