package dispatch_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/worker"
)

func buildGrant(workerName string, slice media.Slice, jobs ...job.Job) *workerproto.Grant {
	grant := &workerproto.Grant{
		Bundle: job.Bundle{SegmentID: jobs[0].ID.GetSegment(), Slice: slice}, Source: jobs[0].Source, Info: jobs[0].Info,
		Holder: workerproto.Identity{Pool: poolName, Name: workerName},
	}
	for _, granted := range jobs {
		grant.Bundle.Renditions |= job.NewRenditionSet(granted.ID.Rendition)
		grant.Outputs = append(grant.Outputs, granted.Output)
	}
	return grant
}

func signGrant(t *testing.T, secret []byte, grant *workerproto.Grant) string {
	signer, err := workerproto.NewSigner(secret)
	require.NoError(t, err)
	return signer.Sign(grant)
}

func signCapability(t *testing.T, secret []byte, granted job.Job, workerName string) string {
	return signGrant(t, secret, buildGrant(workerName, media.Slice{End: media.SliceUnitCount}, granted))
}

func buildJoinHeader(name, versions string) http.Header {
	return http.Header{
		"Authorization": {"Bearer " + joinToken}, workerproto.ProtocolHeader: {versions},
		workerproto.WorkerHeader: {name}, workerproto.InstanceHeader: {"1"},
	}
}

func buildTransferHeader(capability string, results ...[]byte) http.Header {
	var manifest workerproto.Manifest
	for _, result := range results {
		manifest.Results = append(manifest.Results, workerproto.Digest{Size: len(result), Checksum: object.ComputeChecksum(result)})
	}
	header := http.Header{"Authorization": {"Bearer " + capability}}
	manifest.SetHeaders(header)
	return header
}

func (s *testServer) sendRequest(t *testing.T, method, path string, header http.Header, body []byte) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), method, s.identity.PublicURL+path, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

func TestInvalidResultIsRefusedAndWorkerQuarantined(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	jobs, otherSegment := c.createJobs(server, 2), c.createJobs(server, 1)[0]
	valid := synthetic.Generate(describeJob(jobs[0]), 0)
	corrupt := bytes.Clone(valid)
	corrupt[100] ^= 1

	for name, testCase := range map[string]struct {
		body, declaredBody []byte
		expectedMessage    string
	}{
		"empty":           {nil, nil, "0 bytes"},
		"truncated":       {valid[:1000], nil, "1000 bytes"},
		"corrupt":         {corrupt, nil, "embeds"},
		"wrong-checksum":  {corrupt, valid, "declares"},
		"other-rendition": {synthetic.Generate(describeJob(jobs[1]), 0), nil, "bytes, expected"},
		"other-segment":   {synthetic.Generate(describeJob(otherSegment), 0), nil, "for this source"},
	} {
		if testCase.declaredBody == nil {
			testCase.declaredBody = testCase.body
		}
		capability := signCapability(t, clusterSecret, jobs[0], name)
		status, text := server.sendRequest(t, http.MethodPut, workerproto.ResultPath, buildTransferHeader(capability, testCase.declaredBody), testCase.body)
		require.Equal(t, http.StatusUnprocessableEntity, status, name)
		require.Contains(t, text, testCase.expectedMessage, name)

		status, _ = server.sendRequest(t, http.MethodPut, workerproto.ResultPath, buildTransferHeader(capability, valid), valid)
		require.Equal(t, http.StatusForbidden, status, name)
		status, text = server.sendRequest(t, http.MethodGet, workerproto.SessionPath, buildJoinHeader(name, "2-2"), nil)
		require.Equal(t, http.StatusForbidden, status, name)
		require.Contains(t, text, "quarantined", name)
	}

	c.startWorker("healthy", &testWorker{})
	server.AddJob(jobs[0])
	c.requireResult(jobs[0], "healthy")
}

func TestInterruptedUploadIsNotMisbehaviour(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	open := c.createJobs(server, 1)[0]
	connection, err := net.Dial("tcp", strings.TrimPrefix(server.identity.PublicURL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: server\r\nAuthorization: Bearer %s\r\n%s: 1000:1\r\n%s: 1s\r\nContent-Length: 1000\r\n\r\npartial",
		workerproto.ResultPath, signCapability(t, clusterSecret, open, "one"), workerproto.ResultsHeader, workerproto.EncodeTimeHeader)
	require.NoError(t, err)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()

	require.GreaterOrEqual(t, response.StatusCode, http.StatusBadRequest)
	require.Empty(t, server.GetStatus().Quarantined)
	require.NoError(t, c.CheckJob(t.Context(), open.ID))
}

func TestCapabilityReadsOnlyInputsOfOpenJob(t *testing.T) {
	c := startCluster(t)
	granted := c.createJobs(c.servers[0], 1)[0]
	capability := signCapability(t, clusterSecret, granted, "one")
	fetchInput := func(capability, index string) (int, string) {
		return c.servers[1].sendRequest(t, http.MethodGet, workerproto.InputPath+index, buildTransferHeader(capability), nil)
	}
	requireStatus := func(expected int, capability, index string) {
		t.Helper()
		status, text := fetchInput(capability, index)
		require.Equal(t, expected, status, "%.200s", text)
	}

	_, source := fetchInput(capability, "0")
	require.Equal(t, granted.Source.Checksum, object.ComputeChecksum([]byte(source)))
	requireStatus(http.StatusBadRequest, capability, "1")
	requireStatus(http.StatusUnauthorized, joinToken, "0")
	requireStatus(http.StatusUnauthorized, signCapability(t, []byte("another cluster's secret"), granted, "one"), "0")
	c.isPoolDisabled.Store(true)
	requireStatus(http.StatusForbidden, capability, "0")
	c.isPoolDisabled.Store(false)
	require.NoError(t, c.decideJob(granted.ID, func() {}))
	requireStatus(http.StatusGone, capability, "0")
}

func TestRevokedTokenStopsWorker(t *testing.T) {
	c := startCluster(t)
	w := c.startWorker("one", &testWorker{})
	c.isTokenRevoked.Store(true)
	err := <-w.stopped
	require.ErrorContains(t, err, "revoked")
	require.NotContains(t, err.Error(), joinToken)
}

func TestWorkerWaitsForTheRestoreOfItsToken(t *testing.T) {
	c := startCluster(t)
	w := c.startWorker("one", &testWorker{})
	c.isTokenLost.Store(true)
	c.waitUntil("every server has refused the worker twice", func() bool { return c.unknownTokenCount.Load() > int64(1+2*len(c.servers)) })
	c.isTokenLost.Store(false)
	c.waitUntil("the worker has rejoined", func() bool { return w.GetServer() != "" })
}

func TestDisabledPoolIsDisconnectedAndRejoins(t *testing.T) {
	c := startCluster(t)
	w := c.startWorker("one", &testWorker{})
	c.isPoolDisabled.Store(true)
	c.waitUntil("the worker is disconnected", func() bool { return w.GetServer() == "" })
	c.isPoolDisabled.Store(false)
	c.waitUntil("the worker has rejoined", func() bool { return w.GetServer() != "" })
}

func TestRemoteQuarantineMovesWorkerAway(t *testing.T) {
	c := startCluster(t)
	w := c.startWorker("one", &testWorker{})
	for _, server := range c.servers[:2] {
		server.SetRemoteQuarantine([]dispatch.WorkerName{{Pool: poolName, Name: "one"}})
	}
	c.waitUntil("only the uninformed server accepts the worker", func() bool { return w.GetServer() == "server-2" })
}

func TestIncompatibleProtocolGetsClearMessage(t *testing.T) {
	c := startCluster(t)
	status, text := c.servers[0].sendRequest(t, http.MethodGet, workerproto.SessionPath, buildJoinHeader("one", "8-9"), nil)
	require.Equal(t, http.StatusUpgradeRequired, status)
	require.Contains(t, text, "protocol versions 8-9")
}

func TestWorkerWithoutClusterEncoderStops(t *testing.T) {
	c := startCluster(t, func(o *dispatch.Options) { o.Encoder.Kind = encoder.KindFFmpeg })
	w := c.launchWorker("one", &testWorker{}, func(o *worker.Options) { o.NewEncoder = synthetic.NewFromSettings })
	require.ErrorContains(t, <-w.stopped, `encoder "ffmpeg" cannot run`)
	require.Zero(t, c.servers[0].countWorkers())
}

func TestWorkerLimitIsEnforced(t *testing.T) {
	c := startCluster(t, func(o *dispatch.Options) { o.MaxWorkers = 1 })
	c.startWorker("one", &testWorker{})
	c.waitUntil("the worker is attached", func() bool { return c.servers[0].countWorkers() == 1 })
	status, text := c.servers[0].sendRequest(t, http.MethodGet, workerproto.SessionPath, buildJoinHeader("two", "2-2"), nil)
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, text, "limit of 1 workers")
}

func TestMalformedHeartbeatQuarantinesWorker(t *testing.T) {
	c := startCluster(t)
	server := c.servers[0]
	//nolint:bodyclose // Dial closes the body.
	connection, _, err := websocket.Dial(t.Context(), server.identity.PublicURL+workerproto.SessionPath, &websocket.DialOptions{HTTPHeader: buildJoinHeader("one", "2-2")})
	require.NoError(t, err)
	stream := workerproto.NewStream(connection, 2, workerproto.MaxPartMessageSize)
	defer stream.Close()
	require.NoError(t, stream.Receive(&workerproto.Welcome{}))
	require.NoError(t, stream.Send(&workerproto.Heartbeat{Slots: 1}))
	require.NoError(t, stream.Send(&workerproto.Heartbeat{Slots: workerproto.MaxSlots + 1}))
	require.Error(t, stream.Receive(&workerproto.Update{}))
	require.Equal(t, []dispatch.WorkerName{{Pool: poolName, Name: "one"}}, server.GetStatus().Quarantined)
}

func TestWorkerUsesTLSThroughConnectProxy(t *testing.T) {
	c := startCluster(t)
	// The listener also offers HTTP/2, which cannot be upgraded to a WebSocket.
	listener := httptest.NewUnstartedServer(c.servers[0].handler)
	listener.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	listener.EnableHTTP2 = true
	listener.StartTLS()
	t.Cleanup(listener.Close)
	var tunnelCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		tunnelCount.Add(1)
		upstream, err := net.Dial("tcp", listener.Listener.Addr().String())
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		defer upstream.Close()
		client, _, _ := http.NewResponseController(w).Hijack()
		defer client.Close()
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(client, upstream) }()
		_, _ = io.Copy(upstream, client)
	}))
	t.Cleanup(proxy.Close)

	c.startWorker("one", &testWorker{}, func(o *worker.Options) {
		o.Servers, o.TLSConfig = []string{listener.URL}, &tls.Config{RootCAs: x509.NewCertPool()}
		o.TLSConfig.RootCAs.AddCert(listener.Certificate())
		o.Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()})
	})
	for range 5 {
		c.requireResult(c.addJob(c.servers[0]), "one")
	}
	require.Contains(t, []int64{2, 3}, tunnelCount.Load(), "one control connection, and at most two for transfers")
}

func TestWorkerOfAnEarlierProtocolIsRefused(t *testing.T) {
	c := startCluster(t, func(*dispatch.Options) {})
	status, text := c.servers[0].sendRequest(t, http.MethodGet, workerproto.SessionPath, buildJoinHeader("one", "1-1"), nil)
	require.Equal(t, http.StatusUpgradeRequired, status)
	require.Contains(t, text, "upgrade the worker")
}
