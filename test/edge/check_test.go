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
