package edge

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// A check's handshake would wait behind those of a burst of clients, and fail on all servers at once.
func TestBalancerChecksServersWithoutAHandshakeAndForwardsWithTLS(t *testing.T) {
	t.Parallel()
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	authorityPath := filepath.Join(t.TempDir(), "ca.crt")
	require.NoError(t, os.WriteFile(authorityPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw}), 0o600))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var checkCount, encryptedCheckCount atomic.Int64
	origin := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.UserAgent() == "" {
			if r.TLS != nil {
				encryptedCheckCount.Add(1)
			}
			checkCount.Add(1)
		}
		_, _ = fmt.Fprint(w, r.TLS != nil)
	})}
	go origin.Serve(socket.NewOptionalTLSListener(listener, &tls.Config{Certificates: issuer.TLS.Certificates}, time.Minute)) //nolint:errcheck // It ends with Close.
	t.Cleanup(func() { _ = origin.Close() })

	addresses := startCustomBalancer(t, func(http.ResponseWriter, *http.Request) {}, func(command *exec.Cmd) {
		command.Env = append(command.Env, "LB_CLUSTER_CA="+authorityPath)
		for _, name := range []string{"HTTP", "RTMPS", "VIEWER"} {
			for index := range 3 {
				command.Env = append(command.Env, fmt.Sprintf("LB_%s_%d=%s", name, index+1, listener.Addr()))
			}
		}
	})
	testenv.WaitUntil(t, time.Minute, "each server is checked twice", func() bool { return checkCount.Load() >= 6 })
	require.Zero(t, encryptedCheckCount.Load())
	for _, address := range addresses {
		require.Equal(t, "true", newTextGetter(address)(partPath))
	}
}

// The kernel of a paused server accepts each check's connection. A busy machine can only delay the detection, so the fastest counts.
func TestBalancerMarksAPausedServerDownInAboutASecond(t *testing.T) {
	t.Parallel()
	const maxDetectionTime = 1500 * time.Millisecond
	var isPaused atomic.Bool
	origin := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if isCheck := r.UserAgent() == ""; isCheck && isPaused.Load() {
			<-r.Context().Done()
		}
	}))
	t.Cleanup(origin.Close)
	address := startCustomBalancer(t, func(http.ResponseWriter, *http.Request) {}, func(command *exec.Cmd) {
		for index := range 3 {
			command.Env = append(command.Env, fmt.Sprintf("LB_HTTP_%d=%s", index+1, origin.Listener.Addr()))
		}
	})[0]
	waitForStatus := func(expectedStatus int) {
		testenv.WaitUntil(t, time.Minute, fmt.Sprintf("HAProxy answers %d", expectedStatus), func() bool {
			return getStatus(t, address, "/v1/status", "gzip") == expectedStatus
		})
	}
	var detectionTimes []time.Duration
	for range 10 {
		waitForStatus(http.StatusOK)
		isPaused.Store(true)
		pausedAt := time.Now()
		waitForStatus(http.StatusServiceUnavailable)
		isPaused.Store(false)
		if detectionTimes = append(detectionTimes, time.Since(pausedAt)); slices.Min(detectionTimes) <= maxDetectionTime {
			return
		}
	}
	t.Fatalf("the servers were marked down after %v, expected at most %v", detectionTimes, maxDetectionTime)
}
