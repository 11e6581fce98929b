package virtual

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/bucket/s3test"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// putUnconditionally returns the status of an admin write without If-Match.
func putUnconditionally(c *Cluster, path, body string) int {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPut, c.Servers[0].URL+path, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+adminToken)
	response, err := c.HTTPClient.Do(request)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	return response.StatusCode
}

func TestWriteThatLoosensAccessNeedsAPrecondition(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		for _, test := range []struct {
			path, body     string
			expectedStatus int
		}{
			{"/v1/channels/news", `{"playback_policy": "public"}`, http.StatusCreated},
			{"/v1/channels/news", `{"playback_policy": "public"}`, http.StatusOK},
			{"/v1/channels/news", `{"open_saved_media": true}`, http.StatusPreconditionRequired},
			{"/v1/channels/news", `{"playback_policy": "signed"}`, http.StatusOK},
			{"/v1/channels/news", `{"playback_policy": "public"}`, http.StatusPreconditionRequired},
			{"/v1/channels/news", `{"open_saved_media": true}`, http.StatusBadRequest},
			{"/v1/settings", `{"allow_direct_playback": "default"}`, http.StatusOK},
			{"/v1/settings", `{"allow_direct_playback": false}`, http.StatusOK},
			{"/v1/settings", `{"allow_direct_playback": true}`, http.StatusPreconditionRequired},
			{"/v1/settings", `{"allow_direct_playback": "default"}`, http.StatusPreconditionRequired},
		} {
			require.Equal(t, test.expectedStatus, putUnconditionally(c, test.path, test.body), test.body)
		}
		updateSettings(c, registry.Settings{"allow_direct_playback": "true"})
	})
}

func (a *archiveCluster) setPolicy(policy channel.PlaybackPolicy) {
	a.updateChannel(registry.ChannelUpdate{PlaybackPolicy: &policy})
	time.Sleep(2 * time.Second)
}

func (a *archiveCluster) cutClip(request archive.ClipRequest) archive.Summary {
	clip, err := a.Admin.CreateClip(a.t.Context(), "news", request)
	require.NoError(a.t, err)
	return clip
}

// requireAccess checks the items' playlists and first segments without a token, and with one.
func (a *archiveCluster) requireAccess(anonymousStatus int, items ...archive.Summary) {
	a.t.Helper()
	directory, _ := createPlaybackToken(a.Cluster, "1h")
	for _, item := range items {
		current, err := a.Admin.GetRecording(a.t.Context(), item.ID)
		require.NoError(a.t, err)
		require.Equal(a.t, anonymousStatus == http.StatusForbidden, current.Signed)
		itemPath := "r~" + item.ID + "/"
		playlist := requireStatusEverywhere(a.Cluster, http.StatusOK, directory+itemPath+"source/index.m3u8")
		for _, file := range []string{"master.m3u8", "source/index.m3u8", regexp.MustCompile(`segments/.*`).FindString(playlist)} {
			requireStatusEverywhere(a.Cluster, http.StatusOK, directory+itemPath+file)
			requireStatusEverywhere(a.Cluster, anonymousStatus, "/hls/news/"+itemPath+file, "/hls/news/t~invalid/"+itemPath+file)
		}
	}
}

func TestRecordingsOfASignedPeriodStaySigned(t *testing.T) {
	t.Parallel()
	var backup []byte
	var streamKey string
	var public, signed []archive.Summary
	s3 := new(s3test.Memory)
	testWithBucket(t, Options{}, s3, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		var recordings []archive.Summary
		for count, policy := range []channel.PlaybackPolicy{channel.PlaybackPublic, channel.PlaybackSigned, channel.PlaybackPublic} {
			a.setPolicy(policy)
			if policy == channel.PlaybackSigned {
				a.requireAccess(http.StatusForbidden, recordings...)
			}
			a.startBroadcast(string(rune('a'+count)), 2)()
			recordings = a.waitUntilReady(catalog.KindRecording, count+1)
			time.Sleep(30 * time.Second)
		}
		cutClip := func(parent archive.Summary) archive.Summary {
			return a.cutClip(archive.ClipRequest{DurationSeconds: 4, Recording: parent.ID})
		}
		public = []archive.Summary{recordings[0], recordings[2], cutClip(recordings[0]), cutClip(recordings[2])}
		signed = []archive.Summary{recordings[1], cutClip(recordings[1])}
		a.requireAccess(http.StatusOK, public...)
		a.requireAccess(http.StatusForbidden, signed...)
		var err error
		backup, err = a.Admin.CreateBackup(t.Context())
		require.NoError(t, err)
		streamKey = a.streamKey

		a.updateChannel(registry.ChannelUpdate{OpenSavedMedia: true})
		time.Sleep(2 * time.Second)
		a.requireAccess(http.StatusOK, signed...)
	})
	testWithBucket(t, Options{}, s3, func(t *testing.T, a *archiveCluster) {
		a.updateChannel(registry.ChannelUpdate{StreamKey: &streamKey})
		_, err := a.Admin.RestoreBackup(t.Context(), backup, registry.RestoreOptions{OnConflict: registry.ConflictOverwrite})
		require.NoError(t, err)
		signed = append(signed, a.cutClip(archive.ClipRequest{DurationSeconds: 4, Recording: signed[0].ID}))
		a.requireAccess(http.StatusOK, public...)
		a.requireAccess(http.StatusForbidden, signed...)

		a.updateChannel(registry.ChannelUpdate{OpenSavedMedia: true})
		time.Sleep(2 * time.Second)
		a.requireAccess(http.StatusOK, signed...)
	})
}

func TestOnlyAuthorizedClientsPassAStartingServerOrAWitness(t *testing.T) {
	t.Parallel()
	secretPath := filepath.Join(t.TempDir(), "origin.secret")
	require.NoError(t, os.WriteFile(secretPath, []byte("origin-secret-of-the-test"), 0o600))
	Test(t, Options{Configure: func(c *config.Config) {
		c.Secrets.OriginSecretFile, c.AllowDirectPlayback = secretPath, true
		if c.MetadataOnly = c.Name[1] == '3'; c.MetadataOnly {
			c.MasterListsGaps = true
		}
	}}, func(t *testing.T, c *Cluster) {
		restarted := c.Servers[1]
		status, _ := c.FetchURL(restarted.URL+"/watch/news", time.Second)
		require.Equal(t, http.StatusOK, status)
		requireStatusEverywhere(c, http.StatusForbidden, "/metrics")

		c.WaitUntil("the status has the witness's setting", func() bool { return len(c.GetStatus().SettingConflicts) == 1 })
		updateSettings(c, registry.Settings{"allow_direct_playback": "false", "master_lists_gaps": "false"})
		time.Sleep(2 * time.Second)
		require.Empty(t, c.GetStatus().SettingConflicts, "the witness applies the overrides")

		restarted.Stop()
		heal := PeerPartition.Inject(c, restarted)
		restarted.Start()
		time.Sleep(time.Second)
		status, _ = c.FetchURL(restarted.URL+"/watch/news", time.Second)
		require.Equal(t, http.StatusServiceUnavailable, status)
		heal()
	})
}

// The channel becomes public just after a source is saved, so its renditions and its thumbnail are written later.
func TestLiveMediaOfASignedPeriodStaysSigned(t *testing.T) {
	t.Parallel()
	for _, mode := range []channel.LatencyMode{channel.LatencyStandard, channel.LatencyLow} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				c.StartLoad(Load{Duration: time.Minute, ChannelCount: 1, WorkerCount: 8})
				streamKey := setLatencyMode(c, mode)
				setSignedPolicy(c)
				directory, _ := createPlaybackToken(c, "1h")
				primaryEncoder.startEncoder(c, c.Servers[0], "news", streamKey, time.Hour)
				const signedCount = 3
				c.WaitUntil("the signed sources are saved", func() bool {
					detail, err := c.Admin.GetChannel(t.Context(), "news")
					return err == nil && len(detail.Segments) >= signedCount
				})
				_, err := c.Admin.PutChannel(t.Context(), "news", registry.ChannelUpdate{PlaybackPolicy: new(channel.PlaybackPublic)})
				require.NoError(t, err)
				time.Sleep(2 * time.Second)
				response, err := c.HTTPClient.Head(c.Servers[0].URL + "/hls/news/thumbnail.jpg")
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.NotRegexp(t, fmt.Sprintf(`-[0-%d]"`, signedCount-1), response.Header.Get("ETag"), "it ends with the picture's sequence number")
				requireStatusEverywhere(c, http.StatusOK, directory+"thumbnail.jpg")
				for _, match := range partPattern.FindAllStringSubmatch(requireStatusEverywhere(c, http.StatusOK, "/hls/news/160p30/index.m3u8"), 2) {
					if match[1] != "" {
						requireStatusEverywhere(c, http.StatusForbidden, "/hls/news/160p30/"+match[1], "/hls/news/source/"+match[1])
						requireStatusEverywhere(c, http.StatusOK, directory+"160p30/"+match[1])
					}
				}

				time.Sleep(11 * time.Second)
				for _, name := range []string{"source", "160p30"} {
					playlist := requireStatusEverywhere(c, http.StatusOK, "/hls/news/"+name+"/index.m3u8")
					require.NotContains(t, playlist, "#EXT-X-GAP")
					segments := regexp.MustCompile(`segments/.*`).FindAllString(playlist, -1)
					for _, segment := range segments[:signedCount] {
						requireStatusEverywhere(c, http.StatusForbidden, "/hls/news/"+segment)
						requireStatusEverywhere(c, http.StatusOK, directory+segment)
					}
					requireStatusEverywhere(c, http.StatusOK, "/hls/news/"+segments[len(segments)-1], "/hls/news/thumbnail.jpg")
				}
			})
		})
	}
}

func TestBroadcastThatBecomesPublicContinuesInAPublicRecording(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.setPolicy(channel.PlaybackSigned)
		finish := a.startBroadcast("first", 8)
		time.Sleep(9 * time.Second)
		signed := []archive.Summary{a.cutClip(archive.ClipRequest{DurationSeconds: 4})}
		a.setPolicy(channel.PlaybackPublic)
		requireStatusEverywhere(a.Cluster, http.StatusForbidden, "/hls/news/rewind.m3u8")
		time.Sleep(10 * time.Second)
		rewind := requireStatusEverywhere(a.Cluster, http.StatusOK, "/hls/news/rewind.m3u8")
		signed = append(signed, a.cutClip(archive.ClipRequest{DurationSeconds: 16}))
		public := a.cutClip(archive.ClipRequest{DurationSeconds: 12})
		finish()
		recordings := a.waitUntilReady(catalog.KindRecording, 2)
		require.Contains(t, rewind, recordings[0].ID)
		a.requireSources(recordings[0], a.saved[3:])
		a.requireAccess(http.StatusOK, recordings[0], public)
		a.requireAccess(http.StatusForbidden, append(signed, recordings[1])...)
	})
}

// A server learns of most revisions only from its heartbeats.
func TestSegmentThatFollowsTheChangeToPublicNeedsNoToken(t *testing.T) {
	t.Parallel()
	testWithArchive(t, Options{}, func(_ *testing.T, a *archiveCluster) {
		a.setRecord(true)
		a.setPolicy(channel.PlaybackSigned)
		a.updateChannel(registry.ChannelUpdate{PlaybackPolicy: new(channel.PlaybackPublic)})
		a.startBroadcast("first", 2)()
		playlist := requireStatusEverywhere(a.Cluster, http.StatusOK, "/hls/news/source/index.m3u8")
		requireStatusEverywhere(a.Cluster, http.StatusOK, "/hls/news/"+regexp.MustCompile(`segments/.*`).FindString(playlist))
		a.requireAccess(http.StatusOK, a.waitUntilReady(catalog.KindRecording, 1)...)
	})
}

// The second backup is of a channel without signed periods, whose items have the mark.
func TestTokenOpensSignedRecordingsOfAPublicChannelAfterRestores(t *testing.T) {
	t.Parallel()
	var backup []byte
	var streamKey, playlistPath string
	s3 := new(s3test.Memory)
	for count := range 3 {
		testWithBucket(t, Options{}, s3, func(t *testing.T, a *archiveCluster) {
			if count == 0 {
				a.setRecord(true)
				a.setPolicy(channel.PlaybackSigned)
				a.startBroadcast("first", 2)()
				directory, _ := createPlaybackToken(a.Cluster, "1h")
				streamKey, playlistPath = a.streamKey, directory+"r~"+a.waitUntilReady(catalog.KindRecording, 1)[0].ID+"/master.m3u8"
				a.setPolicy(channel.PlaybackPublic)
			} else {
				a.updateChannel(registry.ChannelUpdate{StreamKey: &streamKey})
				_, err := a.Admin.RestoreBackup(t.Context(), backup, registry.RestoreOptions{OnConflict: registry.ConflictOverwrite})
				require.NoError(t, err)
				time.Sleep(2 * time.Second)
			}
			requireStatusEverywhere(a.Cluster, http.StatusOK, playlistPath)
			var err error
			backup, err = a.Admin.CreateBackup(t.Context())
			require.NoError(t, err)
		})
	}
}
