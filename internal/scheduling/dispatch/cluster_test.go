package dispatch_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const (
	joinToken      = "join-token"
	poolName       = "runners"
	otherPoolToken = "token-of-another-pool"
	testTimeout    = 20 * time.Second
)

var (
	clusterSecret = []byte("0123456789abcdef")
	sourceInfo    = media.SegmentInfo{Format: media.Format{Width: 1920, Height: 1080, FrameRate: 60}, Duration: 4 * time.Second, FrameCount: 240, Opaque: true}
	outputs       = media.NewDefaultLadder().Fit(sourceInfo.Format)
)

// testCluster is three dispatchers on real sockets and a real store. It stands in for the shard
// owner and the registry.
type testCluster struct {
	t       *testing.T
	servers []*testServer

	isTokenRevoked, isPoolDisabled atomic.Bool
	isTokenLost                    atomic.Bool
	unknownTokenCount              atomic.Int64
	isNextAcceptanceLost           atomic.Bool // The owner commits that result, but its call times out.

	mutex          sync.Mutex
	sequence       int64
	openJobs       map[job.ID]*testServer // The value is the server that schedules the job.
	results        map[job.ID]job.Result
	partResults    []job.PartResult
	rejectedInputs []job.ID
}

type testServer struct {
	*dispatch.Dispatcher
	node     *replicatest.Node
	identity cluster.Server
	metrics  *prometheus.Registry
	handler  *http.ServeMux
	// network blocks the server's connections, as a pause of its machine does.
	network                gate
	writeCount, fetchCount atomic.Int64

	mutex       sync.Mutex
	view        *cluster.View
	viewChanged chan struct{}
}

func startCluster(t *testing.T, configure ...func(*dispatch.Options)) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, openJobs: map[job.ID]*testServer{}, results: map[job.ID]job.Result{}}
	var members []cluster.Server
	for index, node := range replicatest.Start(t, 3).Nodes {
		s := &testServer{node: node, metrics: prometheus.NewRegistry(), handler: http.NewServeMux(), viewChanged: make(chan struct{})}
		listener := httptest.NewUnstartedServer(s.handler)
		listener.Listener = gatedListener{Listener: listener.Listener, gate: &s.network}
		listener.Start()
		t.Cleanup(func() { s.network.open(); listener.Close() })
		s.identity = cluster.Server{ID: node.ID, Name: fmt.Sprint("server-", index), PublicURL: listener.URL, PeerURL: listener.URL, State: cluster.StateServing}
		c.servers, members = append(c.servers, s), append(members, s.identity)
	}
	for _, s := range c.servers {
		s.view = &cluster.View{Self: s.identity.ID, Servers: members, HasQuorum: true}
		options := dispatch.Options{
			Secret: clusterSecret, Encoder: encoder.Settings{Kind: encoder.KindSynthetic},
			Results:    encoder.Format{SelectInput: synthetic.SelectInput, Validate: synthetic.Validate, Join: synthetic.Join},
			Membership: s, Clock: dispatch.FixedClock{}, PeerClient: http.DefaultClient, Pools: c, Objects: countingStore{s.node, s}, Registerer: s.metrics,
		}
		for _, apply := range configure {
			apply(&options)
		}
		var err error
		s.Dispatcher, err = dispatch.New(options)
		require.NoError(t, err)
		s.SetJobOwner(c)
		s.RegisterRoutes(s.handler)
		s.RegisterPeerRoutes(s.handler)
		go s.Run(t.Context())
	}
	return c
}

func (s *testServer) GetView() (*cluster.View, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.view, s.viewChanged
}

func (s *testServer) changeView(change func(*cluster.View)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view := *s.view
	view.Servers = slices.Clone(view.Servers)
	change(&view)
	close(s.viewChanged)
	s.view, s.viewChanged = &view, make(chan struct{})
}

func (s *testServer) countWorkers() int { return s.GetStatus().Load.WorkerCount }

// sumCounter adds up the series of a counter.
func (s *testServer) sumCounter(t *testing.T, name string) (sum float64) {
	families, err := s.metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name {
				sum += metric.GetCounter().GetValue()
			}
		}
	}
	return sum
}

func (c *testCluster) AuthenticateWorker(_ context.Context, token string) (string, error) {
	switch {
	case token == otherPoolToken:
		return "other", nil
	case token != joinToken || c.isTokenLost.Load():
		c.unknownTokenCount.Add(1)
		return "", registry.ErrUnknownToken
	case c.isTokenRevoked.Load():
		return "", registry.ErrInvalidToken
	case c.isPoolDisabled.Load():
		return "", registry.ErrPoolDisabled
	}
	return poolName, nil
}

func (c *testCluster) IsPoolEnabled(string) bool { return !c.isPoolDisabled.Load() }

func (c *testCluster) GetOwner(channel.ID) cluster.ServerID { return c.servers[0].identity.ID }

func (c *testCluster) CheckJob(_ context.Context, id job.ID) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.openJobs[id] == nil {
		return c.describeClosedJob(id)
	}
	return nil
}

func (c *testCluster) describeClosedJob(id job.ID) error {
	if result, found := c.results[id]; found {
		return &job.DecidedError{Result: result, IsCommitted: true}
	}
	return job.ErrClosed
}

func (c *testCluster) AcceptResult(_ context.Context, result job.Result) error {
	err := c.decideJob(result.ID, func() { c.results[result.ID] = result })
	if c.isNextAcceptanceLost.Swap(false) {
		return context.DeadlineExceeded
	}
	return err
}

func (c *testCluster) AcceptPartResults(_ context.Context, results []job.PartResult) (job.PartReceipt, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.partResults = append(c.partResults, results...)
	return job.PartReceipt{}, nil
}

func (c *testCluster) RejectInput(_ context.Context, id job.ID) error {
	return c.decideJob(id, func() { c.rejectedInputs = append(c.rejectedInputs, id) })
}

// decideJob calls the dispatcher under the owner's lock, as a shard does.
func (c *testCluster) decideJob(id job.ID, record func()) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	server := c.openJobs[id]
	if server == nil {
		return c.describeClosedJob(id)
	}
	record()
	delete(c.openJobs, id)
	server.CloseJob(id)
	return nil
}

// createJobs stores a new source, and returns the open but unscheduled jobs of its lowest renditions.
func (c *testCluster) createJobs(server *testServer, renditionCount int) (jobs []job.Job) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sequence++
	source := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{byte(c.sequence)}).Read(source)
	ref, err := server.node.Write(c.t.Context(), replica.WriteRequest{Channel: 1, Body: bytes.NewReader(source), Size: len(source)})
	require.NoError(c.t, err)
	for rendition, output := range outputs[:renditionCount] {
		id := job.ID{Channel: 1, Sequence: c.sequence, Rendition: rendition}
		c.openJobs[id] = server
		jobs = append(jobs, job.Job{ID: id, Source: ref, Info: sourceInfo, Output: output, Deadline: monotonic.Now() + testTimeout})
	}
	return jobs
}

// addJob schedules the lowest rendition of a new source.
func (c *testCluster) addJob(server *testServer) job.Job {
	added := c.createJobs(server, 1)[0]
	server.AddJob(added)
	return added
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	testenv.WaitUntil(c.t, testTimeout, description, condition)
}

// requireResult waits for the job's result and checks its author and its stored bytes.
func (c *testCluster) requireResult(expected job.Job, workerName string) {
	c.t.Helper()
	var result job.Result
	c.waitUntil("job "+expected.ID.String()+" has a result", func() (found bool) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		result, found = c.results[expected.ID]
		return found
	})
	require.Equal(c.t, poolName, result.Pool)
	require.Equal(c.t, workerName, result.Worker)
	stored, err := c.servers[2].node.Read(c.t.Context(), result.Object)
	require.NoError(c.t, err)
	defer stored.Release()
	require.Equal(c.t, object.ComputeChecksum(synthetic.Generate(describeJob(expected), 0)), object.ComputeChecksum(stored.Bytes()))
}

func describeJob(j job.Job) encoder.Description {
	return encoder.Description{SourceChecksum: j.Source.Checksum, SourceSize: j.Source.Size, Info: j.Info, Output: j.Output}
}
