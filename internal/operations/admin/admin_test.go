package admin_test

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/admin/admintest"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// sendRequest takes a request line such as "GET /v1/pools".
func sendRequest(t *testing.T, server *admintest.Server, token, requestLine, body string) (int, string) {
	status, _, data := sendWithHeader(t, server, http.Header{"Authorization": {"Bearer " + token}}, requestLine, body)
	return status, data
}

func sendWithHeader(t *testing.T, server *admintest.Server, header http.Header, requestLine, body string) (status int, etag, responseBody string) {
	method, path, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequest(method, server.URL+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	if len(data) > 0 {
		require.Equal(t, "no-store", response.Header.Get("Cache-Control"), requestLine)
	}
	return response.StatusCode, response.Header.Get("ETag"), string(data)
}

func newClient(t *testing.T, servers ...string) *admin.Client {
	client, err := admin.NewClient(admin.ClientOptions{Servers: servers, Token: admintest.Token})
	require.NoError(t, err)
	return client
}

func TestResponses(t *testing.T) {
	server := admintest.Start(t)
	for _, step := range []struct {
		request, body string
		status        int
		pattern       string
	}{
		{"PUT /v1/channels/a", `{"viewers": 120, "priority": 2}`, 201, `"viewers":120.*"stream_key":"live_\w{26}"`},
		{"PUT /v1/channels/a", `{"viewers": 0}`, 200, `"viewers":0,"priority":2,"protected":false,"disabled":false,"live":false,"thumbnail_url":"/hls/a/thumbnail.jpg","latency_mode":"standard","record":false,"playback_policy":"public","ladder":"default","max_bitrate":0}`},
		{"PUT /v1/channels/b", `{"stream_key": "my-own-key"}`, 201, `"stream_key":"my-own-key"`},
		{"PUT /v1/channels/c", `{"stream_key": "my-own-key"}`, 409, `belongs to another channel`},
		{"PUT /v1/channels/c", `{"stream_key": "with/a/slash"}`, 400, `stream_key must have`},
		{"PUT /v1/channels/c", `{"stream_key": ""}`, 400, `stream_key must have`},
		{"PUT /v1/channels/c", `{"viewers": -1}`, 400, `is -1`},
		{"PUT /v1/channels/c", `{"viewers": "many"}`, 400, `viewers.* is a string, expected int`},
		{"PUT /v1/channels/c", `{"viewer": 1}`, 400, `unknown field`},
		{"PUT /v1/channels/c", `{"DISABLED": true}`, 400, `unknown field`},
		{"PUT /v1/channels/c", `{"viewers": 1`, 400, `unexpected EOF`},
		{"PUT /v1/channels/c", `{} {"disabled": true}`, 400, `data after`},
		{"PUT /v1/channels/c", strings.Repeat(" ", 20_000), 413, `exceeds 16384 bytes`},
		{"PUT /v1/channels/c%2Fd", ``, 400, `channel name`},
		{"GET /v1/channels/c", ``, 404, `does not exist`},
		{"POST /v1/channels/c/rotate-key", ``, 404, `does not exist`},
		{"DELETE /v1/channels/c", ``, 404, `does not exist`},
		{"PUT /v1/viewers", `{"viewers": {"a": 5, "b": -5}}`, 400, `is -5`},
		{"PUT /v1/viewers", `{"viewers": {"a": 5, "b": null}}`, 400, `null at the end of .*b.*: null`},
		{"PUT /v1/viewers", `{"viewers": null}`, 400, `has null`},
		{"PUT /v1/viewers", `null`, 400, `has null`},
		{"PUT /v1/channels/c", `{"stream_key": null}`, 400, `has null`},
		{"POST /v1/tokens", `{"role": "admin", "expires_in": null}`, 400, `has null`},
		{"POST /v1/restore", `{"version": 1, "tokens": [null]}`, 400, `has null at the end of .*tokens`},
		{"POST /v1/restore", `{"version": 1, "channels": [null]}`, 400, `has null at the end of .*channels`},
		{"POST /v1/restore", `{"version": 1, "pools": [null]}`, 400, `has null at the end of .*pools`},
		{"POST /v1/restore", `{"version": 1, "channels": null}`, 400, `has null`},
		{"POST /v1/restore?on-conflict=skip", `{"version": 1}`, 400, `unknown parameter`},
		{"POST /v1/channels/a/rotate-key", `{"stream_key": "another-key"}`, 400, `unknown field`},
		{"POST /v1/channels/a/rotate-key", `{}`, 428, `send its ETag in If-Match`},
		{"DELETE /v1/channels/a", `{"dry_run": true}`, 400, `unknown field`},
		{"DELETE /v1/channels/a?dry_run=true", ``, 400, `unknown parameter`},
		{"PUT /v1/channels/c?must-exist=true", ``, 400, `unknown parameter`},
		{"PUT /v1/channels/c?must_exist", ``, 400, `expected true or false`},
		{"PUT /v1/channels/c?must_exist=true;", ``, 400, `semicolon`},
		{"GET /v1/channels?search=100%", ``, 400, `invalid URL escape`},
		{"GET /v1/channels?search=x;y", ``, 400, `semicolon`},
		{"GET /v1/channels?search=100%25", ``, 200, `"total":0`},
		{"GET /v1/channels/a?_=1", ``, 200, `"name":"a"`},
		{"GET /v1/channels/a", ``, 200, `"viewers":0.*"segments":\[\]}`},
		{"PUT /v1/viewers", `{"viewers": {"a": 5, "c": 6}}`, 200, `{"updated":1,"unknown":\["c"\]}`},
		{"PUT /v1/viewers", `{"viewers": {"a": 5, "": 6, "No name!": 7}}`, 200, `{"updated":1,"unknown":\["","No name!"\]}`},
		{"DELETE /v1/channels/a", ``, 204, `^$`},
		{"DELETE /v1/channels/a", ``, 204, `^$`},
		{"GET /v1/channels/a", ``, 404, `does not exist`},
		{"GET /v1/channels?live=yes", ``, 400, `expected true or false`},
		{"GET /v1/channels?limit=0", ``, 400, `expected 1 to 25000`},
		{"GET /v1/channels?liev=true", ``, 400, `unknown parameter`},
		{"PUT /v1/pools/ci", `{"disabled": true}`, 404, `first join token`},
		{"POST /v1/tokens", `{"role": "join"}`, 400, `pool name`},
		{"POST /v1/tokens", `{"role": "join", "pool": "ci", "expires_in": "30d"}`, 400, `expires_in`},
		{"POST /v1/tokens", `{"role": "join", "pool": "ci", "expires_in": "1h"}`, 201, `"expires_at".*"token":"join_`},
		{"PUT /v1/pools/ci", `{}`, 400, `disabled is required`},
		{"DELETE /v1/tokens/" + registry.ComputeTokenID(admintest.Token), ``, 409, `last admin token`},
		{"POST /v1/restore", `{"version": 3}`, 400, `version is 3`},
		{"POST /v1/restore?on_conflict=merge", `{"version": 1}`, 400, `on_conflict`},
	} {
		status, body := sendRequest(t, server, admintest.Token, step.request, step.body)
		require.Equal(t, step.status, status, "%s %.80s: %s", step.request, step.body, body)
		require.Regexp(t, step.pattern, body)
	}
	server.Store.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{DropRequest: true} })
	status, _ := sendRequest(t, server, admintest.Token, "PUT /v1/channels/a", "")
	require.Equal(t, http.StatusServiceUnavailable, status)
}

type patternRecorder []string

func (r *patternRecorder) HandleFunc(pattern string, _ func(http.ResponseWriter, *http.Request)) {
	*r = append(*r, pattern)
}

func TestLargeBodyGets503WhileOthersFillTheBudget(t *testing.T) {
	server, mux := admintest.Start(t), http.NewServeMux()
	handler, err := admin.NewHandler(admin.Options{
		Registry: server.Registry, Describer: server, CollectRuns: server.CollectRuns, Logger: slog.Default(),
		RunListing: admission.NewPacer(1).RunListing, MaxListingBytes: admintest.MaxListingBytes,
	})
	require.NoError(t, err)
	handler.RegisterRoutes(mux)
	sendViewers := func(paddingSize int) int {
		request, response := httptest.NewRequest(http.MethodPut, "/v1/viewers", strings.NewReader(strings.Repeat(" ", paddingSize)+`{"viewers":{}}`)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+admintest.Token)
		mux.ServeHTTP(response, request)
		return response.Code
	}
	release := handler.ReserveAllBulkBytes(t)
	require.Equal(t, http.StatusServiceUnavailable, sendViewers(1<<20))
	require.Equal(t, http.StatusOK, sendViewers(0))
	release()
	require.Equal(t, http.StatusOK, sendViewers(1<<20))
	handler.ReserveAllBulkBytes(t)
}

func TestLimitOfARestoreGrowsWithTheMemory(t *testing.T) {
	const limit = 1 << 30
	server, mux := admintest.Start(t), http.NewServeMux()
	handler, err := admin.NewHandler(admin.Options{
		Registry: server.Registry, Describer: server, CollectRuns: server.CollectRuns, Logger: slog.Default(),
		RunListing: admission.NewPacer(1).RunListing, MaxListingBytes: admintest.MaxListingBytes, MaxRestoreBytes: limit,
	})
	require.NoError(t, err)
	handler.RegisterRoutes(mux)
	sendRestore := func(announcedSize int64, paddingSize int) *httptest.ResponseRecorder {
		request := httptest.NewRequest(http.MethodPost, "/v1/restore", strings.NewReader(`{"version": 2}`+strings.Repeat(" ", paddingSize)))
		request.Header.Set("Authorization", "Bearer "+admintest.Token)
		request.ContentLength = announcedSize
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, request)
		return response
	}
	refusal := sendRestore(limit+1, 0)
	require.Equal(t, http.StatusRequestEntityTooLarge, refusal.Code)
	require.Contains(t, refusal.Body.String(), "raise limits.memory")
	defer handler.ReserveAllBulkBytes(t)() // That is the budget of a small server.
	require.Equal(t, http.StatusOK, sendRestore(limit, 1<<20).Code)
}

func TestEveryRouteRequiresAnAdminToken(t *testing.T) {
	server := admintest.Start(t)
	_, joinToken, err := server.Registry.CreateToken(t.Context(), registry.Token{Role: registry.RoleJoin, Pool: "ci"})
	require.NoError(t, err)
	handler, err := admin.NewHandler(admin.Options{
		Registry: server.Registry, Describer: server, CollectRuns: server.CollectRuns, Logger: slog.Default(),
		RunListing: admission.NewPacer(1).RunListing, MaxListingBytes: admintest.MaxListingBytes,
	})
	require.NoError(t, err)
	var patterns patternRecorder
	handler.RegisterRoutes(&patterns)
	require.NotEmpty(t, patterns)
	for _, pattern := range patterns {
		for _, token := range []string{"", "wrong", joinToken} {
			status, _ := sendRequest(t, server, token, pattern, "")
			require.Equal(t, http.StatusUnauthorized, status, pattern)
		}
	}
}

func TestListPagesAndFilters(t *testing.T) {
	server := admintest.Start(t)
	client := newClient(t, server.URL)
	for _, name := range []string{"news-3", "sport", "News-1", "news-2", "banned"} {
		created, err := client.PutChannel(t.Context(), name, registry.ChannelUpdate{Disabled: new(name == "banned")})
		require.NoError(t, err)
		if name == "sport" || name == "banned" {
			_, _, err = server.Store.Commit(t.Context(), kv.Transaction{Puts: []kv.Entry{{Key: channel.LiveKeyPrefix + created.ID}}})
			require.NoError(t, err)
		}
	}
	listNames := func(query admin.ChannelQuery) (names string) {
		for {
			page, err := client.ListChannels(t.Context(), query)
			require.NoError(t, err)
			for _, c := range page.Channels {
				names += c.Name + " "
			}
			if query.After = page.Next; page.Next == "" {
				return names
			}
			names += "| "
		}
	}
	require.Equal(t, "News-1 banned | news-2 news-3 | sport ", listNames(admin.ChannelQuery{Limit: 2}))
	require.Equal(t, "News-1 news-2 news-3 ", listNames(admin.ChannelQuery{Search: "EWS", Limit: 3}))
	testenv.WaitUntil(t, 10*time.Second, "only sport is live", func() bool { return listNames(admin.ChannelQuery{Live: new(true)}) == "sport " })
}

func TestChannelDetailSurvivesAnUnreachableOwner(t *testing.T) {
	server := admintest.Start(t)
	client := newClient(t, server.URL)
	created, err := server.Registry.PutChannel(t.Context(), "a", registry.ChannelUpdate{})
	require.NoError(t, err)
	server.Description = timeline.Description{Segments: []timeline.SegmentDescription{{Sequence: 7}}}
	server.Registry.RecordDisconnect(created.Channel.ID, "", "codec is HEVC")
	var detail admin.ChannelDetail
	testenv.WaitUntil(t, 10*time.Second, "the disconnect is stored", func() bool {
		detail, err = client.GetChannel(t.Context(), "a")
		return err == nil && detail.LastDisconnect != nil
	})
	require.Equal(t, server.Description.Segments, detail.Segments)

	for silence, expected := range map[time.Duration]int{5 * time.Second: 0, 12 * time.Second: 12} {
		server.Description.Live, server.Description.Silence = true, silence
		detail, err = client.GetChannel(t.Context(), "a")
		require.NoError(t, err)
		require.Equal(t, expected, detail.SilenceSeconds)
	}

	server.Description, server.DescriptionErr = timeline.Description{}, errors.New("no owner")
	detail, err = client.GetChannel(t.Context(), "a")
	require.NoError(t, err)
	require.Equal(t, "no owner", detail.SegmentsError)
	require.Equal(t, "codec is HEVC", detail.LastDisconnect.Reason)
}

func TestRefusalKeepsTheReasonForTheLastBroadcastsEnd(t *testing.T) {
	server := admintest.Start(t)
	client := newClient(t, server.URL)
	created, err := server.Registry.PutChannel(t.Context(), "a", registry.ChannelUpdate{})
	require.NoError(t, err)
	server.Description = timeline.Description{Broadcast: "first"}
	server.Registry.RecordDisconnect(created.Channel.ID, "first", "clean end")
	server.Registry.RecordDisconnect(created.Channel.ID, "", "wrong passphrase")
	var detail admin.ChannelDetail
	testenv.WaitUntil(t, 10*time.Second, "the refusal is stored", func() bool {
		detail, err = client.GetChannel(t.Context(), "a")
		return err == nil && detail.LastDisconnect != nil && detail.LastDisconnect.Reason == "wrong passphrase"
	})
	require.Equal(t, "clean end", detail.EndReason)
}

func TestClientRemembersTheServerThatAnswered(t *testing.T) {
	var requestCount atomic.Int64
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		http.Error(w, "no backend", http.StatusBadGateway)
	}))
	defer failing.Close()
	client := newClient(t, failing.URL, admintest.Start(t).URL+"/")
	_, err := client.ListPools(t.Context())
	require.NoError(t, err)
	_, err = client.GetChannel(t.Context(), "missing")
	require.Equal(t, &httpapi.ResponseError{Status: 404, Message: channel.ErrNotFound.Error()}, err)
	require.Equal(t, int64(1), requestCount.Load())

	_, err = newClient(t, failing.URL).ListPools(t.Context())
	require.ErrorContains(t, err, "no backend")
}

func TestListSortsByViewers(t *testing.T) {
	client := newClient(t, admintest.Start(t).URL)
	for name, viewers := range map[string]int{"a": 0, "b": 70, "c": 9, "d": 9, "e": 9, "f": 800, "g": 0} {
		_, err := client.PutChannel(t.Context(), name, registry.ChannelUpdate{Viewers: &viewers})
		require.NoError(t, err)
	}
	names := ""
	for query := (admin.ChannelQuery{Order: registry.OrderByViewers, Limit: 3}); names == "" || query.After != ""; names += "|" {
		page, err := client.ListChannels(t.Context(), query)
		require.NoError(t, err)
		for _, c := range page.Channels {
			names += c.Name
		}
		query.After = page.Next
	}
	require.Equal(t, "fbc|dea|g|", names)
}
