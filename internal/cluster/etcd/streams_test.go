package etcd

import (
	"context"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func openStream(t *testing.T) (sender *peerConnection, receiver *net.TCPConn) {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer socket.Close()
	receiver, err = net.DialTCP("tcp", nil, socket.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { _ = receiver.Close() })
	accepted, err := (&peerListener{tcpListener: tcpListener{socket}}).Accept()
	require.NoError(t, err)
	sender = accepted.(*peerConnection)
	sender.isMonitored.Store(true)
	return sender, receiver
}

// etcd closes a stream whose write has timed out. A close during the partition would not reach the receiver.
func TestStalledStreamIsResetOnlyOnceItsReceiverIsReachable(t *testing.T) {
	t.Parallel()
	sender, receiver := openStream(t)
	var isReachable atomic.Bool
	var probeCount atomic.Int64
	go sender.monitorStream(t.Context(), func() bool { return false }, func(context.Context) bool { probeCount.Add(1); return isReachable.Load() })

	require.NoError(t, localcluster.SetPacketLoss(receiver, 1))
	_, err := sender.Write([]byte("message"))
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

// The stream's own socket is never stalled, as when a proxy acknowledges its packets.
func TestStreamIsResetAfterAnOutageOfItsReceiver(t *testing.T) {
	for name, test := range map[string]struct {
		pollFailure, outage time.Duration
		isResetExpected     bool
	}{
		"long outage":             {10 * time.Second, 10 * time.Second, true},
		"polls recover first":     {time.Second, 10 * time.Second, true},
		"short outage":            {time.Second, time.Second, false},
		"only the polls time out": {10 * time.Second, 0, false},
	} {
		sender, _ := openStream(t)
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			hasFailedPoll := func() bool { return time.Since(start) < test.pollFailure }
			isReset := sender.monitorStream(ctx, hasFailedPoll, func(context.Context) bool { return time.Since(start) >= test.outage })
			require.Equal(t, test.isResetExpected, isReset, name)
			if isReset {
				require.WithinRange(t, time.Now(), start.Add(test.outage), start.Add(test.outage+observeInterval), name)
			}
		})
	}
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

// Under load, the streams to an unreachable member fill up before that member is removed. The whole
// group would then stand still for as long as their writers wait, and TLS writes once more to close.
func TestWritesToAFullStreamFailPromptly(t *testing.T) {
	t.Parallel()
	sender, _ := openStream(t)
	defer sender.socket.Close()
	require.NoError(t, sender.socket.SetWriteBuffer(writeChunkSize))
	start := time.Now()
	_, err := sender.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, time.Since(start), rafthttp.ConnWriteTimeout)
	require.NoError(t, sender.socket.SetWriteBuffer(64<<20)) // Room for more does not revive the stream.
	_, err = sender.Write([]byte("alert"))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
