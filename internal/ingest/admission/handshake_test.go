package admission

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// numberedListener yields connections that record whether they are closed.
type numberedListener struct {
	net.Listener
	arrivals  chan net.Conn
	lastIndex int
}

type numberedConn struct {
	net.Conn
	index  int
	closed chan struct{}
}

func (c *numberedConn) Close() error { close(c.closed); return nil }

func (l *numberedListener) Close() error { close(l.arrivals); return nil }

func (l *numberedListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l.arrivals; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *numberedListener) connectClients(count int) (first *numberedConn) {
	for index := range count {
		l.lastIndex++
		conn := &numberedConn{index: l.lastIndex, closed: make(chan struct{})}
		if l.arrivals <- conn; index == 0 {
			first = conn
		}
	}
	synctest.Wait()
	return first
}

func (c *numberedConn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func TestSaturatedServerPacesHandshakesAndServesTheNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floorRate, burstCount, maxWaitingCount = 400, maxBurst / handshakeTokens, 5000
		time.Sleep(time.Hour - monotonic.Now()) // A bubble's clock begins long before this process did.
		p, inner := NewPacer(1), &numberedListener{arrivals: make(chan net.Conn)}
		listener := p.PaceHandshakes(inner, maxWaitingCount)
		acceptConnections := func(count int) (lastIndex int) {
			for range count {
				conn, err := listener.Accept()
				require.NoError(t, err)
				lastIndex = conn.(*numberedConn).index
			}
			return lastIndex
		}
		start := time.Now()
		inner.connectClients(floorRate + 1)
		acceptConnections(floorRate + 1)
		require.Zero(t, time.Since(start))
		p.AddSample(time.Second, 1)

		evicted := inner.connectClients(1)
		oldest := inner.connectClients(maxWaitingCount)
		require.True(t, evicted.isClosed())
		acceptConnections(burstCount + floorRate)
		require.InDelta(t, time.Second, time.Since(start), float64(time.Second/floorRate))
		require.Equal(t, inner.connectClients(1).index, acceptConnections(1))
		require.NoError(t, p.Wait(t.Context(), 0))
		require.False(t, p.IsActive())

		require.False(t, oldest.isClosed())
		time.Sleep(maxHandshakeWait)
		newest := inner.connectClients(1)
		require.True(t, oldest.isClosed())
		require.NoError(t, listener.Close())
		synctest.Wait()
		require.True(t, newest.isClosed())
		_, err := listener.Accept()
		require.ErrorIs(t, err, net.ErrClosed)
	})
}

func TestBusyServerSkipsAbandonedConnections(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	abandoned, err := net.Dial("tcp", inner.Addr().String())
	require.NoError(t, err)
	defer abandoned.Close()
	require.NoError(t, abandoned.(*net.TCPConn).CloseWrite())
	p := NewPacer(1)
	p.AddSample(time.Second, 1)
	listener := p.PaceHandshakes(inner, 10)
	defer listener.Close()
	go listener.Accept() //nolint:errcheck // It would leave the connection open.
	require.NoError(t, abandoned.SetReadDeadline(time.Now().Add(5*time.Second)))
	_, err = abandoned.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestOfflineChannelsWaitWhileViewersQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPacer(1)
		for range viewersPerYield {
			p.gate.semaphores[classViewer] <- struct{}{}
		}
		require.ErrorIs(t, p.WaitWhileOffline(t.Context(), func() bool { return false }), errOfflineRate)
		require.NoError(t, p.WaitWhileOffline(t.Context(), func() bool { return true }))
	})
}
