package controller

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const testTimeout = 20 * time.Second

var testLadder = media.NewDefaultLadder()

// testServer has a real Controller, and a dispatcher whose four renditions each demand 100.
type testServer struct {
	controller *Controller
	listener   *httptest.Server
	view       atomic.Pointer[cluster.View]
	capacity   float64

	mutex             sync.Mutex
	line              shedding.Line
	directiveCount    int
	reportCount       int
	remoteQuarantined []dispatch.WorkerName
}

func (s *testServer) GetView() (*cluster.View, <-chan struct{}) { return s.view.Load(), nil }

func (s *testServer) BuildReport() shedding.Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reportCount++
	admitted := 400.0
	if s.line.IsActive() {
		admitted = 100 * float64(s.line.FindRendition(testLadder))
	}
	return shedding.Report{
		Server: s.view.Load().Self, Load: s.GetStatus().Load, Line: s.line, ChannelCount: 1, Demand: 400, Admitted: admitted,
		Groups: []shedding.DemandGroup{{Work: []float32{100, 100, 100, 100}}},
	}
}

func (s *testServer) ApplyDirective(directive shedding.Directive) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.line = directive.Line
	s.directiveCount++
}

func (s *testServer) GetStatus() dispatch.Status {
	return dispatch.Status{
		Load:        scheduler.Load{Capacity: s.capacity, Backlog: max(0, 400-s.capacity) / 4, WorkerCount: 2, SlotCount: 400, BusySlotCount: 3},
		Pools:       []scheduler.PoolStatus{{Name: "runners", WorkerCount: 2, SlotCount: 400, Capacity: s.capacity}},
		Quarantined: []dispatch.WorkerName{{Pool: "runners", Name: s.view.Load().Self.String()}},
	}
}

func (s *testServer) SetRemoteQuarantine(names []dispatch.WorkerName) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remoteQuarantined = names
}

func (s *testServer) AdoptQuarantines([]dispatch.Quarantine) {}

func (s *testServer) waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, description, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return condition()
	})
}

// startServers starts three servers, of which the first is the controller.
func startServers(t *testing.T, capacity float64) (servers []*testServer) {
	t.Parallel()
	var members []cluster.Server
	for index := range 3 {
		s, router := &testServer{capacity: capacity}, http.NewServeMux()
		var err error
		s.controller, err = New(Options{Membership: s, Client: http.DefaultClient, Dispatcher: s, Ladder: testLadder, Registerer: prometheus.NewRegistry()})
		require.NoError(t, err)
		s.controller.RegisterPeerRoutes(router)
		s.listener = httptest.NewServer(router)
		t.Cleanup(s.listener.Close)
		servers = append(servers, s)
		members = append(members, cluster.Server{
			ID: cluster.ServerID(index + 1), Name: fmt.Sprint("server-", index), PeerURL: s.listener.URL, StartRevision: int64(index), State: cluster.StateServing,
		})
	}
	for index, s := range servers {
		s.view.Store(&cluster.View{Self: members[index].ID, Servers: members, HasQuorum: true})
	}
	for _, s := range servers {
		go s.controller.Run(t.Context())
	}
	return servers
}

func TestEveryServerCachesClusterStatus(t *testing.T) {
	for _, s := range startServers(t, 1000) {
		s.waitUntil(t, "the details of all servers have arrived", func() bool { return len(s.controller.GetStatus().Quarantined) == 3 && len(s.remoteQuarantined) == 3 })
		status := s.controller.GetStatus()
		require.Equal(t, "server-0", status.Controller)
		require.EqualValues(t, 1200, status.Demand)
		require.Equal(t, 9, status.BusySlotCount)
		require.Equal(t, []scheduler.PoolStatus{{Name: "runners", WorkerCount: 6, SlotCount: 1200, Capacity: 3000}}, status.Pools)
		require.False(t, status.Line.IsActive())
	}
}

func TestCutLineSurvivesControllerFailover(t *testing.T) {
	servers := startServers(t, 250)
	for _, s := range servers {
		s.waitUntil(t, "the line runs through the third rendition", func() bool { return s.line.FindRendition(testLadder) == 2 })
	}

	servers[0].listener.Close()
	survivor := servers[2]
	survivor.mutex.Lock()
	reportCount := survivor.reportCount
	survivor.mutex.Unlock()
	survivor.waitUntil(t, "reports continue without a controller", func() bool { return survivor.reportCount >= reportCount+3 })
	survivor.waitUntil(t, "the line is kept", func() bool {
		return survivor.line.FindRendition(testLadder) == 2 && survivor.directiveCount <= reportCount
	})

	for _, s := range servers {
		view := *s.view.Load()
		view.Servers = slices.Clone(view.Servers)
		view.Servers[0].State = cluster.StateDown
		s.view.Store(&view)
	}
	survivor.waitUntil(t, "the next server has taken over", func() bool {
		require.Equal(t, 2, survivor.line.FindRendition(testLadder))
		return survivor.controller.GetStatus().Controller == "server-1"
	})
}

func TestOnlyElectedServerWithQuorumAnswers(t *testing.T) {
	servers := startServers(t, 1000)
	view := *servers[0].view.Load()
	view.HasQuorum = false
	servers[0].view.Store(&view)
	for _, s := range servers[:2] {
		_, err := reportMethod.Call(t.Context(), http.DefaultClient, s.listener.URL, reportRequest{})
		require.ErrorContains(t, err, errNotController.Error())
	}
}
