package socket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// startUnreadStream returns the receiving end of a connection whose sender writes content, and then closes it.
func startUnreadStream(t *testing.T, readAhead *ReadAhead, content []byte) net.Conn {
	listener, err := Listen("127.0.0.1:0", 1)
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	receiver, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { receiver.Close() })
	go func() {
		defer sender.Close()
		_, _ = sender.Write(content) // It fails if the receiver closes first.
	}()
	BatchReads(receiver, readAhead)
	return receiver
}

func TestUnreadStreamIsReceivedUpToTheLimitAndKeepsItsOrder(t *testing.T) {
	content := make([]byte, 12<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	readAhead := &ReadAhead{MaxSilence: 10 * time.Millisecond, MaxBytes: 6 << 20}
	isFull := func() bool { return readAhead.usedBytes.Load() == readAhead.MaxBytes }
	receiver := startUnreadStream(t, readAhead, content)
	testenv.WaitUntil(t, time.Minute, "the heap has more than the socket's buffer held", isFull)
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, received), "received %d of %d bytes", len(received), len(content))
	require.Zero(t, readAhead.usedBytes.Load())

	receiver = startUnreadStream(t, readAhead, content)
	testenv.WaitUntil(t, time.Minute, "the second stream has filled the heap", isFull)
	require.NoError(t, receiver.Close())
	testenv.WaitUntil(t, time.Minute, "the closed stream has freed its bytes", func() bool { return readAhead.usedBytes.Load() == 0 })
}
