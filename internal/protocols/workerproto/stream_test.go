package workerproto

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

// A malformed message quarantines its sender.
func TestConnectionThatClosesInsideAMessageIsNotMalformed(t *testing.T) {
	payload := wire.Append(nil, wire.LatestVersion, &Heartbeat{Slots: 4})
	const binaryOpcode, finalFlag = 0x02, 0x80
	for name, data := range map[string][]byte{
		"after the header":   {finalFlag | binaryOpcode, byte(len(payload))},
		"inside the payload": {finalFlag | binaryOpcode, byte(len(payload)), payload[0]},
	} {
		t.Run(name, func(t *testing.T) {
			var accepted net.Conn
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				connection, err := websocket.Accept(w, r, nil)
				if assert.NoError(t, err) {
					_, err = accepted.Write(data)
					assert.NoError(t, errors.Join(err, connection.CloseNow()))
				}
			}))
			server.Config.ConnState = func(conn net.Conn, _ http.ConnState) { accepted = conn }
			server.Start()
			defer server.Close()
			connection, _, err := websocket.Dial(t.Context(), server.URL, nil) //nolint:bodyclose // Dial closes it.
			require.NoError(t, err)
			stream := NewStream(connection, wire.LatestVersion, MaxHeartbeatSize)
			defer stream.Close()
			err = stream.Receive(&Heartbeat{})
			require.Error(t, err)
			require.NotErrorIs(t, err, wire.ErrMalformed)
		})
	}
}
