package replica

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// recordedConn keeps what is written, and returns it to reads.
type recordedConn struct {
	net.Conn
	data *bytes.Buffer
}

func (c recordedConn) Read(data []byte) (int, error)  { return c.data.Read(data) }
func (c recordedConn) Write(data []byte) (int, error) { return c.data.Write(data) }

// connectTLS returns both ends of a connection after its handshake.
func connectTLS(t *testing.T) (client, server net.Conn) {
	hijacked := make(chan net.Conn, 1)
	httpServer := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		hijacked <- conn
	}))
	t.Cleanup(httpServer.Close)
	client, err := tls.Dial("tcp", httpServer.Listener.Addr().String(), httpServer.Client().Transport.(*http.Transport).TLSClientConfig)
	require.NoError(t, err)
	_, err = io.WriteString(client, "GET / HTTP/1.1\r\nHost: peer\r\n\r\n")
	require.NoError(t, err)
	server = <-hijacked
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

func newPutFrame(data []byte) *frame {
	ref := object.Ref{Size: len(data), Checksum: object.ComputeChecksum(data)}
	return &frame{kind: kindPut, ref: ref, level: 3, payloadSize: len(data), payload: buffer.Wrap(data)}
}

func encodeFrame(t *testing.T, conn link, f *frame) []byte {
	output := new(bytes.Buffer)
	conn.Conn = recordedConn{conn.Conn, output}
	w := frameWriter{conn: conn}
	require.NoError(t, w.writeFrame(f))
	require.NoError(t, w.flush(nil))
	return output.Bytes()
}

func newRecordedReceiver(t *testing.T, conn link, input []byte, poolSize int64) *receiver {
	pool, err := buffer.NewPool(poolSize)
	require.NoError(t, err)
	conn.Conn = recordedConn{conn.Conn, bytes.NewBuffer(input)}
	return newReceiver(conn, pool)
}

func TestSealedStreamHidesAndAuthenticatesItsFrames(t *testing.T) {
	data := bytes.Repeat([]byte("segment "), 2*maxRecordSize/8)
	for name, modify := range map[string]func(first, reflected []byte) []byte{
		"altered header":  func(first, _ []byte) []byte { first[3] ^= 1; return first },
		"altered payload": func(first, _ []byte) []byte { first[len(first)/2] ^= 1; return first },
		"repeated frame":  func(first, _ []byte) []byte { return bytes.Repeat(first, 2) },
		"reflected frame": func(_, reflected []byte) []byte { return reflected },
	} {
		client, server := connectTLS(t)
		serverLink := newLink(server, fromServer)
		sealed := encodeFrame(t, newLink(client, fromClient), newPutFrame(data))
		require.NotContains(t, string(sealed), "segment")
		frames := newRecordedReceiver(t, serverLink, modify(sealed, encodeFrame(t, serverLink, newPutFrame(data))), 4<<20)
		var f frame
		_, err := frames.receiveFrame(&f)
		if name == "repeated frame" {
			require.NoError(t, err)
			_, err = frames.receiveFrame(&f)
		}
		require.ErrorContains(t, err, "message authentication failed", name)
	}
}

func TestSealedStreamContinuesAfterARefusedPayloadAndANewKey(t *testing.T) {
	client, server := connectTLS(t)
	clientLink, serverLink := newLink(client, fromClient), newLink(server, fromServer)
	require.NoError(t, clientLink.sealer.beginRecord())
	require.NoError(t, serverLink.opener.beginRecord())
	firstKey := clientLink.sealer.aead
	clientLink.sealer.recordCount, serverLink.opener.recordCount = recordsPerKey-2, recordsPerKey-2
	input := encodeFrame(t, clientLink, newPutFrame(make([]byte, 3*maxRecordSize+1)))
	frames := newRecordedReceiver(t, serverLink, append(input, encodeFrame(t, clientLink, newPutFrame([]byte("next")))...), 64<<10)
	require.NotEqual(t, firstKey, clientLink.sealer.aead)
	var f frame
	payloadErr, err := frames.receiveFrame(&f)
	require.NoError(t, err)
	require.ErrorIs(t, payloadErr, buffer.ErrExhausted)
	payloadErr, err = frames.receiveFrame(&f)
	require.NoError(t, err)
	require.NoError(t, payloadErr)
	require.Equal(t, "next", string(f.payload.Bytes()))
	require.EqualValues(t, 3, f.level)
}
