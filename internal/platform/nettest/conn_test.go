package nettest

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each request needs the connection's write mutex. If a write blocks with it, the watchdog ends the test.
func TestPartitionedHTTP2ClientLetsTimeAdvance(t *testing.T) {
	Run(t, 1, func(t *testing.T, network *Network) {
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true)
		server := network.AddHost("server").StartProcess().NewServer(t, http.NotFoundHandler())
		server.Config.Protocols = &protocols
		go func() { _ = server.Config.Serve(server.Listener) }()
		client := http.Client{Transport: &http.Transport{Protocols: &protocols, DialContext: network.AddHost("client").StartProcess().DialContext}}
		sendRequest := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://server:80/", bytes.NewReader(make([]byte, 16<<10)))
			response, err := client.Do(request)
			if err == nil {
				response.Body.Close()
			}
			return err
		}
		require.NoError(t, sendRequest())
		network.AddRules(Rule{LossShare: 1})
		var group sync.WaitGroup
		for range 2 * sendBufferSize / (16 << 10) {
			group.Go(func() { assert.ErrorIs(t, sendRequest(), context.DeadlineExceeded) })
			time.Sleep(time.Millisecond)
		}
		group.Wait()
	})
}

func TestFullSendBufferBlocksOtherProtocols(t *testing.T) {
	Run(t, 1, func(t *testing.T, network *Network) {
		_, err := network.AddHost("server").StartProcess().Listen("server:80")
		require.NoError(t, err)
		conn, err := network.AddHost("client").StartProcess().DialContext(t.Context(), "tcp", "server:80")
		require.NoError(t, err)
		network.AddRules(Rule{LossShare: 1})
		require.NoError(t, conn.SetWriteDeadline(time.Now().Add(time.Second)))
		_, err = conn.Write(make([]byte, 2*sendBufferSize))
		require.NoError(t, err)
		_, err = conn.Write([]byte{0})
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}
