package srt

import (
	"encoding/binary"
	"net"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// recordConclusion relays the handshake of an encrypted caller, and returns its second message, which has the session key.
func recordConclusion(t *testing.T, address, passphrase string) []byte {
	const typeOffset = 36
	relay, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer relay.Close()
	upstream, err := net.Dial("udp", address)
	require.NoError(t, err)
	defer upstream.Close()
	config := gosrt.DefaultConfig()
	config.StreamId, config.Passphrase, config.ConnectionTimeout = "finals", passphrase, time.Minute
	go func() {
		if conn, err := gosrt.Dial("srt", relay.LocalAddr().String(), config); err == nil {
			conn.Close()
		}
	}()
	for {
		request, response := make([]byte, 1500), make([]byte, 1500)
		requestSize, caller, err := relay.ReadFrom(request)
		require.NoError(t, err)
		_, err = upstream.Write(request[:requestSize])
		require.NoError(t, err)
		responseSize, err := upstream.Read(response)
		require.NoError(t, err)
		_, err = relay.WriteTo(response[:responseSize], caller)
		require.NoError(t, err)
		if binary.BigEndian.Uint32(request[typeOffset:]) == handshakeConclusion {
			return request[:requestSize]
		}
	}
}

func TestRecordedHandshakeIsRefused(t *testing.T) {
	knownbug.ExpectFailure(t, "the listener accepted the recorded handshake", func(t *testing.T) {
		const passphrase, socketIDOffset, cookieOffset = "passphrase-of-the-test", 40, 44
		listener, err := ListenEncrypted("127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		outcomes := make(chan bool, 16)
		go func() {
			for request, err := listener.Accept(); err == nil; request, err = listener.Accept() {
				isAccepted := request.Refusal == nil && request.TryPassphrase(passphrase)
				if outcomes <- isAccepted; isAccepted {
					_, _ = request.Accept() // The listener closes it.
				}
			}
		}()
		conclusion := recordConclusion(t, listener.Addr().String(), passphrase)
		require.True(t, <-outcomes)

		second := &rawCaller{t: t}
		second.socket, err = net.Dial("udp", listener.Addr().String())
		require.NoError(t, err)
		defer second.socket.Close()
		binary.BigEndian.PutUint32(conclusion[socketIDOffset:], 7)
		binary.BigEndian.PutUint32(conclusion[cookieOffset:], second.exchangeHandshake(4, 2, handshakeInduction)[11])
		_, err = second.socket.Write(conclusion)
		require.NoError(t, err)
		require.False(t, <-outcomes, "the listener accepted the recorded handshake")
	})
}
