package srt

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

// queueLength packets are 28 s of a 6 Mbit/s stream. SRT has no flow control in live mode, and gosrt
// discards acknowledged packets once 1,024 are unread, which is less than a failover lasts.
const queueLength = 16 << 10

// Conn is the transport stream of one caller.
type Conn struct {
	conn          gosrt.Conn
	hook          *shutdownHook
	hasShutDown   atomic.Bool
	packetCount   atomic.Uint64 // Taken from gosrt so far.
	queue         chan packet.Packet
	stopReceiving context.CancelFunc
	unread        bytes.Buffer
}

func newConn(inner gosrt.Conn, hook *shutdownHook) *Conn {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Conn{conn: inner, hook: hook, queue: make(chan packet.Packet, queueLength), stopReceiving: cancel}
	hook.conns.Store(inner.SocketId(), c)
	go c.receivePackets(ctx)
	return c
}

func (c *Conn) receivePackets(ctx context.Context) {
	defer close(c.queue)
	for {
		received, err := c.conn.ReadPacket()
		if err != nil {
			return // Without a deadline, the only error is the end of the connection.
		}
		select {
		case c.queue <- received:
			c.packetCount.Add(1)
		case <-ctx.Done():
			return
		}
	}
}

// Read omits the payloads that were lost, so the stream may resume at any byte. It returns io.EOF only
// after the caller's shutdown message.
func (c *Conn) Read(buffer []byte) (int, error) {
	for c.unread.Len() == 0 {
		received, isOpen := <-c.queue
		if !isOpen && c.hasShutDown.Load() {
			return 0, io.EOF
		} else if !isOpen {
			return 0, errors.New("SRT connection timed out or was closed")
		}
		c.unread.Write(received.Data())
		received.Decommission()
	}
	return c.unread.Read(buffer)
}

// waitUntilDrained returns once receivePackets has taken every packet that arrived, or shortly before gosrt's
// peer idle timeout of 5 s would close the connection anyway.
func (c *Conn) waitUntilDrained() {
	const pollInterval, timeout = 20 * time.Millisecond, 4500 * time.Millisecond
	var statistics gosrt.Statistics
	c.conn.Stats(&statistics)
	for deadline := time.Now().Add(timeout); c.packetCount.Load() < statistics.Accumulated.PktRecvUnique && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
}

// Close tells the caller to stop and unblocks Read. It may be called more than once.
func (c *Conn) Close() error {
	c.hook.conns.CompareAndDelete(c.conn.SocketId(), c)
	c.stopReceiving()
	return c.conn.Close()
}

// shutdownHook delays gosrt's reaction to a shutdown message.
//
// gosrt holds each packet for the negotiated latency and discards what it holds on shutdown, which
// loses the last frames of every broadcast. It offers no linger option, but it logs the message
// synchronously, on that connection's own goroutine, before it acts on it.
type shutdownHook struct {
	gosrt.Logger
	conns sync.Map // From socket ID to *Conn.
}

func (h *shutdownHook) Print(topic string, socketID uint32, _ int, _ func() string) {
	if topic != "control:recv:shutdown:dump" {
		return
	}
	value, _ := h.conns.Load(socketID)
	if conn, isOpen := value.(*Conn); isOpen && !conn.hasShutDown.Swap(true) {
		conn.waitUntilDrained()
	}
}
