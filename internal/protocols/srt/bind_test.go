package srt

import (
	"net"
	"syscall"
	"testing"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"
)

func TestListenerDoesNotShareItsPort(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()

	_, err = Listen(listener.Addr().String())
	require.ErrorIs(t, err, syscall.EADDRINUSE, "a second server")
	withReuse := net.ListenConfig{Control: gosrt.ListenControl(gosrt.DefaultConfig())}
	_, err = withReuse.ListenPacket(t.Context(), "udp4", listener.Addr().String())
	require.ErrorIs(t, err, syscall.EADDRINUSE, "a socket with SO_REUSEADDR")
}
