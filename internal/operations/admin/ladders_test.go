package admin_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin/admintest"
)

const (
	lowestJSON = `{"name":"160p30","width":284,"height":160,"frame_rate":30,"bitrate":230000}`
	fullHDJSON = `{"name":"1080p60","width":1920,"height":1080,"frame_rate":60,"bitrate":6000000}`
	audioJSON  = `{"name":"audio","audio_only":true}`
)

func formatLadder(renditions ...string) string {
	return `{"renditions":[` + strings.Join(renditions, ",") + `]}`
}

func TestLadderResponses(t *testing.T) {
	server := admintest.Start(t)
	changeLowest := func(old, replacement string) string {
		return formatLadder(strings.Replace(lowestJSON, old, replacement, 1))
	}
	for _, step := range []struct {
		request, body   string
		status          int
		expectedContent string
	}{
		{"PUT /v1/channels/a", `{"ladder": "large"}`, 400, `ladder \"large\" does not exist`},
		{"PUT /v1/ladders/large", formatLadder(lowestJSON), 201, `{"name":"large","renditions":[` + lowestJSON + `]}`},
		{"PUT /v1/ladders/large", formatLadder(audioJSON, lowestJSON, fullHDJSON), 200, audioJSON},
		{"PUT /v1/ladders/large", formatLadder(fullHDJSON), 400, `no more pixels per second than the default ladder's 284x160 at 30 fps`},
		{"PUT /v1/ladders/large", changeLowest(`:30,`, `:31,`), 400, `no more pixels per second`},
		{"PUT /v1/ladders/large", formatLadder(audioJSON), 400, `no video rendition`},
		{"PUT /v1/ladders/large", `{}`, 400, `no video rendition`},
		{"PUT /v1/ladders/large", formatLadder(fullHDJSON, lowestJSON), 400, `list the lowest first`},
		{"PUT /v1/ladders/large", formatLadder(lowestJSON, lowestJSON), 400, `renditions[1]: name \"160p30\" is repeated`},
		{"PUT /v1/ladders/large", formatLadder(lowestJSON, audioJSON, `{"name":"b","audio_only":true}`), 400, `at most one`},
		{"PUT /v1/ladders/large", formatLadder(lowestJSON, `{"name":"b","audio_only":true,"bitrate":64000}`), 400, `copies the source's audio`},
		{"PUT /v1/ladders/large", formatLadder(lowestJSON, `{"name":"b"}`), 400, `set them, or audio_only`},
		{"PUT /v1/ladders/large", changeLowest(`160p30`, `segments`), 400, `renditions[0]: name is`},
		{"PUT /v1/ladders/large", changeLowest(`160p30`, `a\"\n#EXT`), 400, `renditions[0]: name is`},
		{"PUT /v1/ladders/large", changeLowest(`284`, `100`), 400, `width is 100`},
		{"PUT /v1/ladders/large", changeLowest(`230000`, `230`), 400, `bitrate is 230`},
		{"PUT /v1/ladders/large", changeLowest(`"bitrate"`, `"rate"`), 400, `unknown field`},
		{"PUT /v1/ladders/large", `{"name":"other","renditions":[` + lowestJSON + `]}`, 400, `expected that in the path`},
		{"PUT /v1/ladders/default", formatLadder(lowestJSON), 400, `the API cannot change`},
		{"PUT /v1/ladders/a%2Fb", formatLadder(lowestJSON), 400, `ladder name`},
		{"GET /v1/ladders/large", ``, 200, audioJSON + "," + lowestJSON + "," + fullHDJSON},
		{"GET /v1/ladders/default", ``, 200, `"720p60"`},
		{"GET /v1/ladders", ``, 200, `"bitrate":3400000}]},{"name":"large"`},
		{"PUT /v1/channels/a", `{"ladder": "large"}`, 201, `"ladder":"large"`},
		{"DELETE /v1/ladders/large", ``, 409, `such as \"a\"`},
		{"PUT /v1/channels/a", `{"ladder": "default"}`, 200, `"ladder":"default"`},
		{"DELETE /v1/ladders/large", ``, 204, ``},
		{"DELETE /v1/ladders/large", ``, 404, `not found`},
		{"GET /v1/ladders/large", ``, 404, `not found`},
		{"DELETE /v1/ladders/default", ``, 400, `the API cannot change`},
	} {
		status, body := sendRequest(t, server, admintest.Token, step.request, step.body)
		require.Equal(t, step.status, status, "%s %s: %s", step.request, step.body, body)
		require.Contains(t, body, step.expectedContent)
	}
}

func TestLadderWritesAreConditional(t *testing.T) {
	server := admintest.Start(t)
	send := func(request, headerName, value string) (status int, etag string) {
		body := formatLadder(lowestJSON)
		if strings.HasPrefix(request, "DELETE") {
			body = ""
		}
		status, etag, _ = sendWithHeader(t, server, http.Header{"Authorization": {"Bearer " + admintest.Token}, headerName: {value}}, request+" /v1/ladders/a", body)
		return status, etag
	}
	requireStatus := func(expected int, request, headerName, value string) (etag string) {
		status, etag := send(request, headerName, value)
		require.Equal(t, expected, status, "%s with %s: %s", request, headerName, value)
		return etag
	}
	first := requireStatus(201, "PUT", "If-None-Match", "*")
	requireStatus(412, "PUT", "If-None-Match", "*")
	second := requireStatus(200, "PUT", "If-Match", first)
	requireStatus(412, "PUT", "If-Match", first)
	requireStatus(412, "DELETE", "If-Match", first)
	requireStatus(204, "DELETE", "If-Match", second)
	requireStatus(201, "PUT", "If-None-Match", "*")
	requireStatus(412, "DELETE", "If-Match", first)
}

func TestBackupRestoresLaddersBeforeTheirChannels(t *testing.T) {
	source, target := admintest.Start(t), admintest.Start(t)
	sendRequest(t, source, admintest.Token, "PUT /v1/ladders/large", formatLadder(lowestJSON, fullHDJSON, audioJSON))
	sendRequest(t, source, admintest.Token, "PUT /v1/channels/a", `{"ladder": "large"}`)
	_, backup := sendRequest(t, source, admintest.Token, "GET /v1/backup", "")
	status, body := sendRequest(t, target, admintest.Token, "POST /v1/restore", strings.Replace(backup, `"width":284`, `"width":0`, 1))
	require.Equal(t, http.StatusBadRequest, status, body)
	status, body = sendRequest(t, admintest.Start(t), admintest.Token, "POST /v1/restore", strings.Replace(backup, `"width":284`, `"width":640`, 1))
	require.Equal(t, http.StatusOK, status, "the default ladder has become smaller since the ladder's creation: %s", body)
	require.Contains(t, body, "larger than the default ladder's")
	status, body = sendRequest(t, target, admintest.Token, "POST /v1/restore", backup)
	require.Equal(t, http.StatusOK, status, body)
	require.Equal(t, source.Registry.GetLadder("large"), target.Registry.GetLadder("large"))
	_, body = sendRequest(t, target, admintest.Token, "GET /v1/channels/a", "")
	require.Contains(t, body, `"ladder":"large"`)
}

func TestNoChannelGetsALadderThatIsBeingDeleted(t *testing.T) {
	server := admintest.Start(t)
	for index := range 20 {
		name := fmt.Sprint("name", index)
		sendRequest(t, server, admintest.Token, "PUT /v1/ladders/"+name, formatLadder(lowestJSON))
		var putErr, deleteErr error
		var writes sync.WaitGroup
		writes.Go(func() {
			_, putErr = server.Registry.PutChannel(t.Context(), name, registry.ChannelUpdate{Ladder: &name})
		})
		writes.Go(func() { deleteErr = server.Registry.DeleteLadder(t.Context(), name, registry.Precondition{}) })
		writes.Wait()
		require.NotEqual(t, putErr == nil, deleteErr == nil, "put: %v; delete: %v", putErr, deleteErr)
	}
}
