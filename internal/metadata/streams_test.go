package metadata

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/localcluster"
	"github.com/pocket-arena/sparecast/internal/testenv"
)

// etcd closes a stream whose write has timed out. A close during the partition would not reach the receiver.
func TestStalledStreamIsResetOnlyOnceItsReceiverIsReachable(t *testing.T) {
	t.Parallel()
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer socket.Close()
	receiver, err := net.DialTCP("tcp", nil, socket.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer receiver.Close()
	accepted, err := (&peerListener{TCPListener: socket}).Accept()
	require.NoError(t, err)
	sender := accepted.(*peerConnection)
	var isReachable atomic.Bool
	var probeCount atomic.Int64
	sender.isMonitored.Store(true)
	go sender.monitorStream(t.Context(), func(context.Context) bool { probeCount.Add(1); return isReachable.Load() })

	require.NoError(t, localcluster.SetPacketLoss(receiver, 1))
	_, err = sender.Write([]byte("message"))
	require.NoError(t, err)
	testenv.WaitUntil(t, testTimeout, "the stream is stalled", sender.isStalled)
	require.NoError(t, sender.Close())
	// This ends about midway between the retransmissions at 3 and 6.2 s.
	testenv.WaitUntil(t, testTimeout, "the receiver is probed", func() bool { return probeCount.Load() >= 30 })

	require.NoError(t, localcluster.SetPacketLoss(receiver, 0))
	isReachable.Store(true)
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err = io.ReadAll(receiver)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

// No acknowledgement ever reaches the streams that exist now, so only new ones can carry messages.
func TestMembersReplaceStalledStreamsWithoutARestart(t *testing.T) {
	t.Parallel()
	servers := startServers(t, createSpecs(t, 3))
	leader := waitUntilHealthy(t, servers[0].Store)
	w := startWorkload(t, servers[leader], "writer")
	var instances []*instance
	var streams []*peerConnection
	for _, server := range servers {
		i := server.supervisor.instance.Load()
		instances = append(instances, i)
		for _, value := range i.peerSockets.connections.Range {
			if c := value.(*peerConnection); c.isMonitored.Load() && localcluster.SetPacketLoss(c.socket, 1) == nil {
				streams = append(streams, c)
			}
		}
	}
	require.NotEmpty(t, streams)
	for _, c := range streams {
		testenv.WaitUntil(t, testTimeout, "the stream is closed", func() bool { return c.SetDeadline(time.Time{}) != nil })
	}
	w.waitForProgress()
	waitUntilHealthy(t, servers[0].Store)
	for _, i := range instances {
		require.NoError(t, context.Cause(i.ctx))
	}
}
