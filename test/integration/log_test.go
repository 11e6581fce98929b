package integration

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// openFullPipe creates a named pipe that nobody reads, as that of a stalled log collector.
func openFullPipe(t *testing.T, path string) *os.File {
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { pipe.Close() })
	require.NoError(t, pipe.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err = pipe.Write(make([]byte, 4<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	return pipe
}

func TestLogOutputStopsNoServer(t *testing.T) {
	c := startCluster(t, localcluster.Options{ServerCount: 1})
	server, pipePath := c.GetServers()[0], c.getPath("log.pipe")
	pipe, logPath := openFullPipe(t, pipePath), server.LogPath
	server.Kill()
	server.LogPath = pipePath
	require.NoError(t, server.Start())
	server.LogPath = logPath
	c.waitUntil("the server with a blocked log is ready", func() bool { return server.IsReady(t.Context()) })

	require.NoError(t, pipe.Close())
	c.createChannel("logged")
	require.NoError(t, server.Stop(t.Context()), "exit status after the log has lost its reader")
}
