package dispatch_test

import (
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// openStream joins as a worker, and returns its control stream after the welcome.
func (s *testServer) openStream(t *testing.T, workerName string) *workerproto.Stream {
	//nolint:bodyclose // Dial closes the body.
	connection, _, err := websocket.Dial(t.Context(), s.identity.PublicURL+workerproto.SessionPath, &websocket.DialOptions{HTTPHeader: buildJoinHeader(workerName, "2-2")})
	require.NoError(t, err)
	stream := workerproto.NewStream(connection, 2, workerproto.MaxPartMessageSize)
	t.Cleanup(stream.Close)
	require.NoError(t, stream.Receive(&workerproto.Welcome{}))
	return stream
}

func exchangeHeartbeat(t *testing.T, stream *workerproto.Stream, attempts ...workerproto.Attempt) (update workerproto.Update) {
	require.NoError(t, stream.Send(&workerproto.Heartbeat{Slots: 1, RequestsReply: true, Attempts: attempts}))
	require.NoError(t, stream.Receive(&update))
	return update
}

func TestCheckIsNeitherAnEncodeNorAResult(t *testing.T) {
	c := startCluster(t)
	stream := c.servers[1].openStream(t, "verifier")
	exchangeHeartbeat(t, stream)
	var assignments []string
	c.waitUntil("the verifier has a check", func() bool {
		if c.servers[0].GetStatus().SessionCount == 0 {
			c.startWorker("author", &testWorker{})
		}
		if c.servers[0].GetStatus().Load.OpenJobCount == 0 {
			c.addJob(c.servers[0])
		}
		assignments = exchangeHeartbeat(t, stream).Assignments
		return len(assignments) > 0
	})
	grant, err := workerproto.ParseCapability(assignments[0])
	require.NoError(t, err)
	require.True(t, grant.IsCheck())

	status, text := c.servers[1].sendRequest(t, http.MethodPut, workerproto.ResultPath, buildTransferHeader(assignments[0], []byte("x")), []byte("x"))
	exchangeHeartbeat(t, stream, workerproto.Attempt{Bundle: grant.Bundle, State: workerproto.StateRightPictures, EncodeTime: time.Second})
	c.waitUntil("the verdict has arrived", func() bool { return c.servers[0].GetStatus().VerifiedCount == 1 })
	require.Equal(t, http.StatusBadRequest, status, text)
}

func TestInvalidFirstHeartbeatQuarantinesWorker(t *testing.T) {
	for name, heartbeat := range map[string]workerproto.Heartbeat{
		"slots":        {Slots: -1},
		"grace period": {GracePeriod: -1},
		"encode time":  {Attempts: []workerproto.Attempt{{Bundle: job.NewBundle(job.ID{Channel: 1}), EncodeTime: -1}}},
	} {
		t.Run(name, func(t *testing.T) {
			server := startCluster(t).servers[0]
			stream := server.openStream(t, "one")
			heartbeat.RequestsReply = true
			require.NoError(t, stream.Send(&heartbeat))
			require.Error(t, stream.Receive(&workerproto.Update{}))
			require.Equal(t, []dispatch.WorkerName{{Pool: poolName, Name: "one"}}, server.GetStatus().Quarantined)
		})
	}
}

// A reset overtakes the messages that wait on a slow link.
func TestEndOfASessionResetsItsConnection(t *testing.T) {
	c := startCluster(t)
	listener := httptest.NewUnstartedServer(c.servers[0].handler)
	listener.Config.ConnContext = socket.AddConnToContext
	listener.Start()
	t.Cleanup(listener.Close)
	stream := (&testServer{identity: cluster.Server{PublicURL: listener.URL}}).openStream(t, "one")
	exchangeHeartbeat(t, stream)
	c.servers[0].changeView(func(v *cluster.View) { v.HasQuorum = false })
	require.ErrorIs(t, stream.Receive(&workerproto.Update{}), syscall.ECONNRESET)
}
