package srt

import (
	"bytes"
	"io"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// dialListener returns the outcome of a handshake that answer decides.
func dialListener(t *testing.T, answer func(*Request)) (gosrt.Conn, error) {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		if request, err := listener.Accept(); err == nil {
			answer(request)
		}
	}()
	config := gosrt.DefaultConfig()
	config.StreamId = "key"
	return gosrt.Dial("srt", listener.Addr().String(), config)
}

// The reader starts only after the shutdown. This test fails if a new version of gosrt no longer
// calls shutdownHook.
func TestAcknowledgedPacketsReachALateReader(t *testing.T) {
	accepted := make(chan *Conn, 1)
	caller, err := dialListener(t, func(request *Request) {
		conn, _ := request.Accept()
		accepted <- conn
	})
	require.NoError(t, err)
	conn := <-accepted
	defer conn.Close()
	const batchCount, batchLength = 15, 100 // More than gosrt holds.
	payload := bytes.Repeat([]byte{mpegts.SyncByte}, mpegts.PacketSize)
	for batchIndex := range uint64(batchCount) {
		for range batchLength {
			_, err = caller.Write(payload)
			require.NoError(t, err)
		}
		testenv.WaitUntil(t, 10*time.Second, "the packets are acknowledged", func() bool {
			var statistics gosrt.Statistics
			caller.Stats(&statistics)
			return statistics.Accumulated.PktSentUnique == (batchIndex+1)*batchLength && statistics.Instantaneous.PktSendBuf == 0
		})
	}
	require.NoError(t, caller.Close())
	testenv.WaitUntil(t, 10*time.Second, "the latency has passed", func() bool { return conn.packetCount.Load() == batchCount*batchLength })
	received, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, batchCount*batchLength*len(payload), len(received))
}

func TestGoneIsRejectedAsNotFound(t *testing.T) {
	_, expected := dialListener(t, func(request *Request) { request.request.Reject(packet.REJX_NOTFOUND) })
	_, err := dialListener(t, func(request *Request) { request.Reject(410) })
	require.EqualError(t, err, expected.Error())
}
