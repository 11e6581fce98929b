package edge

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/socket"
)

func newTLSClient(sessions tls.ClientSessionCache) *http.Client {
	config := &tls.Config{InsecureSkipVerify: true, ClientSessionCache: sessions} //nolint:gosec // The test has started the server.
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
}

// enableTLS gives the balancer a self-signed certificate.
func enableTLS(t *testing.T) func(*exec.Cmd) {
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	key, err := x509.MarshalPKCS8PrivateKey(issuer.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "balancer.pem")
	require.NoError(t, os.WriteFile(path, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})), 0o600))
	return func(command *exec.Cmd) {
		command.Env = append(command.Env, "LB_CERTIFICATE="+path, "LB_RTMPS_BIND="+reserveAddress(t))
	}
}

// A client that only writes, as FFmpeg does, would reset the connection at its close if anything were unread.
func TestBalancerSendsAPublisherNothingAfterTheHandshake(t *testing.T) {
	t.Parallel()
	addresses := startCustomBalancer(t, func(http.ResponseWriter, *http.Request) {}, enableTLS(t))

	sessions := tls.NewLRUClientSessionCache(1)
	conn, err := tls.Dial("tcp", addresses[0], &tls.Config{InsecureSkipVerify: true, ServerName: "balancer", ClientSessionCache: sessions}) //nolint:gosec // Likewise.
	require.NoError(t, err)
	defer conn.Close()
	afterHandshake, _ := sessions.Get("balancer")
	_, err = io.WriteString(conn, "GET /readyz HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	_, err = conn.Read(make([]byte, 1))
	require.NoError(t, err)
	afterResponse, _ := sessions.Get("balancer")
	require.True(t, afterHandshake == afterResponse, "a session ticket followed the handshake")
}

// shortenTimeouts replaces 30 s by 1 s for the keywords that a regular expression matches.
func shortenTimeouts(t *testing.T, keywords, rtmpAddress string) func(*exec.Cmd) {
	return replaceTimeouts(t, keywords, "1s", rtmpAddress)
}

func replaceTimeouts(t *testing.T, keywords, timeout, rtmpAddress string) func(*exec.Cmd) {
	return func(command *exec.Cmd) {
		path := &command.Args[len(command.Args)-1]
		text, err := os.ReadFile(*path)
		require.NoError(t, err)
		*path = filepath.Join(t.TempDir(), "haproxy.cfg")
		require.NoError(t, os.WriteFile(*path, regexp.MustCompile("("+keywords+") 30s").ReplaceAll(text, []byte("$1 "+timeout)), 0o600))
		command.Env = append(command.Env, "LB_RTMP_BIND="+rtmpAddress)
	}
}

// writeEndlessStream returns the error of a write, which is os.ErrDeadlineExceeded after 20 s.
func writeEndlessStream(t *testing.T, conn net.Conn) error {
	require.NoError(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
	_, err := io.WriteString(conn, "POST /v1/ingest/finals HTTP/1.1\r\nHost: balancer\r\nContent-Length: 1000000000000\r\n\r\n")
	for chunk := make([]byte, 1<<16); err == nil; {
		_, err = conn.Write(chunk)
	}
	return err
}

func TestBalancerDisconnectsAStreamWhoseServerReadsNothing(t *testing.T) {
	t.Parallel()
	rtmpAddress := reserveAddress(t)
	addresses := startCustomBalancer(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }, shortenTimeouts(t, "tcp-ut", rtmpAddress))
	for _, address := range []string{addresses[0], rtmpAddress} {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		require.NotErrorIs(t, writeEndlessStream(t, conn), os.ErrDeadlineExceeded)
		require.NoError(t, conn.Close())
	}
}

// Linux reopens a receive window only once much of the buffer is free, and tcp-ut would take that for a paused server.
func TestBalancerKeepsAStreamWhoseServerReadsSlowly(t *testing.T) {
	t.Parallel()
	readAhead := &socket.ReadAhead{MaxSilence: 100 * time.Millisecond, MaxBytes: 1 << 30}
	addresses := startCustomBalancer(t, func(_ http.ResponseWriter, r *http.Request) {
		socket.BatchBodyReads(r, readAhead)
		for err := error(nil); err == nil && t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			_, err = io.CopyN(io.Discard, r.Body, 100)
		}
	}, replaceTimeouts(t, "tcp-ut", "5s", reserveAddress(t)))
	conn, err := net.Dial("tcp", addresses[0])
	require.NoError(t, err)
	defer conn.Close()
	require.ErrorIs(t, writeEndlessStream(t, conn), os.ErrDeadlineExceeded, "the balancer has disconnected the stream")
}

// The server needs longer for what the sockets' buffers hold.
func TestBalancerWaitsForAServerThatPacesAStream(t *testing.T) {
	t.Parallel()
	rtmpAddress := reserveAddress(t)
	addresses := startCustomBalancer(t, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(2 * time.Second)
		_, _ = io.Copy(w, r.Body)
	}, shortenTimeouts(t, "timeout server|timeout tunnel", rtmpAddress))
	for _, address := range []string{addresses[0], rtmpAddress} {
		response, err := newTLSClient(nil).Post("http://"+address+"/v1/ingest/finals", "video/mp2t", strings.NewReader("stream"))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, "stream", string(body))
	}
}

// nginx's cache manager would log an alert for each such entry, at times that a test cannot choose.
func TestPlaylistEntriesOutlastTheLongestBlockingReload(t *testing.T) {
	site, err := os.ReadFile(shippedEdgePath)
	require.NoError(t, err)
	inactive, err := time.ParseDuration(string(regexp.MustCompile(`sparecast_playlists:\w+ inactive=(\w+)`).FindSubmatch(site)[1]))
	require.NoError(t, err)
	require.Greater(t, inactive, 12*time.Second)
}
