package virtual

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

func quarantineOneWorker(t *testing.T, c *Cluster) []string {
	c.StartLoad(Load{Scenario: `
duration: 16s
load: 0.8
channels: [{name: streams, count: 4}]
workers: [{name: runners, count: 5}, {name: faulty, count: 1, wrong_from: 1ms}]
`}).WaitForResult()
	quarantined := c.GetStatus().Verification.Quarantined
	require.Len(t, quarantined, 1)
	return quarantined
}

func TestQuarantineOutlastsTheRestartOfEachServer(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		quarantined := quarantineOneWorker(t, c)
		for _, s := range c.Servers {
			Crash.Inject(c, s)()
			c.WaitUntilRepaired()
			time.Sleep(2 * time.Second)
			require.Equal(t, quarantined, c.GetStatus().Verification.Quarantined)
		}
	})
}

// A new controller's first status may hold only the restarted server's own report.
func TestRestartedControllerAdmitsNoQuarantinedWorker(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		_, workerName, _ := strings.Cut(quarantineOneWorker(t, c)[0], "/")
		for range 6 {
			controllerName := c.GetStatus().Controller
			s := c.Servers[slices.IndexFunc(c.Servers, func(s *Server) bool { return s.Name == controllerName })]
			Crash.Inject(c, s)()
			status := 0
			for end := time.Now().Add(12 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				status = requestSession(t, c, s, workerName)
				require.Contains(t, []int{0, http.StatusServiceUnavailable, http.StatusForbidden}, status)
			}
			require.Equal(t, http.StatusForbidden, status)
			c.WaitUntilRepaired()
		}
	})
}

// requestSession returns the status of a worker's handshake, or 0 after a network error.
func requestSession(t *testing.T, c *Cluster, s *Server, workerName string) int {
	connection, status := dialSession(t, c, s, workerName)
	if connection != nil {
		_ = connection.CloseNow()
	}
	return status
}

// dialSession is requestSession, but leaves the stream of an admitted worker open.
func dialSession(t *testing.T, c *Cluster, s *Server, workerName string) (*websocket.Conn, int) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	//nolint:bodyclose // Dial closes the body.
	connection, response, _ := websocket.Dial(ctx, s.URL+workerproto.SessionPath, &websocket.DialOptions{HTTPClient: c.HTTPClient, HTTPHeader: http.Header{
		"Authorization": {"Bearer " + joinToken}, workerproto.ProtocolHeader: {workerproto.SupportedVersions.String()},
		workerproto.WorkerHeader: {workerName}, workerproto.InstanceHeader: {"1"},
	}})
	if response == nil {
		return nil, 0
	}
	return connection, response.StatusCode
}

// A quarantine takes one exchange of the cluster status to reach the controller, and one to leave it.
func TestEveryServerRefusesAQuarantinedWorkerWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		time.Sleep(2 * time.Second)
		for index := range 30 {
			workerName := fmt.Sprint("faulty-", index)
			connection, status := dialSession(t, c, c.Servers[index%len(c.Servers)], workerName)
			require.Equal(t, http.StatusSwitchingProtocols, status)
			require.NoError(t, connection.Write(t.Context(), websocket.MessageBinary, []byte("malformed heartbeat")))
			time.Sleep(2100 * time.Millisecond) // The 100 ms also vary the phase relative to the exchanges.
			_ = connection.CloseNow()
			for _, s := range c.Servers {
				require.Equal(t, http.StatusForbidden, requestSession(t, c, s, workerName), "%s at %s", workerName, s.Name)
			}
		}
	})
}

func TestQuarantineOutlastsAPowerLossOfAllServers(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		quarantined := quarantineOneWorker(t, c)
		for range 2 {
			restartAllServers(c, PowerLoss)
			time.Sleep(2 * time.Second)
			require.Equal(t, quarantined, c.GetStatus().Verification.Quarantined)
		}
		time.Sleep(10 * time.Minute)
		restartAllServers(c, PowerLoss)
		time.Sleep(2 * time.Second)
		require.Empty(t, c.GetStatus().Verification.Quarantined)
	})
}

func restartAllServers(c *Cluster, fault Fault) {
	for _, s := range c.Servers {
		fault.Inject(c, s)
	}
	time.Sleep(time.Second)
	for _, s := range c.Servers {
		s.Start()
	}
	for _, s := range c.Servers {
		c.WaitUntil(s.Name+" is ready", func() bool { return c.IsReady(s) })
	}
}

func TestEveryServerRefusesAQuarantinedWorkerAtOnce(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		time.Sleep(2 * time.Second)
		admittingCount := 0
		for _, first := range c.Servers {
			workerName := "faulty-" + first.Name
			connection, status := dialSession(t, c, first, workerName)
			require.Equal(t, http.StatusSwitchingProtocols, status)
			require.NoError(t, connection.Write(t.Context(), websocket.MessageBinary, []byte("malformed heartbeat")))
			time.Sleep(50 * time.Millisecond)
			_ = connection.CloseNow()
			require.Equal(t, http.StatusForbidden, requestSession(t, c, first, workerName))
			for _, s := range c.Servers {
				if requestSession(t, c, s, workerName) == http.StatusSwitchingProtocols {
					admittingCount++
				}
			}
		}
		require.Zero(t, admittingCount, "%d servers admit the quarantined worker", admittingCount)
	})
}
