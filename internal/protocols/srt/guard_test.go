package srt

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/datarhei/gosrt/congestion"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const (
	handshakeInduction, handshakeConclusion = 1, 0xFFFFFFFF
	controlShutdown, controlUser            = 0x8005_0000, 0xFFFF_0000
	controlAnswer                           = 0x8006_0000
	firstSequence                           = 1000
)

// rawCaller sends single datagrams to a listener that accepts every request.
type rawCaller struct {
	t            *testing.T
	socket       net.Conn
	accepted     chan *Conn
	cookie       uint32
	peerSocketID uint32
}

func newRawCaller(t *testing.T) *rawCaller {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	c := &rawCaller{t: t, accepted: make(chan *Conn, 1)}
	go func() {
		for request, err := listener.Accept(); err == nil; request, err = listener.Accept() {
			conn, _ := request.Accept()
			c.accepted <- conn
		}
	}()
	c.socket, err = net.Dial("udp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { c.socket.Close() })
	c.cookie = c.exchangeHandshake(4, 2, handshakeInduction)[11]
	return c
}

func (c *rawCaller) send(words ...uint32) {
	require.NoError(c.t, binary.Write(c.socket, binary.BigEndian, words))
}

// exchangeHandshake returns the first words of the response: 9 is its type, 10 the socket ID and 11 the cookie.
func (c *rawCaller) exchangeHandshake(version, extensionField, handshakeType uint32, extensions ...uint32) (response [12]uint32) {
	c.send(append([]uint32{1 << 31, 0, 0, 0, version, extensionField, firstSequence, 1500, 8192, handshakeType, 7, c.cookie, 0, 0, 0, 0}, extensions...)...)
	require.NoError(c.t, c.socket.SetReadDeadline(time.Now().Add(10*time.Second)))
	for datagram := make([]byte, 1500); response[0] != 1<<31; {
		_, err := c.socket.Read(datagram)
		require.NoError(c.t, err, "no response to the handshake")
		_, err = binary.Decode(datagram, binary.BigEndian, &response)
		require.NoError(c.t, err)
	}
	return response
}

// conclude sends a conclusion of version 5 with the handshake extension of a live sender.
func (c *rawCaller) conclude(latency time.Duration) {
	response := c.exchangeHandshake(5, 1, handshakeConclusion, 1<<16|3, 0x010501, 0x3F, uint32(latency.Milliseconds())*0x10001)
	require.EqualValues(c.t, handshakeConclusion, response[9])
	c.peerSocketID = response[10]
}

// sendPackets sends count packets of 4 bytes, and waits until conn has seen them.
func (c *rawCaller) sendPackets(conn *Conn, count uint32) {
	for index := range count {
		c.send(firstSequence+index, 0xC000_0001, 0, c.peerSocketID, index)
		if index%100 == 99 {
			c.waitForPacket(conn, index)
		}
	}
}

func (c *rawCaller) waitForPacket(conn *Conn, index uint32) {
	for start := time.Now(); conn.getStatistics().Accumulated.PktRecv <= uint64(index); time.Sleep(time.Millisecond) {
		require.Less(c.t, time.Since(start), 10*time.Second, "packet %d did not arrive", index)
	}
}

// Version 4 has no stream ID by its specification, and so no stream key.
func TestHandshakeOfVersion4IsRejected(t *testing.T) {
	const streamIDExtension = 5<<16 | 1
	response := newRawCaller(t).exchangeHandshake(4, 2, handshakeConclusion, streamIDExtension, 'k')
	require.EqualValues(t, packet.REJ_VERSION, response[9])
}

func TestUnsolicitedControlPacketsAreIgnored(t *testing.T) {
	t.Parallel()
	caller := newRawCaller(t)
	caller.conclude(0)
	conn := <-caller.accepted
	defer conn.Close()
	for subtype := range uint32(8) {
		caller.send(controlUser|subtype, 0, 0, caller.peerSocketID, 0x010203, 0x3F, 120<<16|120)
	}
	caller.sendPackets(conn, 1)
	_, err := io.ReadFull(conn, make([]byte, 4))
	require.NoError(t, err)
}

// A caller repeats its conclusion if the response is lost.
func TestRepeatedConclusionIsAnswered(t *testing.T) {
	caller := newRawCaller(t)
	caller.conclude(0)
	conn := <-caller.accepted
	defer conn.Close()
	caller.conclude(0)
	require.Equal(t, conn.conn.SocketId(), caller.peerSocketID)
}

func TestReceiveBufferIsBounded(t *testing.T) {
	t.Parallel()
	caller := newRawCaller(t)
	caller.conclude(time.Minute)
	conn := <-caller.accepted
	defer conn.Close()
	// The connection closes itself at its first check beyond 95% of the limit, which may precede the last packet.
	isClosed := func() bool { return conn.conn.CloseReason() != nil }
	for index := uint32(0); index < maxHeldPackets+1000 && !isClosed(); index++ {
		if caller.send(firstSequence+index, 0xC000_0001, 0, caller.peerSocketID, index); index%100 != 99 {
			continue
		}
		for start := time.Now(); conn.getStatistics().Accumulated.PktRecv <= uint64(index) && !isClosed(); time.Sleep(time.Millisecond) {
			require.Less(t, time.Since(start), 10*time.Second, "packet %d did not arrive", index)
		}
		require.LessOrEqual(t, conn.getStatistics().Instantaneous.PktRecvBuf, uint64(maxHeldPackets))
		require.False(t, isClosed() && index+1 < maxHeldPackets*95/100, "the connection was closed after %d packets", index+1)
	}
	_, err := io.ReadAll(conn)
	require.ErrorContains(t, err, "lower the latency")
}

// The latency is longer than gosrt's default for a silent peer.
func TestShutdownKeepsThePacketsOfALongLatency(t *testing.T) {
	t.Parallel()
	caller := newRawCaller(t)
	caller.conclude(6 * time.Second)
	conn := <-caller.accepted
	defer conn.Close()
	require.Equal(t, 6*time.Second, conn.GetLatency())
	caller.sendPackets(conn, 3)
	caller.send(controlShutdown, 0, 0, caller.peerSocketID, 0)
	received, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, bytes.Join([][]byte{{0, 0, 0, 0}, {0, 0, 0, 1}, {0, 0, 0, 2}}, nil), received)
}

// libsrt also sends a shutdown message when it gives up on a listener that it no longer hears.
func TestShutdownOfACallerThatHearsNothingIsNoCleanEnd(t *testing.T) {
	t.Parallel()
	caller := newRawCaller(t)
	caller.conclude(0)
	conn := <-caller.accepted
	defer conn.Close()
	var packetCount uint32
	// A pause of the test also pauses the acknowledgements, and the tracker's next sample then restarts its period.
	for start, pauseEnd := time.Now(), time.Now(); !conn.answers.hasCallerTimedOut() || time.Since(pauseEnd) < time.Second/2; {
		require.Less(t, time.Since(start), time.Minute, "the caller does not count as timed out")
		sleepStart := time.Now()
		if time.Sleep(50 * time.Millisecond); time.Since(sleepStart) > 200*time.Millisecond {
			pauseEnd = time.Now()
		}
		caller.send(firstSequence+packetCount, 0xC000_0001, uint32(time.Since(start).Microseconds()), caller.peerSocketID, packetCount)
		packetCount++
	}
	caller.send(controlShutdown, 0, 0, caller.peerSocketID, 0)
	received, err := io.ReadAll(conn)
	require.ErrorIs(t, err, errCallerTimeout)
	require.Len(t, received, 4*int(packetCount))
}

func TestCallerCountsAsTimedOutBeforeLibsrtGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answers answerTracker
		var acknowledgementCount uint64
		for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(250 * time.Millisecond) {
			acknowledgementCount++
			answers.addSample(acknowledgementCount)
		}
		require.True(t, answers.hasCallerTimedOut())
	})
}

// As for TCP, the unspecified IPv4 address stands for all addresses.
func TestUnspecifiedAddressListensLikeAnEmptyHost(t *testing.T) {
	getHost := func(address string) string {
		listener, err := Listen(address)
		require.NoError(t, err)
		defer listener.Close()
		return listener.Addr().(*net.UDPAddr).IP.String()
	}
	require.Equal(t, getHost(":0"), getHost("0.0.0.0:0"))
}

// Meanwhile, the next stream could close the broadcast from another server.
func TestCleanEndDoesNotWaitForTheLatency(t *testing.T) {
	t.Parallel()
	caller := newRawCaller(t)
	caller.conclude(time.Minute)
	conn := <-caller.accepted
	defer conn.Close()
	const packetCount, batchLength = 3000, 50 // More than gosrt's read queue holds.
	var expected []byte
	for index := range uint32(packetCount) {
		caller.send(firstSequence+index, 0xC000_0001, index*1000, caller.peerSocketID, index)
		expected = binary.BigEndian.AppendUint32(expected, index)
		if index%batchLength == batchLength-1 {
			caller.send(controlAnswer, 0, 0, caller.peerSocketID, 0)
			caller.waitForPacket(conn, index)
		}
	}
	caller.send(controlShutdown, 0, 0, caller.peerSocketID, 0)
	defer time.AfterFunc(20*time.Second, func() { conn.Close() }).Stop()
	received, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, expected, received)
}

// After a pause of the server, the latency of many packets ends in the same tick of gosrt.
func TestPacketsThatAreDueTogetherAreAllRead(t *testing.T) {
	t.Parallel()
	caller := newRawCaller(t)
	caller.conclude(time.Minute)
	conn := <-caller.accepted
	defer conn.Close()
	const packetCount = 20_000
	caller.sendPackets(conn, packetCount) // All have the timestamp 0.
	(*getField[congestion.Receiver](conn.conn, "recv")).Tick(uint64(time.Hour.Microseconds()))
	defer time.AfterFunc(20*time.Second, func() { conn.Close() }).Stop()
	count, err := io.ReadFull(conn, make([]byte, 4*packetCount))
	require.NoError(t, err, "%d of %d packets were read", count/4, packetCount)
}

// A caller that lingers through a pause of the server answers the first new acknowledgement, and ends at once.
func TestShutdownThatFollowsANewAnswerAfterAPauseIsACleanEnd(t *testing.T) {
	t.Parallel()
	const controlAcknowledgement = 0x8002_0000
	caller := newRawCaller(t)
	caller.conclude(0)
	conn := <-caller.accepted
	defer conn.Close()
	testenv.WaitUntil(t, time.Minute, "the tracker has a sample", func() bool {
		conn.answers.mutex.Lock()
		defer conn.answers.mutex.Unlock()
		if conn.answers.heardTime.IsZero() {
			return false
		}
		conn.answers.heardTime = time.Now().Add(-maxUnansweredDuration - time.Second)
		return true
	})
	caller.sendPackets(conn, 1)
	var header [2]uint32
	for datagram := make([]byte, 1500); header[0] != controlAcknowledgement || header[1] == 0; {
		_, err := caller.socket.Read(datagram)
		require.NoError(t, err)
		_, err = binary.Decode(datagram, binary.BigEndian, &header)
		require.NoError(t, err)
	}
	caller.send(controlAnswer, header[1], 0, caller.peerSocketID, 0)
	caller.send(controlShutdown, 0, 0, caller.peerSocketID, 0)
	_, err := io.ReadAll(conn)
	require.NoError(t, err)
}

// After a long pause, the backlog with its old answers can take several samples before the shutdown is reached.
func TestOldAnswersAfterAPauseProveNoLiveCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answers answerTracker
		answers.addSample(1)
		sendTime := time.Now()
		time.Sleep(6 * time.Second)
		for range 8 {
			answers.recordAnswer(func() time.Time { return sendTime })
			answers.addSample(1)
			time.Sleep(250 * time.Millisecond)
		}
		require.True(t, answers.hasCallerTimedOut())
	})
}
