package registry

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

const (
	testAdminToken = "admin-token-for-tests"
	testJoinToken  = "join-token-for-tests"
)

type testServer struct {
	*Registry
	client *kvtest.Client
}

func startServer(t *testing.T, store *kvtest.Store, configure ...func(*Options)) testServer {
	client := store.NewClient()
	options := Options{ServerName: fmt.Sprintf("%p", client), Store: client, Logger: slog.New(slog.DiscardHandler), Seed: Seed{AdminToken: testAdminToken, JoinToken: testJoinToken}}
	for _, apply := range configure {
		apply(&options)
	}
	r, err := New(options)
	require.NoError(t, err)
	var group sync.WaitGroup
	group.Go(func() { r.Run(t.Context()) })
	t.Cleanup(group.Wait)
	require.NoError(t, r.WaitUntilLoaded(t.Context()))
	return testServer{r, client}
}

// runWithServers runs test in virtual time, with two servers on one store.
func runWithServers(t *testing.T, test func(t *testing.T, store *kvtest.Store, a, b testServer)) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore()
		test(t, store, startServer(t, store), startServer(t, store))
	})
}

func (s testServer) putChannel(t *testing.T, name string, update ChannelUpdate) PutResult {
	result, err := s.PutChannel(t.Context(), name, update)
	require.NoError(t, err)
	synctest.Wait()
	return result
}

// countCalls gives every call a latency, and counts the calls of one method.
func (s testServer) countCalls(method kvtest.Method) *atomic.Int64 {
	synctest.Wait() // A periodic call of this instant must not count.
	var count atomic.Int64
	s.client.SetFaultHook(func(call kvtest.Call) kvtest.Fault {
		if call.Method == method {
			count.Add(1)
		}
		return kvtest.Fault{RequestDelay: 5 * time.Millisecond, ResponseDelay: 5 * time.Millisecond}
	})
	return &count
}

func getError[T any](_ T, err error) error { return err }

func TestLaggingServerAcceptsNewChannelsKeysAndTokens(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
		ctx := t.Context()
		startLag := func() {
			b.client.SetWatchPaused(true)
			time.AfterFunc(time.Second, func() { b.client.SetWatchPaused(false) })
		}
		startLag()
		created := a.putChannel(t, "news", ChannelUpdate{})
		found, err := b.AuthenticatePublisher(ctx, "news", created.StreamKey)
		require.NoError(t, err)
		require.Equal(t, created.Channel, found)

		startLag()
		rotated, err := a.RotateStreamKey(ctx, "news", anyPresent)
		require.NoError(t, err)
		require.NoError(t, getError(b.FindChannelByKey(ctx, rotated.StreamKey)))
		require.ErrorIs(t, getError(b.FindChannelByKey(ctx, created.StreamKey)), channel.ErrInvalidKey)
		require.ErrorIs(t, getError(b.AuthenticatePublisher(ctx, "news", created.StreamKey)), channel.ErrInvalidKey)

		startLag()
		isDeleted, err := b.IsDeleted(ctx, a.putChannel(t, "sport", ChannelUpdate{}).Channel.ID)
		require.NoError(t, err)
		require.False(t, isDeleted)

		startLag()
		_, secret, err := a.CreateToken(ctx, Token{Role: RoleAdmin})
		require.NoError(t, err)
		require.NoError(t, b.AuthenticateAdmin(ctx, secret))
	})
}

func TestPartitionedServerAnswersHitsAndNeverRefusesMisses(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
		time.Sleep(refreshInterval)
		known := a.putChannel(t, "known", ChannelUpdate{})
		b.client.SetPartitioned(true)
		a.putChannel(t, "new", ChannelUpdate{})
		require.NoError(t, getError(b.AuthenticatePublisher(t.Context(), "known", known.StreamKey)))
		require.NoError(t, b.AuthenticateAdmin(t.Context(), testAdminToken))
		require.ErrorIs(t, getError(b.FindChannel(t.Context(), "new")), kv.ErrUnavailable)
		require.ErrorIs(t, getError(b.IsDeleted(t.Context(), 1)), kv.ErrUnavailable)
		require.ErrorIs(t, getError(b.DeleteChannel(t.Context(), "new", anyPresent)), kv.ErrUnavailable)
		b.client.SetPartitioned(false)
		require.NoError(t, getError(b.DeleteChannel(t.Context(), "new", anyPresent)))
	})
}

func TestLaggingServerStopsReturningABannedChannel(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
		created := a.putChannel(t, "news", ChannelUpdate{})
		time.Sleep(time.Minute)
		b.client.SetWatchPaused(true)
		a.putChannel(t, "news", ChannelUpdate{Disabled: new(true)})
		require.NoError(t, getError(b.FindChannel(t.Context(), "news")))
		time.Sleep(maxStaleness)
		require.ErrorIs(t, getError(b.FindChannel(t.Context(), "news")), kv.ErrUnavailable)
		require.ErrorIs(t, getError(b.AuthenticatePublisher(t.Context(), "news", created.StreamKey)), kv.ErrUnavailable)
		b.client.SetWatchPaused(false)
		require.ErrorIs(t, getError(b.FindChannel(t.Context(), "news")), channel.ErrGone)
	})
}

func TestMissesShareReads(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		readCount := a.countCalls(kvtest.MethodGet)
		var group sync.WaitGroup
		for index := range 2000 {
			group.Go(func() {
				assert.ErrorIs(t, getError(a.FindChannel(t.Context(), fmt.Sprint(index))), channel.ErrNotFound)
			})
		}
		group.Wait()
		require.LessOrEqual(t, readCount.Load(), int64(2))
	})
}

func TestDeletionRemovesTheStateOfAnOfflineChannel(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, _ testServer) {
		client, key := store.NewClient(), channel.FormatOfflineKey(a.putChannel(t, "news", ChannelUpdate{}).Channel.ID)
		_, _, err := client.Commit(t.Context(), kvtest.NewPut(key, 0, "state"))
		require.NoError(t, err)
		require.NoError(t, getError(a.DeleteChannel(t.Context(), "news", anyPresent)))
		entry, _, err := client.Get(t.Context(), key)
		require.NoError(t, err)
		require.Zero(t, entry.Revision)
	})
}

func TestDeletedChannelIsGoneUntilItsTombstoneExpires(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, b testServer) {
		ctx := t.Context()
		first := a.putChannel(t, "news", ChannelUpdate{Disabled: new(true)})
		require.ErrorIs(t, getError(b.FindChannel(ctx, "news")), channel.ErrGone)
		require.ErrorIs(t, getError(b.FindChannelByKey(ctx, first.StreamKey)), channel.ErrGone)
		require.NoError(t, getError(a.DeleteChannel(ctx, "news", anyPresent)))
		second := a.putChannel(t, "news", ChannelUpdate{Precondition: Precondition{RequiresAbsence: true}})
		require.True(t, second.IsCreated)
		require.NotEqual(t, first.Channel.ID, second.Channel.ID)
		isDeleted, err := b.IsDeleted(ctx, first.Channel.ID)
		require.NoError(t, err)
		require.True(t, isDeleted)

		require.NoError(t, getError(a.DeleteChannel(ctx, "news", anyPresent)))
		a.RecordDisconnect(second.Channel.ID, "", "deleted")
		a.flushStatuses(ctx)
		a.deleteExpiredTombstones(ctx)
		synctest.Wait() // A deletion reaches another server's successful lookups only through its watch.
		require.ErrorIs(t, getError(b.FindChannel(ctx, "news")), channel.ErrGone)
		time.Sleep(tombstoneLifetime * 3 / 2)
		require.ErrorIs(t, getError(b.FindChannel(ctx, "news")), channel.ErrNotFound)
		statuses, _, err := store.NewClient().List(ctx, statusPrefix)
		require.NoError(t, err)
		require.Empty(t, statuses)
	})
}

// Every commit is delayed and applied twice, so most report a failed condition although they took effect.
func TestConcurrentWritesAreSerializable(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, b testServer) {
		servers := []testServer{a, b, startServer(t, store)}
		for index, server := range servers {
			var mutex sync.Mutex
			random := rand.New(rand.NewPCG(1, uint64(index)))
			server.client.SetFaultHook(func(kvtest.Call) kvtest.Fault {
				mutex.Lock()
				defer mutex.Unlock()
				return kvtest.Fault{RequestDelay: time.Duration(random.Int64N(1e7)), ApplyTwice: true, ApplyAfter: 50 * time.Millisecond}
			})
		}
		for round := range 30 {
			name, key := fmt.Sprint("shared-", round), fmt.Sprint("contested-key-", round)
			var creationCount, keyOwnerCount atomic.Int64
			var group sync.WaitGroup
			for index, update := range []ChannelUpdate{{Viewers: new(7)}, {Priority: new(8)}, {Disabled: new(true)}} {
				group.Go(func() {
					if result, err := servers[index].PutChannel(t.Context(), name, update); assert.NoError(t, err) && result.IsCreated {
						creationCount.Add(1)
					}
				})
				for suffix := range 2 {
					group.Go(func() {
						if _, err := servers[index].PutChannel(t.Context(), fmt.Sprint(name, "-", index, "-", suffix), ChannelUpdate{StreamKey: &key}); err == nil {
							keyOwnerCount.Add(1)
						} else {
							assert.ErrorIs(t, err, ErrConflict)
						}
					})
				}
			}
			group.Wait()
			actual, err := a.ReadChannel(t.Context(), name)
			require.NoError(t, err)
			require.Equal(t, channel.Channel{ID: actual.ID, Name: name, Viewers: 7, Priority: 8, Disabled: true, KeyHash: actual.KeyHash}, actual.Channel)
			require.Equal(t, [2]int64{1, 1}, [2]int64{creationCount.Load(), keyOwnerCount.Load()})
		}
		time.Sleep(time.Second) // Lets the late duplicates arrive.
		require.Equal(t, 60, b.CountChannels().Total)
	})
}

func TestSlowServerIsNotStarvedByWritesToOtherChannels(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, fast, slow testServer) {
		fast.countCalls(kvtest.MethodCommit)
		slow.client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{RequestDelay: 100 * time.Millisecond} })
		var isDone atomic.Bool
		go func() {
			defer isDone.Store(true)
			assert.NoError(t, getError(slow.PutChannel(t.Context(), "slow", ChannelUpdate{})))
		}()
		for index := 0; !isDone.Load(); index++ {
			fast.putChannel(t, fmt.Sprint(index), ChannelUpdate{})
		}
	})
}

func TestOvertakenDuplicateIsRecognizedAsCommitted(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, b testServer) {
		a.client.SetFaultHook(func(call kvtest.Call) kvtest.Fault {
			a.client.SetFaultHook(nil)
			_, _, err := store.NewClient().Commit(context.Background(), call.Transactions...)
			assert.NoError(t, err)
			assert.NoError(t, getError(b.PutChannel(context.Background(), "other", ChannelUpdate{})))
			return kvtest.Fault{}
		})
		created := a.putChannel(t, "news", ChannelUpdate{})
		require.True(t, created.IsCreated)
		require.NoError(t, getError(b.AuthenticatePublisher(t.Context(), "news", created.StreamKey)))
	})
}

func TestBulkWritesUseFewTransactions(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
		const channelCount = 3000
		commitCount := a.countCalls(kvtest.MethodCommit)
		viewers := map[string]int{"missing": 1}
		var group sync.WaitGroup
		for index := range channelCount {
			viewers[fmt.Sprint(index)] = index + 1
			group.Go(func() { assert.NoError(t, getError(a.PutChannel(t.Context(), fmt.Sprint(index), ChannelUpdate{}))) })
		}
		group.Wait()
		require.LessOrEqual(t, commitCount.Swap(0), int64(26))
		unknown, err := a.UpdateViewers(t.Context(), viewers)
		require.NoError(t, err)
		require.Equal(t, []string{"missing"}, unknown)
		require.LessOrEqual(t, commitCount.Load(), int64(7))
		var updatedCount int
		for _, c := range b.listChannels(t) {
			if c.Viewers == viewers[c.Name] {
				updatedCount++
			}
		}
		require.Equal(t, channelCount, updatedCount)
	})
}

func TestSnapshotReplacesTheMirror(t *testing.T) {
	m, revision := newMirror(slog.New(slog.DiscardHandler)), int64(0)
	newEntry := func(name string, id int, keyHash string) kv.Entry {
		revision++
		return kv.Entry{Key: m.channels.prefix + name, Revision: revision, Value: fmt.Appendf(nil, `{"id":%d,"name":%q,"stream_key_sha256":%q}`, id, name, keyHash)}
	}
	m.apply(kv.Change{IsSnapshot: true, Entries: []kv.Entry{newEntry("a", 1, "x"), newEntry("b", 2, "y"), newEntry("c", 3, "z")}})
	m.apply(kv.Change{IsSnapshot: true, Entries: []kv.Entry{newEntry("a", 1, "y"), newEntry("b", 2, "z")}})
	require.Equal(t, "y", loadRecord[channelRecord](&m.channelsByID, channel.ID(1)).KeyHash)
	require.Nil(t, m.channels.get("c"))
	require.Len(t, m.revisions, 2)
	require.Nil(t, loadRecord[channelRecord](&m.channelsByID, channel.ID(3)))
}

func TestSecretsAreNotStored(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, _ testServer) {
		streamKey := a.putChannel(t, "news", ChannelUpdate{}).StreamKey
		entries, _, err := store.NewClient().List(t.Context(), "v1/")
		require.NoError(t, err)
		require.Len(t, entries, 8) // The head, a receipt, the channel, its key, two tokens, a pool and the seedState.
		for _, entry := range entries {
			require.NotRegexp(t, streamKey+"|"+testAdminToken+"|"+testJoinToken, entry.Key+string(entry.Value))
		}
	})
}

func TestStatusIsDeduplicatedRateLimitedAndRetried(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, b testServer) {
		readStatus := func(id channel.ID) PublisherStatus {
			status, err := b.ReadPublisherStatus(t.Context(), id)
			require.NoError(t, err)
			return status
		}
		revision := store.GetRevision()
		for index := range 100 {
			a.RecordInput(1, channel.InputStatus{Protocol: "rtmp", Bitrate: 6_000_000 + 1000*index})
			time.Sleep(4 * time.Second)
		}
		require.Equal(t, revision+1, store.GetRevision())

		a.client.SetPartitioned(true)
		a.RecordInput(1, channel.InputStatus{Protocol: "srt"})
		for id := range channel.ID(3 * maxFlushKeyCount) {
			a.RecordDisconnect(id+1, "", "timeout")
		}
		time.Sleep(10 * time.Second)
		a.client.SetPartitioned(false)
		time.Sleep(10 * time.Second)
		require.Equal(t, revision+1+4, store.GetRevision())
		require.Equal(t, "srt", readStatus(1).Input.Protocol)
		require.Equal(t, "timeout", readStatus(3*maxFlushKeyCount).LastDisconnect.Reason)
	})
}
