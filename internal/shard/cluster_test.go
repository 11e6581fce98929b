package shard

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/cluster/membership"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const testShardCount = 4

// testChannelShare is the share of the cores that admission estimates for a channel.
const testChannelShare = 1e-4

// testCluster runs managers with the real membership on a simulated store, in virtual time.
type testCluster struct {
	t         *testing.T
	store     *kvtest.Store
	onJob     func(job.Job)
	configure []func(*Options)

	mutex    sync.Mutex
	servers  []*testServer
	settings map[channel.ID]channel.Channel
	nonce    uint64
}

type testServer struct {
	*Manager
	*membership.Tracker
	origin    time.Duration // Each server has its own monotonic clock.
	skipped   atomic.Int64  // Time that has passed without a step of the manager, as in a pause.
	client    *kvtest.Client
	admission *admission.Controller // Gets no samples unless a test adds them.
	stop      func()
}

func (s *testServer) getNow() time.Duration {
	return monotonic.Now() - s.origin + time.Duration(s.skipped.Load())
}

func (s *testServer) GetInstantBefore(revision int64) (time.Duration, bool) {
	instant, isKnown := s.Tracker.GetInstantBefore(revision)
	return instant - s.origin, isKnown
}

func startTestCluster(t *testing.T, channelCount int, onJob func(job.Job), configure ...func(*Options)) *testCluster {
	c := &testCluster{
		t: t, store: kvtest.NewStore(), onJob: onJob, configure: configure, servers: make([]*testServer, 3), settings: map[channel.ID]channel.Channel{},
	}
	for id := range channel.ID(channelCount) {
		c.settings[id+1] = channel.Channel{ID: id + 1, Name: fmt.Sprint("channel-", int(id+1))}
	}
	for index := range c.servers {
		c.startServer(index)
	}
	t.Cleanup(func() {
		for _, server := range c.servers {
			server.stop()
		}
		time.Sleep(time.Minute) // Lets delayed commits and timers run out.
	})
	time.Sleep(2 * startupDelay)
	return c
}

func (c *testCluster) startServer(index int) {
	server := &testServer{client: c.store.NewClient(), origin: monotonic.Now()}
	logger := slog.New(slog.DiscardHandler)
	var err error
	server.Tracker, err = membership.New(membership.Options{
		Store: server.client, Name: fmt.Sprint("server-", index), PeerURL: "http://peer", PublicURL: "http://public", Logger: logger,
	})
	require.NoError(c.t, err)
	server.admission, err = admission.NewController(admission.Options{
		MaxChannels: 10_000, MaxUtilization: 0.8, EstimateUsage: func(admission.LiveChannel) admission.Usage { return admission.Usage{admission.CPU: testChannelShare} },
	})
	require.NoError(c.t, err)
	options := Options{
		ShardCount: testShardCount, GetCommitInterval: func() time.Duration { return 50 * time.Millisecond }, EmitsEvents: func() bool { return true },
		Settings: timeline.Settings{Ladder: media.NewDefaultLadder(), GetReconnectWindow: func() time.Duration { return 30 * time.Second }},
		Store:    server.client, Membership: server, Registry: c, Dispatcher: c, Now: server.getNow, Logger: logger,
		Admission: server.admission,
	}
	for _, configure := range c.configure {
		configure(&options)
	}
	server.Manager, err = NewManager(options)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { _ = server.Tracker.Run(ctx) })
	group.Go(func() { server.Manager.Run(ctx) })
	server.stop = func() { cancel(); group.Wait() }
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.servers[index] = server
}

func (c *testCluster) getServer(index int) *testServer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.servers[index%len(c.servers)]
}

// findOwner returns the index of the server that owns channel 1.
func (c *testCluster) findOwner() int {
	const id = channel.ID(1)
	for index := range c.servers {
		if c.getServer(index).shards[id.GetShard(testShardCount)].Load() != nil {
			return index
		}
	}
	c.t.Fatalf("channel %s has no owner", id)
	return 0
}

// tryServers calls attempt on each server in turn, as a client would, until it returns true.
func (c *testCluster) tryServers(ctx context.Context, attempt func(context.Context, *testServer) bool) bool {
	for index := 0; ctx.Err() == nil; index++ {
		attemptCtx, cancel := context.WithTimeout(ctx, time.Second)
		isDone := attempt(attemptCtx, c.getServer(index))
		cancel()
		if isDone {
			return true
		}
		time.Sleep(10 * time.Millisecond)
	}
	return false
}

func (c *testCluster) newRef(id channel.ID, checksum uint64) object.Ref {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nonce++
	return object.Ref{Key: object.Key{Channel: id, Revision: c.store.GetRevision(), Nonce: c.nonce}, Size: 1000, Checksum: checksum}
}

func (c *testCluster) newSource(id channel.ID, index int64) timeline.Source {
	return timeline.Source{Broadcast: "broadcast", Index: index, Object: c.newRef(id, uint64(index)), Info: media.SegmentInfo{
		Format: media.Format{Width: 1920, Height: 1080, FrameRate: 60}, Duration: 4 * time.Second, FrameCount: 240, Opaque: true,
	}}
}

func (s *testServer) readPlaylist(ctx context.Context, query Query, minSequence int64) (string, error) {
	text, err := s.ReadPlaylist(ctx, query, minSequence)
	return string(text), err
}

func (c *testCluster) GetChannel(id channel.ID) (channel.Channel, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	settings, isKnown := c.settings[id]
	return settings, isKnown
}

func (c *testCluster) IsDeleted(_ context.Context, id channel.ID) (bool, error) {
	_, isKnown := c.GetChannel(id)
	return !isKnown, nil
}

func (c *testCluster) SelectJobs(channel.Channel, media.Ladder, media.SegmentInfo, []media.Output, bool) job.Selection {
	return job.Selection{Count: 3}
}

func (c *testCluster) CountSelectedJobs(settings channel.Channel, _ media.Ladder) int {
	if settings.Protected {
		return 3
	}
	return 2
}

func (c *testCluster) AddJob(newJob job.Job) {
	if c.onJob != nil {
		go c.onJob(newJob)
	}
}

func (c *testCluster) CloseJob(job.ID) {}

func (c *testCluster) FeedSegment(job.Feed) {}

func (c *testCluster) RemoveChannel(channel.ID) {}

func (c *testCluster) ReleaseChannel(channel.ID) {}
