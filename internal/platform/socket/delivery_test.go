package socket

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCloseOfThePeerShowsBeforeItsDataIsRead(t *testing.T) {
	listener, err := Listen("127.0.0.1:0", 1)
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	_, err = client.Write([]byte("hello"))
	require.NoError(t, err)
	require.False(t, IsClosedByPeer(conn))
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return IsClosedByPeer(conn) }, testTimeout, time.Millisecond)
}
