package srt

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentCallerIsClosedAfterItsLastPacketIsRead(t *testing.T) {
	t.Parallel()
	caller := newRawCaller(t)
	caller.conclude(6 * time.Second) // Longer than maxSilentDuration.
	conn := <-caller.accepted
	defer conn.Close()
	defer time.AfterFunc(20*time.Second, func() { conn.Close() }).Stop()
	caller.sendPackets(conn, 3)
	received, err := io.ReadAll(conn)
	require.ErrorContains(t, err, "sent no packet")
	require.ErrorAs(t, err, new(ConnectionLostError))
	require.Len(t, received, 3*4)
}

func TestKeepalivesAreNoSilence(t *testing.T) {
	t.Parallel()
	const controlKeepalive = 0x8001_0000
	caller := newRawCaller(t)
	caller.conclude(0)
	conn := <-caller.accepted
	defer conn.Close()
	for range 6 {
		time.Sleep(time.Second)
		caller.send(controlKeepalive, 0, 0, caller.peerSocketID, 0)
	}
	require.NoError(t, conn.receiveContext.Err())
}
