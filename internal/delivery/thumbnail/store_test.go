package thumbnail

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const testFileSize = 16_000

// testCluster connects its stores without a network. Its mutex guards all fields.
type testCluster struct {
	mutex    sync.Mutex
	servers  []cluster.Server
	stores   []*Store
	handlers map[string]peer.Procedures // By host; absent for a server that does not answer.
	live     map[channel.ID]channel.LiveState
}

type testMembership struct {
	*testCluster
	self cluster.ServerID
}

func (m testMembership) GetView() (*cluster.View, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &cluster.View{Self: m.self, Servers: slices.Clone(m.servers), HasQuorum: true}, nil
}

func (c *testCluster) Call(ctx context.Context, url, procedure string, request []byte) ([]byte, error) {
	c.mutex.Lock()
	procedures := c.handlers[strings.TrimSuffix(strings.TrimPrefix(url, "http://"), callsPath)]
	c.mutex.Unlock()
	if procedures == nil {
		return nil, errors.New("connection refused")
	}
	return procedures[procedure](ctx, request)
}

func (c *testCluster) getLiveState(id channel.ID) (channel.LiveState, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, isLive := c.live[id]
	return state, isLive
}

func (c *testCluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// newTestCluster has channel 1 live.
func newTestCluster(t testing.TB, serverCount int) *testCluster {
	c := &testCluster{handlers: map[string]peer.Procedures{}, live: map[channel.ID]channel.LiveState{1: {}}, stores: make([]*Store, serverCount)}
	for index := range serverCount {
		name := fmt.Sprint("server-", index)
		c.servers = append(c.servers, cluster.Server{ID: cluster.ComputeServerID(name), Name: name, PeerURL: "http://" + name, State: cluster.StateServing})
	}
	for index := range serverCount {
		c.startServer(t, index)
	}
	return c
}

// startServer gives a server an empty store.
func (c *testCluster) startServer(t testing.TB, index int) {
	c.update(func() {
		server := &c.servers[index]
		server.StartRevision++
		c.stores[index] = NewStore(Options{
			Membership: testMembership{c, server.ID}, Calls: c, GetLiveState: c.getLiveState, MaxBytes: 3 * testFileSize,
		})
		c.handlers[server.Name] = c.stores[index].listProcedures()
		go c.stores[index].Run(t.Context())
	})
}

func (c *testCluster) countCopies() (count int) {
	for _, s := range c.stores {
		count += min(1, len(s.getLocal(1).File))
	}
	return count
}

func newPicture(id channel.ID, sequence int64) Picture {
	return Picture{Channel: id, Sequence: sequence, Revision: 100 + sequence, File: slices.Repeat([]byte{byte(sequence)}, testFileSize)}
}

func (c *testCluster) requirePicture(t *testing.T, sequence int64) {
	t.Helper()
	for _, s := range c.stores {
		picture, err := s.Read(t.Context(), channel.Channel{ID: 1})
		require.NoError(t, err)
		require.Equal(t, newPicture(1, sequence), picture)
	}
}

func TestOnlyTheNewestPictureOfTheLiveBroadcastIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4)
		requireNone := func(target channel.Channel, description string) {
			_, err := c.stores[0].Read(t.Context(), target)
			require.ErrorIs(t, err, ErrNotFound, description)
		}
		requireNone(channel.Channel{ID: 1}, "before the first picture")
		require.NoError(t, c.stores[0].Write(t.Context(), newPicture(1, 5)))
		require.NoError(t, c.stores[1].Write(t.Context(), newPicture(1, 4)))
		c.requirePicture(t, 5)
		require.Equal(t, holderCount, c.countCopies())

		requireNone(channel.Channel{ID: 1, BanEndRevision: 106}, "after a ban")
		c.update(func() { c.live[1] = channel.LiveState{FirstSequence: 6} })
		requireNone(channel.Channel{ID: 1}, "in the next broadcast")
		c.update(func() { delete(c.live, 1) })
		requireNone(channel.Channel{ID: 1}, "offline")
		time.Sleep(offlineTimeout + 2*sweepInterval)
		require.Zero(t, c.countCopies())
	})
}

func TestHolderThatMissedAPictureIsNotBelievedForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		require.NoError(t, c.stores[0].Write(t.Context(), newPicture(1, 1)))
		time.Sleep(4 * time.Second)
		holders := findHolders(&cluster.View{Servers: c.servers}, 1)
		handler := c.handlers[holders[0].Name]
		c.update(func() { delete(c.handlers, holders[0].Name) })
		sender := c.stores[slices.IndexFunc(c.servers, func(s cluster.Server) bool { return s.ID != holders[0].ID })]
		require.NoError(t, sender.Write(t.Context(), newPicture(1, 2)))
		c.update(func() { c.handlers[holders[0].Name] = handler })
		time.Sleep(refreshInterval - 4*time.Second)
		c.requirePicture(t, 2)
	})
}

func TestLastPictureSurvivesARollingRestartAndMovesFromADrainingServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4)
		require.NoError(t, c.stores[0].Write(t.Context(), newPicture(1, 1)))
		for index := range c.stores {
			time.Sleep(refreshInterval + 2*sweepInterval)
			c.startServer(t, index)
			c.requirePicture(t, 1)
		}
		for index := range c.stores {
			c.update(func() { c.servers[index].State = cluster.StateDraining })
			time.Sleep(refreshInterval + 2*sweepInterval)
			require.Empty(t, c.stores[index].getLocal(1).File)
			require.Equal(t, holderCount, c.countCopies())
			c.update(func() { c.servers[index].State = cluster.StateServing })
			c.requirePicture(t, 1)
		}
	})
}

func (c *testCluster) countUnderReplicated() (count int) {
	for _, s := range c.stores {
		count += s.CountUnderReplicated()
	}
	return count
}

func TestLastPictureSurvivesRestartsThatWaitOnlyForTheCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		require.NoError(t, c.stores[0].Write(t.Context(), newPicture(1, 1)))
		for step := range 2 * len(c.stores) {
			c.startServer(t, step%len(c.stores))
			if c.countUnderReplicated() > 0 {
				time.Sleep(sweepInterval + time.Millisecond)
			}
			require.Zero(t, c.countUnderReplicated())
			require.Equal(t, holderCount, c.countCopies())
		}
	})
}

func TestPictureThatAHolderRefusesIsNotCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 2)
		require.NoError(t, c.stores[0].Write(t.Context(), newPicture(1, 1)))
		for range 2 {
			c.startServer(t, 1)
			c.update(func() { delete(c.handlers, c.servers[1].Name) })
			require.Equal(t, 1, c.countUnderReplicated())
			time.Sleep(sweepInterval + time.Millisecond)
			require.Zero(t, c.countUnderReplicated())
		}
	})
}

func TestStoreKeepsItsMemoryLimitAndFormatVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestCluster(t, 1).stores[0]
		for id := range channel.ID(3) {
			require.NoError(t, s.Write(t.Context(), newPicture(id+1, 1)))
		}
		require.ErrorContains(t, s.Write(t.Context(), newPicture(4, 1)), "of at most 48000 bytes")
		require.NoError(t, s.Write(t.Context(), newPicture(1, 2)))
		old := NewStore(Options{Format: new(wire.Format)})
		require.ErrorContains(t, old.Write(t.Context(), newPicture(1, 3)), "need format version 4")
	})
}

// slowCaller counts its calls, each of which takes a millisecond.
type slowCaller struct {
	Caller
	callCount atomic.Int64
}

func (c *slowCaller) Call(ctx context.Context, url, procedure string, request []byte) ([]byte, error) {
	c.callCount.Add(1)
	time.Sleep(time.Millisecond)
	return c.Caller.Call(ctx, url, procedure, request)
}

func TestConcurrentReadsShareTheirCallsToAHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 2)
		require.NoError(t, c.stores[0].Write(t.Context(), newPicture(1, 1)))
		caller := &slowCaller{Caller: c}
		store := NewStore(Options{Membership: testMembership{c, cluster.ComputeServerID("no holder")}, Calls: caller, GetLiveState: c.getLiveState})
		var viewers sync.WaitGroup
		for range 1000 {
			viewers.Go(func() {
				picture, err := store.Read(t.Context(), channel.Channel{ID: 1})
				assert.NoError(t, err)
				assert.Len(t, picture.File, testFileSize)
			})
		}
		viewers.Wait()
		require.LessOrEqual(t, caller.callCount.Load(), int64(2))
	})
}

func TestHoldersAreEvenAndInDifferentZones(t *testing.T) {
	view, counts := &cluster.View{}, map[string]int{}
	for index := range 9 {
		name := fmt.Sprint("server-", index)
		view.Servers = append(view.Servers, cluster.Server{ID: cluster.ComputeServerID(name), Name: name, Zone: fmt.Sprint(index % 3), State: cluster.StateServing})
	}
	for id := range channel.ID(9000) {
		holders := findHolders(view, id*0x9e3779b97f4a7c15)
		require.NotEqual(t, holders[0].Zone, holders[1].Zone)
		counts[holders[0].Name]++
		counts[holders[1].Name]++
	}
	for _, server := range view.Servers {
		require.InEpsilon(t, 2000, counts[server.Name], 0.1, server.Name)
	}
}

// BenchmarkWrite reports the CPU time of all servers for one picture with two remote holders, with TLS.
func BenchmarkWrite(b *testing.B) {
	c := newTestCluster(b, 2)
	var client *http.Client
	for index, server := range c.servers {
		listener := httptest.NewUnstartedServer(c.handlers[server.Name])
		listener.StartTLS()
		defer listener.Close()
		c.update(func() { c.servers[index].PeerURL, client = listener.URL, listener.Client() })
	}
	sender, picture, start := NewStore(Options{Membership: testMembership{testCluster: c}, Calls: peer.NewStreamClient(client)}), newPicture(1, 0), testenv.GetCPUTime(b)
	for b.Loop() {
		picture.Sequence++
		require.NoError(b, sender.Write(b.Context(), picture))
	}
	b.ReportMetric(float64((testenv.GetCPUTime(b)-start).Microseconds())/float64(b.N), "CPU-µs/op")
}
