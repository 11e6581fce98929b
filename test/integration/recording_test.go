package integration

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

func TestRecordingClipAndEvidenceAfterTheOwnerCrashed(t *testing.T) {
	t.Parallel()
	document, receiver, archiveDirectory := loadOpenAPIDocument(t), startReceiver(t), t.TempDir()
	c := startCluster(t, localcluster.Options{TLS: true}, receiver.configureServer, func(c *config.Config) { c.Archive.URL = config.FormatDirectoryURL(archiveDirectory) })
	streamKey := c.createChannel("match")
	c.runCommand("channel", "update", "match", "--record")
	detail, err := c.Admin.GetChannel(t.Context(), "match")
	require.NoError(t, err)
	id, err := channel.ParseID(detail.ID)
	require.NoError(t, err)
	owner := c.findServer("a server owns the channel", func(s *localcluster.Server) bool {
		return slices.Contains(c.getServerStatus(s).Shards, id.GetShard(c.getStatus().ShardCount))
	})
	baseURL := c.findServer("another server exists", func(s *localcluster.Server) bool { return s != owner }).URL
	send := func(method, target, body, token string) (received response) {
		c.waitUntil("the server is available", func() bool {
			received = c.sendRequest(method, baseURL+target, body, "Authorization", "Bearer "+token, "Content-Type", "video/mp2t")
			return received.status != http.StatusServiceUnavailable
		})
		require.Less(t, received.status, http.StatusMultipleChoices, "%s %s: %.200s", method, target, received.body)
		return received
	}
	callRoute := func(method, route, body, id string) []byte {
		received := send(method, strings.NewReplacer("{channel}", "match", "{id}", id).Replace(route), body, c.AdminToken)
		document.requireResponse(t, method, route, received)
		return []byte(received.body)
	}

	var segments []string
	for index := range int64(3) {
		segments = append(segments, string(mpegtstest.NewSegment(t, index, 100)))
		send(http.MethodPut, fmt.Sprint("/v1/ingest/match/first/", index), segments[index], streamKey)
		if index == 1 {
			owner.Kill()
		}
	}
	send(http.MethodDelete, "/v1/ingest/match/first", "", streamKey)
	ready := c.waitForEvent(receiver, "match", channel.EventRecordingReady).Recording
	require.Equal(t, 12.0, ready.DurationSeconds)
	require.Contains(t, string(callRoute(http.MethodGet, "/v1/channels/{channel}/recordings", "", "")), `"state":"ready"`)
	directory := path.Dir(ready.PlaylistURL)
	require.Contains(t, send(http.MethodGet, ready.PlaylistURL, "", "").body, "\nsource/filled.m3u8\n")
	for sequence, expected := range segments {
		require.True(t, expected == send(http.MethodGet, fmt.Sprintf("%s/segments/%d-source.ts", directory, sequence), "", "").body, "segment %d has other bytes", sequence)
	}
	audio, err := mpegts.ExtractAudio([]byte(segments[1]))
	require.NoError(t, err)
	require.True(t, string(audio) == send(http.MethodGet, directory+"/segments/audio.1-source.ts", "", "").body, "audio has other bytes")

	var clip archive.Summary
	require.NoError(t, json.Unmarshal(callRoute(http.MethodPost, "/v1/channels/{channel}/clips", `{"recording": "`+ready.ID+`", "start_seconds": 4, "duration_seconds": 8}`, ""), &clip))
	file := send(http.MethodGet, clip.MP4URL, "", "").body
	var presentation pmp4.Presentation
	require.NoError(t, presentation.Unmarshal(bytes.NewReader([]byte(file))))
	require.Len(t, presentation.Tracks[0].Samples, 8*60)
	partial := c.fetchURL(baseURL+clip.MP4URL, "Range", "bytes=100-199")
	require.Equal(t, []any{http.StatusPartialContent, "video/mp4", file[100:200]}, []any{partial.status, partial.header.Get("Content-Type"), partial.body})
	require.Contains(t, string(callRoute(http.MethodGet, "/v1/channels/{channel}/clips", "", "")), clip.ID)
	require.Contains(t, string(callRoute(http.MethodGet, "/v1/backup", "", "")), clip.ID)
	require.Contains(t, string(callRoute(http.MethodGet, "/v1/status", "", "")), "spool_limit_bytes")

	c.runCommand("channel", "disable", "match")
	var page struct{ Evidence []archive.Summary }
	c.waitUntil("the ban has evidence", func() bool {
		require.NoError(t, json.Unmarshal(callRoute(http.MethodGet, "/v1/channels/{channel}/evidence", "", ""), &page))
		return len(page.Evidence) == 1
	})
	c.runCommand("recording", "export", page.Evidence[0].ID, c.getPath("evidence.ts"))
	require.True(t, strings.Join(segments, "") == c.readFile(c.getPath("evidence.ts")), "evidence has other bytes")
	require.True(t, file == string(callRoute(http.MethodGet, "/v1/recordings/{id}/clip.mp4", "", clip.ID)), "export has other bytes")
	callRoute(http.MethodGet, "/v1/recordings/{id}", "", ready.ID)
	c.runCommand("recording", "delete", ready.ID)
	require.JSONEq(t, `{"clips": []}`, string(callRoute(http.MethodGet, "/v1/channels/{channel}/clips", "", "")))
}
