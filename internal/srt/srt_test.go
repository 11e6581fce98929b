package srt

import (
	"io"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/testenv"
)

func TestParseStreamID(t *testing.T) {
	for _, streamID := range []string{"key", "live/key", "#!::r=key", "#!::u=name,m=publish,r=live/key"} {
		streamKey, isPublisher := parseStreamID(streamID)
		require.Equal(t, "key", streamKey)
		require.True(t, isPublisher)
	}
	_, isPublisher := parseStreamID("#!::r=key,m=request")
	require.False(t, isPublisher)
}

// This test fails if a new version of gosrt no longer calls shutdownHook.
func TestShutdownDeliversPacketsThatLatencyHolds(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var received []byte
	readError := make(chan error, 1)
	go func() {
		request, err := listener.Accept()
		if err != nil {
			readError <- err
			return
		}
		conn, err := request.Accept()
		if err == nil {
			received, err = io.ReadAll(conn)
		}
		readError <- err
	}()

	config := gosrt.DefaultConfig()
	config.StreamId, config.Latency = "key", time.Second
	caller, err := gosrt.Dial("srt", listener.Addr().String(), config)
	require.NoError(t, err)
	_, err = caller.Write([]byte("last frame"))
	require.NoError(t, err)
	testenv.WaitUntil(t, 10*time.Second, "the packet is acknowledged", func() bool {
		var statistics gosrt.Statistics
		caller.Stats(&statistics)
		return statistics.Accumulated.PktSentUnique == 1 && statistics.Instantaneous.PktSendBuf == 0
	})
	require.NoError(t, caller.Close())
	require.NoError(t, <-readError)
	require.Equal(t, "last frame", string(received))
}
