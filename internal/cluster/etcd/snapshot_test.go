package etcd

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func formatItemKey(index int) string { return fmt.Sprintf("items/%06d", index) }

func commitUntilSuccess(t *testing.T, store *Store, transaction kv.Transaction) (revision int64) {
	testenv.WaitUntil(t, testTimeout, "the transaction is committed", func() bool {
		var err error
		_, revision, err = store.Commit(t.Context(), transaction)
		return err == nil
	})
	return revision
}

// putItems writes the keys with the even indexes below 2*keyCount.
func putItems(t *testing.T, store *Store, keyCount int) {
	const keysPerCommit = 1000
	for start := 0; start < keyCount; start += keysPerCommit {
		var transaction kv.Transaction
		for index := range keysPerCommit {
			transaction.Puts = append(transaction.Puts, kv.Entry{Key: formatItemKey(2 * (start + index)), Value: []byte("item")})
		}
		commitUntilSuccess(t, store, transaction)
	}
}

func TestWatchReadsALargeSnapshotInPages(t *testing.T) {
	const keyCount = 50_000
	specs, metrics := createSpecs(t, 1), prometheus.NewRegistry()
	startServers(t, specs)
	store := startClient(t, specs[0].Members, func(o *Options) { o.Registerer = metrics })
	putItems(t, store, keyCount)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	entryCount := 0
	store.Watch(ctx, "items/", func(change kv.Change) {
		if entryCount += len(change.Entries); entryCount >= keyCount {
			cancel()
		}
	})
	require.Equal(t, keyCount, entryCount)
	require.GreaterOrEqual(t, countListCalls(t, metrics), keyCount/pageKeyCount)
}

func TestPageVisitsOnlyItsOwnKeys(t *testing.T) {
	specs := createSpecs(t, 1)
	startServers(t, specs)
	store := startClient(t, specs[0].Members)
	putItems(t, store, 3*pageKeyCount)
	for _, prefix := range []string{"items/", ""} {
		operation := buildRangeOperation(computePrefixRange(prefix))
		operation.GetRequestRange().Limit = pageKeyCount
		var items *pb.RangeResponse
		testenv.WaitUntil(t, testTimeout, "the page is read", func() bool {
			response, _, err := store.runOperations(t.Context(), "list", listTransferTime, operation)
			if err == nil {
				items = response.Responses[0].GetResponseRange()
			}
			return err == nil
		})
		require.True(t, items.More)
		require.EqualValues(t, pageKeyCount, items.Count)
	}
}

// Each page has another revision, and the history before it is compacted.
func TestSnapshotOfPagesHasOneRevision(t *testing.T) {
	const keyCount = 4 * pageKeyCount
	specs := createSpecs(t, 1)
	startServers(t, specs)
	store := startClient(t, specs[0].Members)
	putItems(t, store, keyCount)
	load := &snapshotLoad{events: map[string]kv.Entry{}, isRead: make(chan struct{})}
	for start, step := []byte("items/"), 0; start != nil; step++ {
		current, err := store.readPage(t.Context(), "items/", start)
		require.NoError(t, err)
		load.pages, start = append(load.pages, current), current.nextKey
		var transaction kv.Transaction
		for index := 6 * step; index <= 2*keyCount+pageKeyCount; index += pageKeyCount { // Before and after start, and after the last key.
			transaction.Puts = append(transaction.Puts, kv.Entry{Key: formatItemKey(index), Value: []byte("changed")}, kv.Entry{Key: formatItemKey(index + 1), Value: []byte("new")})
			transaction.Deletes = append(transaction.Deletes, kv.Range{Start: formatItemKey(index + 2)})
		}
		change := kv.Change{Revision: commitUntilSuccess(t, store, transaction)}
		for _, entry := range transaction.Puts {
			change.Entries = append(change.Entries, kv.Entry{Key: entry.Key, Value: entry.Value, Revision: change.Revision})
		}
		for _, keys := range transaction.Deletes {
			change.Entries = append(change.Entries, kv.Entry{Key: keys.Start})
		}
		load.addChange(change)
		_, _ = pb.NewKVClient(store.endpoints[0].connection).Compact(t.Context(), &pb.CompactionRequest{Revision: change.Revision}) // The member may have been sooner.
	}
	var expected []kv.Entry
	var revision int64
	testenv.WaitUntil(t, testTimeout, "the keys are listed", func() bool {
		var err error
		expected, revision, err = store.List(t.Context(), "items/")
		return err == nil
	})
	_, isComplete := load.buildSnapshot(revision)
	require.False(t, isComplete, "before the last page")
	close(load.isRead)
	_, isComplete = load.buildSnapshot(load.pages[len(load.pages)-1].revision - 1)
	require.False(t, isComplete, "before the watch has reached the last page")
	snapshot, isComplete := load.buildSnapshot(revision)
	require.True(t, isComplete)
	// A hedged commit may be applied twice, so the entries' revisions are not compared.
	require.True(t, slices.EqualFunc(expected, snapshot.Entries, func(a, b kv.Entry) bool { return a.Key == b.Key && string(a.Value) == string(b.Value) }))
}

// Each commit writes one value to keys of the first and the last page.
func TestWatchOfPagesSeesWholeCommits(t *testing.T) {
	const keyCount, commitsAfterSnapshot = 5 * pageKeyCount, 5
	specs := createSpecs(t, 1)
	startServers(t, specs)
	store := startClient(t, specs[0].Members)
	putItems(t, store, keyCount)
	firstKey, lastKey := formatItemKey(0), formatItemKey(2*keyCount-2)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	isDone := make(chan struct{})
	defer func() { cancel(); <-isDone }()
	go func() {
		defer close(isDone)
		for count := 0; ctx.Err() == nil; count++ {
			value := fmt.Append(nil, count)
			_, _, _ = store.Commit(ctx, kv.Transaction{Puts: []kv.Entry{{Key: firstKey, Value: value}, {Key: lastKey, Value: value}}}) // Either outcome will do.
		}
	}()
	mirror, changeCount, revision := map[string]string{}, 0, int64(0)
	store.Watch(ctx, "items/", func(change kv.Change) {
		require.Greater(t, change.Revision, revision)
		require.True(t, change.IsSnapshot || changeCount > 0)
		require.True(t, slices.IsSortedFunc(change.Entries, func(a, b kv.Entry) int { return strings.Compare(a.Key, b.Key) }))
		for _, entry := range change.Entries {
			mirror[entry.Key] = string(entry.Value)
		}
		require.Len(t, mirror, keyCount)
		require.Equal(t, mirror[firstKey], mirror[lastKey])
		if revision, changeCount = change.Revision, changeCount+1; changeCount > commitsAfterSnapshot {
			cancel()
		}
	})
	require.Greater(t, changeCount, commitsAfterSnapshot)
}

// countListCalls counts only the successful ones.
func countListCalls(t *testing.T, metrics prometheus.Gatherer) int {
	families, err := metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "sparecast_metadata_call_duration_seconds" && metric.GetLabel()[0].GetValue() == "list" {
				return int(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return 0
}

// An open read blocks the installation of a snapshot as the indexing of millions of keys does.
func TestGroupRestartsAlthoughASnapshotOutlastsTheLeaderlessTimeout(t *testing.T) {
	t.Parallel()
	specs, servers, _ := startServersWithValue(t)
	for _, server := range servers {
		server.stop()
	}
	var hasStarted atomic.Bool
	interruptions := make(chan error, 1)
	servers = startServers(t, specs, func(o *Options) {
		o.Logger = slog.New(slog.NewTextHandler(t.Output(), nil)).With("server", o.Name) // It has the reason for each restart.
		o.beforeInstall = func(i *instance) {
			if hasStarted.Swap(true) {
				return
			}
			read := i.server.KV().Read(mvcc.ConcurrentReadTxMode, traceutil.TODO())
			go func() {
				defer read.End()
				monotonic.Sleep(i.ctx, 2*leaderlessTimeout)
				interruptions <- context.Cause(i.ctx)
			}()
		}
	})
	testenv.WaitUntil(t, testTimeout, "a member gets a snapshot", hasStarted.Load)
	require.NoError(t, <-interruptions)
	requireValueOnEachMember(t, servers)
}

// Raft knows the snapshot's members at once, so a member can win an election while its report still lists none.
func TestMemberThatLeadsWhileItInstallsASnapshotExcludesNoOther(t *testing.T) {
	t.Parallel()
	specs, servers, _ := startServersWithValue(t)
	for _, server := range servers {
		server.stop()
	}
	var installing atomic.Pointer[instance]
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	servers = startServers(t, specs, func(o *Options) {
		o.Logger = slog.New(slog.NewTextHandler(t.Output(), nil)).With("server", o.Name)
		o.beforeInstall = func(i *instance) {
			if installing.CompareAndSwap(nil, i) {
				context.AfterFunc(blocked, i.server.KV().Read(mvcc.ConcurrentReadTxMode, traceutil.TODO()).End)
			}
		}
	})
	testenv.WaitUntil(t, testTimeout, "a member gets a snapshot", func() bool { return installing.Load() != nil })
	testenv.WaitUntil(t, testTimeout, "that member leads", func() bool {
		for _, server := range servers {
			if i := server.supervisor.instance.Load(); i != nil && i != installing.Load() && i.isLeader() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				_ = i.server.MoveLeader(ctx, uint64(i.id), uint64(installing.Load().id)) // The next attempt repeats it.
				cancel()
			}
		}
		return installing.Load().isLeader()
	})
	monotonic.Sleep(installing.Load().ctx, 2*excludedTimeout) // It also stops if the other voter does.
	require.NoError(t, context.Cause(installing.Load().ctx))
	unblock()
	requireValueOnEachMember(t, servers)
}
