package worker

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

// sessionFixture has the servers a, b and c, which only answer heartbeats, and a worker that has been on a for 20 s.
type sessionFixture struct {
	worker    *Worker
	processes map[string]*nettest.Process

	mutex       sync.Mutex
	dialedHosts []string
}

func startSessionFixture(t *testing.T, network *nettest.Network) *sessionFixture {
	f := &sessionFixture{processes: map[string]*nettest.Process{}}
	servers := make([]workerproto.Server, 3)
	for index, name := range []string{"a", "b", "c"} {
		f.processes[name] = network.AddHost(name).StartProcess()
		servers[index] = workerproto.Server{Name: name, URL: "http://" + name + ":80"}
		server := f.processes[name].NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == workerproto.SessionPath {
				others := []workerproto.Server{servers[(index+1)%3], servers[(index+2)%3]}
				serveHeartbeats(w, r, &workerproto.Welcome{Self: servers[index], Others: others, Encoder: encoder.Settings{Kind: encoder.KindSynthetic}})
			}
		}))
		server.Start()
		t.Cleanup(server.Close)
	}
	client := network.AddHost("worker").StartProcess()
	var err error
	f.worker, err = New(Options{
		Servers: []string{servers[0].URL}, JoinToken: "token", Name: "one", Slots: 1, NewEncoder: synthetic.NewFromSettings,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			f.mutex.Lock()
			f.dialedHosts = append(f.dialedHosts, address[:1])
			f.mutex.Unlock()
			return client.DialContext(ctx, network, address)
		},
	})
	require.NoError(t, err)
	var routines sync.WaitGroup
	routines.Go(func() { _ = f.worker.Run(t.Context()) })
	t.Cleanup(routines.Wait)
	time.Sleep(20 * time.Second)
	require.Equal(t, "a", f.worker.GetServer())
	return f
}

func serveHeartbeats(w http.ResponseWriter, r *http.Request, welcome *workerproto.Welcome) {
	w.Header().Set(workerproto.ProtocolHeader, "3")
	w.Header().Set(workerproto.SuccessorHeader, welcome.Others[1].Name)
	connection, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	stream := workerproto.NewStream(connection, 3, workerproto.MaxHeartbeatSize)
	defer stream.Close()
	for err = stream.Send(welcome); err == nil; {
		var heartbeat workerproto.Heartbeat
		if err = stream.Receive(&heartbeat); err == nil && heartbeat.RequestsReply {
			err = stream.Send(&workerproto.Update{})
		}
	}
}

func (f *sessionFixture) listDials() string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return strings.Join(f.dialedHosts, ",")
}

func TestWorkerJoinsItsSuccessorWithoutADial(t *testing.T) {
	nettest.Run(t, 1, func(t *testing.T, network *nettest.Network) {
		f := startSessionFixture(t, network)
		require.Equal(t, "a,c", f.listDials())
		f.processes["a"].SetPaused(true)
		time.Sleep(1600 * time.Millisecond)
		require.Equal(t, "c", f.worker.GetServer())
		require.Equal(t, "a,c", f.listDials())
		f.processes["a"].SetPaused(false)
	})
}

func TestWorkerKeepsALateServerWhileNoOtherAnswers(t *testing.T) {
	nettest.Run(t, 1, func(t *testing.T, network *nettest.Network) {
		f := startSessionFixture(t, network)
		original, err := f.worker.waitForRoute(t.Context())
		require.NoError(t, err)
		for _, process := range f.processes {
			process.SetPaused(true)
		}
		time.Sleep(2500 * time.Millisecond)
		for _, name := range []string{"a", "b", "c"} {
			f.processes[name].SetPaused(false)
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(t, context.Cause(original.ctx))
		require.Equal(t, "a", f.worker.GetServer())
	})
}
