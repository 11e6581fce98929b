package srt

import (
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/datarhei/gosrt/congestion"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// makePacketsDue ends the latency of the packets that have the timestamp 0.
func makePacketsDue(conn *Conn) {
	now := *getField[uint64](conn.conn, "tsbpdTimeBase") + conn.getStatistics().MsTimeStamp*1000
	(*getField[congestion.Receiver](conn.conn, "recv")).Tick(now + uint64(conn.GetLatency().Microseconds()) + 1000)
}

// sendUnreadPackets makes 100 packets fewer than maxUnreadPackets due, and leaves 1,100 in gosrt, of which 1,000 have
// later timestamps. It returns all payloads.
func (c *rawCaller) sendUnreadPackets(conn *Conn) (payloads []byte) {
	const batchLength = 100
	var timestamp uint32
	for index := range uint32(maxUnreadPackets + 1000) {
		if index == maxUnreadPackets {
			timestamp = uint32(conn.getStatistics().MsTimeStamp+3000) * 1000
		}
		c.send(firstSequence+index, 0xC000_0001, timestamp, c.peerSocketID, index)
		payloads = binary.BigEndian.AppendUint32(payloads, index)
		if index%batchLength == batchLength-1 {
			c.send(controlAnswer, 0, 0, c.peerSocketID, 0)
			if c.waitForPacket(conn, index); index < maxUnreadPackets-batchLength {
				makePacketsDue(conn)
			}
		}
	}
	return payloads
}

func readAfterClose(t *testing.T, conn *Conn) ([]byte, error) {
	testenv.WaitUntil(t, time.Minute, "the connection is closed", func() bool { return conn.conn.CloseReason() != nil })
	return io.ReadAll(conn)
}

// Nothing reads while a stream waits behind a paced file.
func TestCallerIsDisconnectedBeforeUnreadPacketsAreLost(t *testing.T) {
	t.Parallel()
	caller := newRawCaller(t)
	caller.conclude(time.Minute)
	conn := <-caller.accepted
	defer conn.Close()
	expected := caller.sendUnreadPackets(conn)
	makePacketsDue(conn)
	received, err := readAfterClose(t, conn)
	require.ErrorIs(t, err, errBacklog)
	require.Equal(t, len(expected), len(received))
	require.Equal(t, expected, received)
}

func TestCleanEndKeepsMoreUnreadPacketsThanTheLimit(t *testing.T) {
	t.Parallel()
	caller := newRawCaller(t)
	caller.conclude(time.Minute)
	conn := <-caller.accepted
	defer conn.Close()
	expected := caller.sendUnreadPackets(conn)
	conn.answers.recordAnswer(time.Now)
	caller.send(controlShutdown, 0, 0, caller.peerSocketID, 0)
	received, err := readAfterClose(t, conn)
	require.NoError(t, err)
	require.Equal(t, len(expected), len(received))
	require.Equal(t, expected, received)
}
