package audit

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (c *testCluster) createToken(t *testing.T, body string) (token, id string) {
	result := c.sendAdmin(0, http.MethodPost, "/v1/tokens", body)
	require.Equal(t, http.StatusCreated, result.status, "%s", result.body)
	created := decodeJSON[struct{ Token, ID string }](result)
	return created.Token, created.ID
}

func TestSecurityCredentialsHaveOneRole(t *testing.T) {
	c := startCluster(t)
	key := c.createChannel(t, "a")
	revoked, id := c.createToken(t, `{"role": "admin"}`)
	expired, _ := c.createToken(t, `{"role": "admin", "expires_in": "1s"}`)
	require.Equal(t, http.StatusNoContent, c.sendAdmin(0, http.MethodDelete, "/v1/tokens/"+id, "").status)
	time.Sleep(banLimit)
	for index, route := range []string{
		"GET /v1/channels", "PUT /v1/channels/a", "GET /v1/channels/a", "DELETE /v1/channels/a", "POST /v1/channels/a/rotate-key",
		"PUT /v1/viewers", "GET /v1/tokens", "POST /v1/tokens", "DELETE /v1/tokens/" + id, "GET /v1/pools", "PUT /v1/pools/default",
		"GET /v1/status", "GET /v1/status/history", "POST /v1/servers/server-1/drain", "DELETE /v1/servers/server-1/drain",
		"DELETE /v1/servers/server-1", "GET /v1/backup", "POST /v1/restore", "POST /v1/revocations",
	} {
		method, path, _ := strings.Cut(route, " ")
		for name, token := range map[string]string{"none": "", "join": c.JoinToken, "stream key": key, "revoked": revoked, "expired": expired} {
			assertError(t, 401, c.sendTo(index%3, request{method: method, url: path, token: token, body: []byte("{}")}), route+" with "+name)
		}
	}
	headers := map[string]string{"Sparecast-Protocol": "2-2", "Sparecast-Worker": "w", "Sparecast-Instance": "1", "Sparecast-Checksum": "1"}
	for _, token := range []string{"", c.AdminToken, key} {
		assertError(t, 401, c.sendTo(0, request{url: "/v1/worker/session", token: token, headers: headers}), "session")
	}
	assertError(t, 401, c.sendTo(0, request{url: "/v1/worker/input/0", token: c.JoinToken}), "input without a job")
	assertError(t, 401, c.sendTo(0, request{method: http.MethodPut, url: "/v1/worker/result", token: c.JoinToken, headers: headers, body: []byte("x")}), "result without a job")
	headers["Sparecast-Protocol"] = "98-99"
	assertError(t, 426, c.sendTo(0, request{url: "/v1/worker/session", token: c.JoinToken, headers: headers}), "protocol version")
}

// A server that is cut off cannot learn of a ban or a revocation, so it must not answer from old state.
func TestSecurityIsolatedServerHonoursBans(t *testing.T) {
	c := startCluster(t)
	key := c.createChannel(t, "a")
	token, id := c.createToken(t, `{"role": "admin"}`)
	require.Equal(t, http.StatusCreated, c.putSegment(2, key, "a/b/0", "x").status)
	segment := "/hls/a/segments/" + c.getSourcePlaylist(t, 2).Entries[0].Segment
	require.Equal(t, http.StatusOK, c.sendTo(2, request{url: segment}).status)
	require.NoError(t, c.Partition(c.servers[2]))
	waitUntil(t, 15*time.Second, "the ban and the revocation", func() bool {
		return isSuccess(c.sendAdmin(0, http.MethodPut, "/v1/channels/a", `{"disabled": true}`).status) &&
			isSuccess(c.sendAdmin(0, http.MethodDelete, "/v1/tokens/"+id, "").status)
	})
	time.Sleep(banLimit)
	assert.Contains(t, []int{410, 503}, c.sendTo(2, request{url: segment}).status, "segment")
	assert.Contains(t, []int{410, 503}, c.sendTo(2, request{url: "/hls/a/master.m3u8"}).status, "playlist")
	for _, path := range []string{"/v1/backup", "/v1/tokens", "/v1/channels", "/v1/channels/a", "/v1/pools"} {
		assert.Contains(t, []int{401, 503}, c.sendTo(2, request{url: path, token: token}).status, path)
	}
}

func TestSecurityListeners(t *testing.T) {
	secret, secretPath := rand.Text(), filepath.Join(t.TempDir(), "origin.secret")
	require.NoError(t, os.WriteFile(secretPath, []byte(secret), 0o600))
	c := startCluster(t, "SPARECAST_SECRETS_ORIGIN_SECRET_FILE="+secretPath)
	require.Equal(t, http.StatusCreated, c.putSegment(0, c.createChannel(t, "a"), "a/b/0", "x").status)
	server, listen := c.servers[0], c.servers[0].Config.Listen
	for _, address := range []string{listen.Peer, listen.EtcdClient, listen.EtcdPeer} {
		for _, useHTTP2 := range []bool{false, true} {
			result := newClient(c.TLSConfig, useHTTP2).send(t.Context(), request{url: "https://" + address + "/version"})
			assert.Error(t, result.err, "%s answered a client without a certificate with status %d", address, result.status)
		}
	}
	for _, address := range []string{listen.HTTP, listen.Peer, listen.EtcdClient, listen.EtcdPeer} {
		for _, path := range []string{"/healthz", "/readyz", "/", "/metrics", "/v1/status", "/v1/ingest/a", "/v1/worker/session", "/hls/a/master.m3u8"} {
			expected := []int{0, 400}
			if address == listen.HTTP && (path == "/healthz" || path == "/readyz") { // A load balancer's checks need no handshake.
				expected = []int{200}
			}
			assert.Contains(t, expected, c.client.send(t.Context(), request{url: "http://" + address + path, token: c.AdminToken}).status, "plaintext on %s%s", address, path)
		}
	}
	getWithSecret := func(path, value string) response {
		return c.client.send(t.Context(), request{url: server.ViewerURL + path, token: c.AdminToken, headers: map[string]string{"Sparecast-Origin-Secret": value}})
	}
	assert.Equal(t, http.StatusOK, getWithSecret("/hls/a/master.m3u8", secret).status)
	assert.Equal(t, http.StatusOK, getWithSecret("/readyz", "").status)
	assertError(t, 403, getWithSecret("/hls/a/master.m3u8", ""), "no origin secret")
	assertError(t, 403, getWithSecret("/hls/a/master.m3u8", secret+"x"), "wrong origin secret")
	for _, path := range []string{"/", "/metrics", "/v1/status", "/v1/channels", "/v1/worker/session", "/debug/pprof/"} {
		assertError(t, 404, getWithSecret(path, secret), "viewer listener "+path)
	}
	assertError(t, 404, c.sendTo(0, request{url: "/debug/pprof/"}), "profiles on the public listener")
}

func TestSecurityConfigurationIsValidated(t *testing.T) {
	c := startCluster(t)
	// Each of these servers would also find its data directory and its ports taken, so none can come to listen.
	for expected, arguments := range map[string][]string{
		"allow_plaintext": {"--set", "tls.ca=", "--set", "tls.certificate=", "--set", "tls.key=", "--set", "listen.rtmps=",
			"--set", "listen.peer=" + strings.Replace(c.servers[0].Config.Listen.Peer, "127.0.0.1", "0.0.0.0", 1)},
		"retension": {"--set", "retension=5m"},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		output, err := exec.CommandContext(ctx, binaryPath, append([]string{"server", "--config", c.servers[0].ConfigPath}, arguments...)...).CombinedOutput()
		cancel()
		assert.Error(t, err)
		assert.Contains(t, string(output), expected)
	}
}

func TestSecuritySecretsAreNotDisclosed(t *testing.T) {
	c := startCluster(t, "SPARECAST_LOG_LEVEL=debug", ladderVariable)
	_, err := c.AddWorker("--slots", "1")
	require.NoError(t, err)
	key, wrongKey := c.createChannel(t, "a"), "live_"+rand.Text()
	token, _ := c.createToken(t, `{"role": "join", "pool": "ci"}`)
	clusterSecret, err := os.ReadFile(c.servers[0].Config.Secrets.ClusterSecretFile)
	require.NoError(t, err)
	outputs := map[string]string{}
	for server := range c.servers {
		require.Equal(t, http.StatusCreated, c.putSegment(server, key, fmt.Sprint("a/b/", server), "x").status)
		outputs[fmt.Sprint("wrong key ", server)] = string(c.putSegment(server, wrongKey, "a/b/9", "x").body)
		outputs[fmt.Sprint("duplicate key ", server)] = string(c.sendAdmin(server, http.MethodPut, "/v1/channels/b", `{"stream_key": "`+key+`"}`).body)
	}
	require.Equal(t, http.StatusOK, c.sendTo(0, request{url: "/hls/a/160p30/index.m3u8?_HLS_msn=0"}).status)
	_, err = exec.LookPath("ffmpeg")
	require.NoError(t, err)
	for _, streamKey := range []string{key, wrongKey} {
		for _, output := range [][]string{
			{"-f", "flv", c.servers[0].RTMPURL + "/live/" + streamKey},
			{"-f", "flv", c.servers[0].RTMPURL + "/" + streamKey + "/live"},
			{"-f", "mpegts", c.servers[1].SRTURL + "?streamid=" + streamKey},
		} {
			// Most of these are refused; only what the servers record matters.
			_ = exec.CommandContext(t.Context(), "ffmpeg", append([]string{"-f", "lavfi", "-i", "testsrc=s=64x64:d=1", "-c:v", "libx264", "-pix_fmt", "yuv420p"}, output...)...).Run()
		}
	}
	processes := c.GetWorkers()
	for index, server := range c.servers {
		processes = append(processes, server.Process)
		for _, path := range []string{"/metrics", "/v1/status", "/v1/channels", "/v1/channels/a", "/v1/tokens", "/v1/backup"} {
			result := c.sendAdmin(index, http.MethodGet, path, "")
			require.Equal(t, http.StatusOK, result.status, path)
			outputs[server.Name+path] = string(result.body)
		}
	}
	for _, process := range processes {
		for _, path := range []string{process.LogPath, fmt.Sprintf("/proc/%d/cmdline", process.GetPID())} {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			outputs[path] = string(data)
		}
	}
	for name, output := range outputs {
		for index, secret := range []string{key, wrongKey, token, c.AdminToken, c.JoinToken, strings.TrimSpace(string(clusterSecret))} {
			assert.False(t, strings.Contains(output, secret), "%s has secret %d", name, index)
		}
	}
}
