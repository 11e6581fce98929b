package srt

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	gosrt "github.com/datarhei/gosrt"
)

// maxUnreadPackets are 73 s of a 6 Mbit/s stream. SRT has no flow control in live mode, and gosrt discards
// acknowledged packets while its read queue is full, and all unread ones when it closes. So a Conn takes
// every packet at once, and disconnects a caller that exceeds this limit.
const maxUnreadPackets = 42_000

var errBacklog = fmt.Errorf("SRT caller was disconnected because %d packets waited to be saved; "+
	"send in real time, or with takeover=true if an earlier stream is still being saved", maxUnreadPackets)

// Conn is the transport stream of one caller. Its reader must close it if the caller sends only control packets.
type Conn struct {
	conn           gosrt.Conn
	hook           *shutdownHook
	onCleanEnd     func()
	hasShutDown    atomic.Bool
	hasTimedOut    atomic.Bool // The shutdown was no clean end.
	answers        answerTracker
	controlCount   atomic.Uint64 // Keepalives and answers to acknowledgements.
	packetCount    atomic.Uint64 // Taken from gosrt so far.
	queue          *packetQueue
	receiveContext context.Context
	stopReceiving  context.CancelCauseFunc
	unread         bytes.Buffer
}

func newConn(inner gosrt.Conn, hook *shutdownHook, onCleanEnd func()) *Conn {
	c := &Conn{conn: inner, hook: hook, onCleanEnd: onCleanEnd, queue: newPacketQueue()}
	enlargeReadQueue(inner)
	c.receiveContext, c.stopReceiving = context.WithCancelCause(context.Background())
	hook.conns.Store(inner.SocketId(), c)
	go func() {
		c.stopReceiving(c.receivePackets())
		c.queue.close()
		_ = inner.Close() // The reader may be far behind, and gosrt would acknowledge packets until then.
	}()
	return c
}

// receivePackets returns io.EOF after the caller's shutdown message.
func (c *Conn) receivePackets() error {
	const checkInterval = 250 * time.Millisecond
	var arrivedCount uint64
	var isOverLimit bool
	// Silence is counted in checks, so that a pause of this process does not look like it.
	for silentTime := time.Duration(0); ; silentTime += checkInterval {
		if err := c.checkHeldPackets(); err != nil {
			return err
		}
		if !isOverLimit && c.queue.countPackets() >= maxUnreadPackets && !c.hasShutDown.Load() {
			isOverLimit = true
			go func() {
				c.ReleasePackets(c.receiveContext)
				_ = c.conn.Close()
			}()
		}
		statistics := c.getStatistics()
		if count := statistics.Accumulated.PktRecv + c.controlCount.Load(); count != arrivedCount {
			arrivedCount, silentTime = count, 0
		}
		if silentTime >= max(maxSilentDuration, c.GetLatency()+time.Second) && !c.hasShutDown.Load() {
			return errCallerSilent
		}
		c.answers.addSample(statistics.Accumulated.PktSentACK)
		err := c.conn.SetReadDeadline(time.Now().Add(checkInterval))
		for err == nil {
			err = c.receivePacket()
		}
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
		case c.hasTimedOut.Load():
			return errCallerTimeout
		case errors.Is(c.conn.CloseReason(), gosrt.ErrPeerShutdown):
			return io.EOF
		case isOverLimit:
			return errBacklog
		default:
			return fmt.Errorf("SRT connection ended: %w", cmp.Or(c.conn.CloseReason(), net.ErrClosed))
		}
	}
}

func (c *Conn) receivePacket() error {
	received, err := c.conn.ReadPacket()
	if err != nil {
		return err
	}
	c.queue.pushPacket(received)
	c.packetCount.Add(1)
	return nil
}

// Read omits the payloads that were lost, so the stream may resume at any byte. It returns io.EOF only
// after the caller's shutdown message.
func (c *Conn) Read(buffer []byte) (int, error) {
	for c.unread.Len() == 0 {
		received := c.queue.popPacket()
		if received == nil {
			return 0, context.Cause(c.receiveContext)
		}
		c.unread.Write(received.Data())
		received.Decommission()
	}
	return c.unread.Read(buffer)
}

// GetLatency returns the negotiated time for which each packet is held before Read returns it.
func (c *Conn) GetLatency() time.Duration {
	return time.Duration(c.getStatistics().Instantaneous.MsRecvTsbPdDelay) * time.Millisecond
}

// CountArrivedPackets includes the data packets that wait for their latency.
func (c *Conn) CountArrivedPackets() uint64 { return c.getStatistics().Accumulated.PktRecvUnique }

func (c *Conn) getStatistics() (statistics gosrt.Statistics) {
	c.conn.Stats(&statistics)
	return statistics
}

// checkHeldPackets fails once the receive buffer is full. The caller would otherwise skip packets unnoticed.
func (c *Conn) checkHeldPackets() error {
	if c.getStatistics().Instantaneous.PktRecvBuf < maxHeldPackets*95/100 {
		return nil
	}
	return fmt.Errorf("SRT latency of %v holds the limit of %d packets; lower the latency or the bitrate, and send in real time", c.GetLatency(), maxHeldPackets)
}

// Close tells the caller to stop and unblocks Read. It may be called more than once.
func (c *Conn) Close() error {
	c.hook.conns.CompareAndDelete(c.conn.SocketId(), c)
	c.stopReceiving(net.ErrClosed)
	return c.conn.Close()
}

// shutdownHook delays gosrt's reaction to a shutdown message, and notes the answers to acknowledgements.
//
// gosrt holds each packet for the negotiated latency and discards what it holds on shutdown, which
// loses the last frames of every broadcast. It offers no linger option, but it logs the message
// synchronously, on that connection's own goroutine, before it acts on it.
type shutdownHook struct {
	gosrt.Logger
	conns sync.Map // From socket ID to *Conn.
	// accepting is read-locked until an accepted connection is in conns, because its shutdown may come first.
	accepting sync.RWMutex
}

func (h *shutdownHook) Print(topic string, socketID uint32, skip int, getMessage func() string) {
	const answerTopic = "control:recv:ACKACK:dump"
	switch topic {
	case answerTopic, "control:recv:keepalive:dump":
		if value, isOpen := h.conns.Load(socketID); isOpen {
			conn := value.(*Conn)
			conn.controlCount.Add(1)
			if topic == answerTopic {
				conn.answers.recordAnswer(func() time.Time { return findOldestAcknowledgement(conn.conn) })
			}
		}
	case "control:recv:shutdown:dump":
		h.accepting.Lock()
		value, _ := h.conns.Load(socketID)
		h.accepting.Unlock()
		if conn, isOpen := value.(*Conn); isOpen && !conn.hasShutDown.Swap(true) {
			conn.hasTimedOut.Store(conn.answers.hasCallerTimedOut())
			if conn.onCleanEnd != nil && !conn.hasTimedOut.Load() {
				conn.onCleanEnd()
			}
			conn.ReleasePackets(context.Background())
		}
	default:
		h.Logger.Print(topic, socketID, skip, getMessage)
	}
}
