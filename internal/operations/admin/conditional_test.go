package admin_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/admin/admintest"
)

func TestConditionalHeaders(t *testing.T) {
	server := admintest.Start(t)
	var latest, previous string // The last two distinct ETags.
	for _, step := range []struct {
		request, header, body string
		status                int
	}{
		{"GET /v1/channels/a", ``, ``, 404},
		{"PUT /v1/channels/a", `If-Match: *`, ``, 412},
		{"PUT /v1/channels/a", `If-Match: LATEST`, `{"disabled": true}`, 201},
		{"PUT /v1/channels/a", `If-None-Match: *`, ``, 412},
		{"PUT /v1/channels/a", `If-None-Match: PREVIOUS`, `{"disabled": false}`, 400},
		{"PUT /v1/channels/a", ``, `{"disabled": false}`, 428},
		{"PUT /v1/channels/a", `Sparecast-Request-Id: 1`, `{"disabled": false}`, 428},
		{"PUT /v1/channels/a", `Sparecast-Request-Id: ` + strings.Repeat("1", 65), ``, 400},
		{"PUT /v1/channels/a", `If-Match: PREVIOUS`, `{"disabled": false}`, 412},
		{"PUT /v1/channels/a", `If-Match: W/LATEST`, `{"disabled": false}`, 412},
		{"PUT /v1/channels/a", `If-Match: `, `{"disabled": false}`, 412},
		{"PUT /v1/channels/a", `If-Match: "other", LATEST`, `{"disabled": false}`, 200},
		{"POST /v1/channels/a/rotate-key", `If-Match: PREVIOUS`, ``, 412},
		{"POST /v1/channels/a/rotate-key", `If-Match: LATEST`, ``, 200},
		{"DELETE /v1/channels/a", `If-Match: PREVIOUS`, ``, 412},
		{"DELETE /v1/channels/a", `If-Match: LATEST`, ``, 204},
		{"PUT /v1/channels/a", ``, ``, 428},
		{"PUT /v1/channels/a", `If-Match: PREVIOUS`, ``, 412},
		{"PUT /v1/channels/a", `If-None-Match: *`, ``, 201},
		{"DELETE /v1/channels/a", ``, ``, 428},
		{"GET /v1/channels/a", ``, ``, 200},
		{"DELETE /v1/channels/a", `If-Match: LATEST`, ``, 204},
		{"GET /v1/channels/a", ``, ``, 404},
		{"PUT /v1/channels/a", `If-Match: LATEST`, ``, 201},
		{"GET /v1/pools/ci", ``, ``, 404},
		{"POST /v1/tokens", ``, `{"role": "join", "pool": "ci"}`, 201},
		{"GET /v1/pools/ci", ``, ``, 200},
		{"PUT /v1/pools/ci", `If-Match: LATEST`, `{"disabled": true}`, 200},
		{"PUT /v1/pools/ci", ``, `{"disabled": false}`, 428},
		{"PUT /v1/pools/ci", `If-None-Match: *`, `{"disabled": false}`, 412},
		{"PUT /v1/pools/ci", `If-Match: PREVIOUS`, `{"disabled": false}`, 412},
		{"PUT /v1/pools/ci", `If-Match: LATEST`, `{"disabled": false}`, 200},
	} {
		header := http.Header{"Authorization": {"Bearer " + admintest.Token}}
		if name, value, found := strings.Cut(step.header, ": "); found {
			header.Set(name, strings.NewReplacer("LATEST", latest, "PREVIOUS", previous).Replace(value))
		}
		status, etag, body := sendWithHeader(t, server, header, step.request, step.body)
		require.Equal(t, step.status, status, "%+v: %s", step, body)
		if etag != "" && etag != latest {
			previous, latest = latest, etag
		}
	}
}

func TestRestoreRevivesADeletedChannelOnlyOnRequest(t *testing.T) {
	server := admintest.Start(t)
	client := newClient(t, server.URL)
	_, err := client.PutChannel(t.Context(), "a", registry.ChannelUpdate{})
	require.NoError(t, err)
	backup, err := client.CreateBackup(t.Context())
	require.NoError(t, err)
	require.NoError(t, client.DeleteChannel(t.Context(), "a"))
	_, body := sendRequest(t, server, admintest.Token, "POST /v1/restore", string(backup))
	require.Regexp(t, `"created":0.*"skipped":1`, body)
	status, _ := sendRequest(t, server, admintest.Token, "POST /v1/restore?skip_deleted=false", string(backup))
	require.Equal(t, http.StatusPreconditionRequired, status)
	result, err := client.RestoreBackup(t.Context(), backup, registry.RestoreOptions{OnConflict: registry.ConflictFail, RevivesDeleted: true})
	require.NoError(t, err)
	require.Equal(t, []int{1, 0}, []int{result.Created, result.Skipped})
}

// newInterceptedClient returns a client whose first write goes to intercept, which can forward it to server.
func newInterceptedClient(t *testing.T, server *admintest.Server, intercept func(w http.ResponseWriter, forward func(http.ResponseWriter))) *admin.Client {
	target, err := url.Parse(server.URL)
	require.NoError(t, err)
	var once sync.Once
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		forward := func(w http.ResponseWriter) { httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r) }
		isIntercepted := false
		if r.Method != http.MethodGet {
			assert.NotEmpty(t, r.Header.Get("If-Match"))
			once.Do(func() { isIntercepted = true })
		}
		if isIntercepted {
			intercept(w, forward)
		} else {
			forward(w)
		}
	}))
	t.Cleanup(proxy.Close)
	return newClient(t, proxy.URL, proxy.URL)
}

// newLossyClient loses the response to its first write, after calling duringLoss.
func newLossyClient(t *testing.T, server *admintest.Server, duringLoss func()) *admin.Client {
	return newInterceptedClient(t, server, func(w http.ResponseWriter, forward func(http.ResponseWriter)) {
		forward(httptest.NewRecorder())
		duringLoss()
		w.WriteHeader(http.StatusBadGateway)
	})
}

func TestClientSucceedsAfterALostResponse(t *testing.T) {
	server, ctx := admintest.Start(t), t.Context()
	newLossy := func() *admin.Client { return newLossyClient(t, server, func() {}) }
	requireValidKey := func(result admin.Channel, err error) {
		require.NoError(t, err)
		_, err = server.Registry.FindChannelByKey(ctx, result.StreamKey)
		require.NoError(t, err)
	}
	for range 2 {
		requireValidKey(newLossy().CreateChannel(ctx, "a", registry.ChannelUpdate{}))
		requireValidKey(newLossy().RotateStreamKey(ctx, "a"))
		for _, isDisabled := range []bool{true, false} {
			updated, err := newLossy().PutChannel(ctx, "a", registry.ChannelUpdate{Disabled: &isDisabled})
			require.NoError(t, err)
			require.Equal(t, isDisabled, updated.Disabled)
		}
		require.NoError(t, newLossy().DeleteChannel(ctx, "a"))
	}
}

func TestClientUndoesNoConcurrentBan(t *testing.T) {
	server, ctx := admintest.Start(t), t.Context()
	ban := func() {
		_, err := server.Registry.PutChannel(ctx, "a", registry.ChannelUpdate{Disabled: new(true)})
		assert.NoError(t, err)
	}
	newOvertaken := func() *admin.Client {
		return newInterceptedClient(t, server, func(w http.ResponseWriter, forward func(http.ResponseWriter)) { ban(); forward(w) })
	}
	ban()
	_, err := newLossyClient(t, server, ban).PutChannel(ctx, "a", registry.ChannelUpdate{Disabled: new(false)})
	require.ErrorContains(t, err, "may have taken effect")
	_, err = newOvertaken().PutChannel(ctx, "a", registry.ChannelUpdate{Disabled: new(false)})
	require.ErrorContains(t, err, "nothing was changed")

	updated, err := newOvertaken().PutChannel(ctx, "a", registry.ChannelUpdate{Priority: new(3)})
	require.NoError(t, err)
	require.Equal(t, admin.Channel{Name: "a", ID: updated.ID, Priority: 3, Disabled: true, ThumbnailURL: "/hls/a/thumbnail.jpg", LatencyMode: "standard", PlaybackPolicy: "public", Ladder: "default"}, updated)
}

func TestClientWritesThroughRelease03(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			http.Error(w, `{"error": "no route"}`, http.StatusMethodNotAllowed)
			return
		}
		assert.Equal(t, "*", r.Header.Get("If-Match"), "the next attempt may reach a server that requires a precondition")
		_, _ = io.WriteString(w, `{"name": "ci", "disabled": false}`)
	}))
	defer server.Close()
	pool, err := newClient(t, server.URL).SetPoolDisabled(t.Context(), "ci", false)
	require.NoError(t, err)
	require.Equal(t, registry.Pool{Name: "ci"}, pool)
}
