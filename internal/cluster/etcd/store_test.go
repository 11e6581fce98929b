package etcd

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func TestSingleMemberConformsAndRestarts(t *testing.T) {
	t.Parallel()
	spec := createSpecs(t, 1)[0]
	server := startServer(t, spec)
	waitUntilHealthy(t, server.Store)
	kvtest.RunConformanceTests(t, server)
	_, _, err := server.Commit(t.Context(), kvtest.NewPut("large", 0, strings.Repeat("x", maxRequestSize)))
	require.ErrorContains(t, err, "limit is")
	expected, revision, err := server.List(t.Context(), "")
	require.NoError(t, err)
	server.stop()

	options := spec.buildOptions()
	options.ClusterID = "other"
	foreign, err := New(options)
	require.NoError(t, err)
	require.ErrorIs(t, foreign.Start(t.Context()), ErrForeignData)
	foreign.Close()

	moved := createSpecs(t, 1)[0] // The same data behind other URLs.
	moved.Directory = spec.Directory
	server = startServer(t, moved)
	waitUntilHealthy(t, server.Store)
	actual, actualRevision, err := server.List(t.Context(), "")
	require.NoError(t, err)
	isRecoveryRecord := func(entry kv.Entry) bool {
		return entry.Key == latestRecoveryKey || strings.HasPrefix(entry.Key, recoveryPrefix)
	}
	require.Equal(t, slices.DeleteFunc(expected, isRecoveryRecord), slices.DeleteFunc(actual, isRecoveryRecord))
	require.Equal(t, revision+1, actualRevision, "only the recovery's record is new")
}

// createTLSFiles writes one self-signed certificate that is valid for every member.
func createTLSFiles(t *testing.T, specs []serverSpec) *TLSFiles {
	template := &x509.Certificate{
		NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for index, spec := range specs {
		for _, address := range []string{spec.EtcdPeerListenAddress, spec.EtcdClientListenAddress} {
			host, _, _ := net.SplitHostPort(address)
			template.IPAddresses = append(template.IPAddresses, net.ParseIP(host))
		}
		spec.Members[index].EtcdPeerURL = "https://" + spec.EtcdPeerListenAddress
		spec.Members[index].EtcdClientURL = "https://" + spec.EtcdClientListenAddress
	}
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	writePEM := func(kind string, data []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data}), 0o600))
		return path
	}
	path := writePEM("CERTIFICATE", certificate)
	return &TLSFiles{CAFile: path, CertFile: path, KeyFile: writePEM("PRIVATE KEY", key)}
}

func TestClientConformsOverMutualTLS(t *testing.T) {
	t.Parallel()
	specs := createSpecs(t, 3)
	files := createTLSFiles(t, specs)
	useTLS := func(o *Options) { o.TLS = files }
	startServers(t, specs, useTLS)
	client := startClient(t, specs[0].Members, useTLS)
	waitUntilHealthy(t, client)
	kvtest.RunConformanceTests(t, client)

	anonymous := startClient(t, specs[0].Members, func(o *Options) { o.TLS = &TLSFiles{CAFile: files.CAFile} })
	_, err := anonymous.endpoints[0].runTransaction(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{buildRangeOperation([]byte("counter"), nil)}})
	require.Error(t, err)
}

func TestLeadershipLeavesSlowDisk(t *testing.T) {
	t.Parallel()
	var slowName atomic.Value
	specs := createSpecs(t, 3)
	servers := startServers(t, specs, func(o *Options) {
		o.extraSyncLatency = func() time.Duration {
			if slowName.Load() == o.Name {
				return time.Minute
			}
			return 0
		}
	})
	slow := waitUntilHealthy(t, servers[0].Store)
	slowName.Store(specs[slow].Name)
	testenv.WaitUntil(t, testTimeout, "another member leads", func() bool { return waitUntilHealthy(t, servers[0].Store) != slow })
}

// The log is longer than what the leader retains, so a rejoin needs a snapshot, and a recovery starts from one.
func TestSnapshotsAndCompaction(t *testing.T) {
	t.Parallel()
	const writerCount, commitCount = 20, 10 // etcd shortens the log in its memory every 100 entries.
	retainFew := func(o *Options) { o.retainedEntryCount = 10 }
	specs := createSpecs(t, 3)
	servers := startServers(t, specs, retainFew)
	leader := waitUntilHealthy(t, servers[0].Store)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for index := range commitCount {
				commitUntilApplied(t, servers[leader], kvtest.NewPut(fmt.Sprintf("key/%d/%d", writer, index), 0, "value"))
			}
		})
	}
	writers.Wait()
	follower := (leader + 1) % 3
	servers[follower].stop()
	servers[follower] = startServer(t, specs[follower], retainFew)
	waitUntilHealthy(t, servers[follower].Store)
	testenv.WaitUntil(t, testTimeout, "the member has received a snapshot", func() bool {
		paths, _ := filepath.Glob(filepath.Join(specs[follower].Directory, "*/run/member/snap/*.snap"))
		return len(paths) > 0
	})
	require.Empty(t, listDatabaseFiles(t, specs[follower]))
	for _, server := range servers {
		server.stop()
	}
	for _, index := range []int{leader, (leader + 2) % 3} { // Only the snapshot remains.
		require.NoError(t, os.RemoveAll(specs[index].Directory))
	}
	servers = startServers(t, specs, retainFew)
	waitUntilHealthy(t, servers[0].Store)
	for index, server := range servers {
		require.Len(t, listUntilAnswered(t, server, "key/"), writerCount*commitCount)
		testenv.WaitUntil(t, testTimeout, "superseded directories are removed", func() bool {
			directories, err := os.ReadDir(specs[index].Directory)
			return err == nil && len(directories) == 1
		})
	}
	testenv.WaitUntil(t, testTimeout, "a watch from an old revision learns that it is compacted", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		lagging := &watcher{store: servers[0].Store, prefix: "key/", revision: writerCount * commitCount, stalledLimit: maxStalledCount, apply: func(kv.Change) {}}
		return errors.Is(lagging.follow(ctx, servers[0].endpoints[0]), errCompacted)
	})
}

func TestChangingMembers(t *testing.T) {
	t.Parallel()
	specs := createSpecs(t, 4)
	allMembers := specs[0].Members
	servers := make([]*testServer, len(specs))
	restart := func(members []Member, index int) {
		if servers[index] != nil {
			servers[index].stop()
		}
		specs[index].Members = members
		servers[index] = startServer(t, specs[index])
	}
	for index := range 3 {
		restart(allMembers[:3], index)
	}
	waitUntilHealthy(t, servers[0].Store)
	_, revision, err := servers[0].Commit(t.Context(), kvtest.NewPut("key", 0, "value"))
	require.NoError(t, err)

	// Replace member 2 by member 3, with a rolling restart.
	for index := range 3 {
		restart(allMembers, index)
		testenv.WaitUntil(t, testTimeout, "the restarted member is ready", servers[index].IsReady)
	}
	restart(allMembers, 3)
	waitUntilHealthy(t, servers[0].Store)
	servers[2].stop()
	testenv.WaitUntil(t, testTimeout, "member 2 has no vote", func() bool {
		status := servers[0].GetStatus()
		return status.Leader != "" && !status.Members[2].IsVoter && status.Members[3].IsVoter
	})

	// Give up on a majority: only member 3 remains in the configuration.
	servers[0].stop()
	servers[1].stop()
	restart(slices.Clone(allMembers[3:]), 3)
	waitUntilHealthy(t, servers[3].Store)
	entry, _, err := servers[3].Get(t.Context(), "key")
	require.NoError(t, err)
	require.Equal(t, kv.Entry{Key: "key", Value: []byte("value"), Revision: revision}, entry)
}

func TestOptionsAreValidated(t *testing.T) {
	for expected, modify := range map[string]func(*Options){
		"requires Name":           func(o *Options) { o.ClusterID = "" },
		"expected https://":       func(o *Options) { o.TLS = &TLSFiles{} },
		"expected http://":        func(o *Options) { o.Members[1].EtcdClientURL = "localhost:1" },
		"have the same server ID": func(o *Options) { o.Members[1].Name = o.Name },
		"requires Directory":      func(o *Options) { o.Directory = "" },
	} {
		options := createSpecs(t, 3)[0].buildOptions()
		modify(&options)
		_, err := New(options)
		require.ErrorContains(t, err, expected)
	}
}

// BenchmarkCalls reports the latency of a member's calls, and the CPU time of all three members.
func BenchmarkCalls(b *testing.B) {
	specs := createSpecs(b, 3)
	servers := startServers(b, specs)
	leader := waitUntilHealthy(b, servers[0].Store)
	var batch []kv.Transaction
	for index := range 21 {
		batch = append(batch, kv.Transaction{Puts: []kv.Entry{{Key: fmt.Sprintf("shard/%d", index), Value: make([]byte, 200)}}})
	}
	for _, caller := range []struct {
		name  string
		store *Store
	}{{"Leader", servers[leader].Store}, {"Follower", servers[(leader+1)%3].Store}, {"Client", startClient(b, specs[0].Members)}} {
		b.Run(caller.name+"Get", func(b *testing.B) {
			measureCalls(b, func() error { _, _, err := caller.store.Get(b.Context(), "shard/0"); return err })
		})
		b.Run(caller.name+"Commit", func(b *testing.B) {
			measureCalls(b, func() error { _, _, err := caller.store.Commit(b.Context(), batch...); return err })
		})
	}
}

func measureCalls(b *testing.B, call func() error) {
	start := testenv.GetCPUTime(b)
	for b.Loop() {
		require.NoError(b, call())
	}
	b.ReportMetric(float64((testenv.GetCPUTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/op")
}
