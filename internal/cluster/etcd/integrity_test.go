package etcd

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const storedValue = "distinctive value"

// flipBits flips one bit in every copy of storedValue in the files that match pattern, and returns their number.
func flipBits(t *testing.T, directory, pattern string) (count int) {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if os.IsNotExist(err) {
			continue // A checkpoint has replaced it.
		}
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		for offset := bytes.Index(data, []byte(storedValue)); offset >= 0; offset = bytes.Index(data, []byte(storedValue)) {
			data[offset] ^= 1
			_, err = file.WriteAt(data[offset:offset+1], int64(offset))
			require.NoError(t, err)
			count++
		}
		require.NoError(t, file.Close())
	}
	return count
}

func startServersWithValue(t *testing.T) (specs []serverSpec, servers []*testServer, leader int) {
	specs = createSpecs(t, 3)
	servers = startServers(t, specs, scrubOften)
	waitUntilHealthy(t, servers[0].Store)
	commitUntilApplied(t, servers[0], kvtest.NewPut("key", 0, storedValue))
	for _, spec := range specs {
		testenv.WaitUntil(t, testTimeout, "a checkpoint has the value", func() bool {
			paths, _ := filepath.Glob(filepath.Join(spec.Directory, "*/member/snap/db"))
			if len(paths) != 1 {
				return false
			}
			data, _ := os.ReadFile(paths[0])
			return bytes.Contains(data, []byte(storedValue))
		})
	}
	return specs, servers, waitUntilHealthy(t, servers[0].Store)
}

// requireValueOnEachMember reads every member's own database.
func requireValueOnEachMember(t *testing.T, servers []*testServer) {
	waitUntilHealthy(t, servers[0].Store)
	for index, server := range servers {
		var response *pb.TxnResponse
		testenv.WaitUntil(t, testTimeout, "the member answers", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			response, _ = server.endpoints[index].runTransaction(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{buildRangeOperation([]byte("key"), nil)}})
			return response != nil
		})
		require.Equal(t, storedValue, string(convertSingleEntry("key", response.Responses[0].GetResponseRange()).Value), "member %d", index)
	}
}

func TestDamageOnTheLeadersDiskIsRepairedAndDoesNotSpread(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"checkpoint": "*/member/snap/db", "log": "*/member/wal/v2/*.wal"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			specs, servers, damaged := startServersWithValue(t)
			require.Positive(t, flipBits(t, specs[damaged].Directory, pattern))
			requireValueOnEachMember(t, servers)
			testenv.WaitUntil(t, testTimeout, "the damage is reported and repaired", func() bool {
				i := servers[damaged].supervisor.instance.Load()
				directories, _ := os.ReadDir(specs[damaged].Directory)
				return servers[damaged].supervisor.damageCount.Load() > 0 && i != nil && i.isVerified.Load() && len(directories) == 1
			})
			for _, index := range []int{(damaged + 1) % 3, (damaged + 2) % 3} {
				waitUntilHealthy(t, servers[damaged].Store)
				servers[index].stop()
				servers[index] = startServer(t, specs[index])
			}
			requireValueOnEachMember(t, servers)
		})
	}
}

func TestDamagedCheckpointDoesNotLeadARecovery(t *testing.T) {
	t.Parallel()
	specs, servers, _ := startServersWithValue(t)
	for _, index := range []int{2, 1, 0} { // Member 0 has the newest log, and wins a tie.
		servers[index].stop()
	}
	require.Positive(t, flipBits(t, specs[0].Directory, "*/member/snap/db"))
	servers = startServers(t, specs)
	requireValueOnEachMember(t, servers)
	require.Positive(t, servers[0].supervisor.damageCount.Load())
}

// corruptDatabase changes storedValue of "key" in the memory of server's member.
func corruptDatabase(t *testing.T, server *testServer) {
	database := server.supervisor.instance.Load().server.Backend()
	revision := listUntilAnswered(t, server, "key")[0].Revision
	tx := database.BatchTx()
	tx.LockOutsideApply()
	revisions, records := tx.UnsafeRange(schema.Key, mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()), nil, 0)
	tx.UnsafePut(schema.Key, bytes.Clone(revisions[0]), bytes.ReplaceAll(records[0], []byte("value"), []byte("VALUE")))
	tx.Unlock()
	database.ForceCommit()
}

// Such a database results from a memory error, or from a copy that an earlier release has sent.
func TestMemberThatDiffersFromTheMajorityRejoins(t *testing.T) {
	t.Parallel()
	_, servers, damaged := startServersWithValue(t)
	startWorkload(t, servers[(damaged+1)%3], "counter")
	corruptDatabase(t, servers[damaged])
	testenv.WaitUntil(t, testTimeout, "the difference is reported", func() bool { return servers[damaged].supervisor.damageCount.Load() > 0 })
	requireValueOnEachMember(t, servers)
	for index, server := range servers {
		require.Equal(t, index == damaged, server.supervisor.damageCount.Load() > 0, "member %d", index)
	}
}

// listDatabaseFiles returns the regular files that etcd may have opened as its database.
func listDatabaseFiles(t *testing.T, spec serverSpec) []string {
	paths, err := filepath.Glob(filepath.Join(spec.Directory, "*/run/member/snap/*db"))
	require.NoError(t, err)
	return slices.DeleteFunc(paths, func(path string) bool {
		info, err := os.Lstat(path)
		return err != nil || !info.Mode().IsRegular()
	})
}

func TestRunningMemberKeepsNoDatabaseOnDisk(t *testing.T) {
	t.Parallel()
	specs, _, _ := startServersWithValue(t)
	require.Empty(t, listDatabaseFiles(t, specs[0]))
}

// A log that has lost its end is as harmless as an old disk. Any other change must be an error.
func TestEveryFlippedBitOfALogIsDetectedOrShortensIt(t *testing.T) {
	t.Parallel()
	d := &disk{root: t.TempDir()}
	directory, err := d.createDirectory()
	require.NoError(t, err)
	written := raftLog{id: newMemberID("a"), term: 3, last: position{Term: 3, Index: 4}}
	for index, term := range []uint64{1, 1, 2, 3} {
		written.entries = append(written.entries, &raftpb.Entry{Term: &term, Index: new(uint64(index + 1)), Data: []byte(storedValue)[:index]})
	}
	require.NoError(t, written.copyTo(zap.NewNop(), directory, 1, io.Discard))
	paths, err := listLogFiles(directory)
	require.NoError(t, err)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	data = data[:len(bytes.TrimRight(data, "\x00"))+16]
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(paths[0], damaged, 0o600))
		if log, err := readLog(directory); err == nil {
			require.Equal(t, written.id, log.id, "bit %d", bit)
			require.LessOrEqual(t, log.term, written.term, "bit %d", bit)
			require.Equal(t, fmt.Sprint(written.entries[:len(log.entries)]), fmt.Sprint(log.entries), "bit %d", bit)
		}
	}
}

func TestLogFilesAreRemovedOnceACheckpointCoversThem(t *testing.T) {
	t.Parallel()
	spec := createSpecs(t, 1)[0]
	server := startServer(t, spec, scrubOften)
	waitUntilHealthy(t, server.Store)
	value := string(make([]byte, 1<<20))
	for index := range 20 {
		commitUntilApplied(t, server, kvtest.NewPut(fmt.Sprint("key/", index), 0, value))
	}
	directory := server.supervisor.instance.Load().directory
	testenv.WaitUntil(t, testTimeout, "the first file is removed", func() bool {
		_, err := os.Stat(filepath.Join(getLogDirectory(directory), "0000000000000000-0000000000000000.wal"))
		return os.IsNotExist(err)
	})
	server.stop()
	require.NoError(t, os.Rename(datadir.ToBackendFileName(directory), filepath.Join(directory, "moved")))
	_, err := readLog(directory)
	require.ErrorContains(t, err, "follows entry 0", "without its checkpoint")
	require.NotErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, os.Rename(filepath.Join(directory, "moved"), datadir.ToBackendFileName(directory)))

	server = startServer(t, spec)
	require.Len(t, listUntilAnswered(t, server, "key/"), 20)
}

func TestAlarmOfAnEarlierReleaseIsDisarmed(t *testing.T) {
	t.Parallel()
	server := startServer(t, createSpecs(t, 1)[0])
	waitUntilHealthy(t, server.Store)
	i := server.supervisor.instance.Load()
	_, err := i.server.Alarm(t.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_NOSPACE})
	require.NoError(t, err)
	commitUntilApplied(t, server, kvtest.NewPut("key", 0, storedValue))
	require.Empty(t, i.server.Alarms())
}
