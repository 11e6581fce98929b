package peer

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The first write to the pipe blocks with HTTP/2's write mutex held, as on a full socket. That must
// keep no call from returning. The test runs in real time, because a wait for a mutex stops virtual time.
func TestCallsBehindABlockedWriteEndWithTheirContext(t *testing.T) {
	client := NewCredentials("secret", nil).WithDialer(func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		t.Cleanup(func() { serverEnd.Close() })
		go func() { _, _ = serverEnd.Read(make([]byte, 1<<10)) }() // Only the connection preface.
		return clientEnd, nil
	}).NewCallClient()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	var group sync.WaitGroup
	for range 20 {
		group.Go(func() {
			_, err := Post(ctx, client, "http://server/", make([]byte, 16<<10))
			assert.Error(t, err)
		})
	}
	group.Wait()
	require.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)
}
