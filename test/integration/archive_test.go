package integration

import (
	"encoding/json"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// releaseState is what a release answered before it was stopped. It is stored in the archive.
type releaseState struct {
	Backup                                                     map[string]any
	StreamKey, RotatedKey, BannedKey, AdminToken, RevokedToken string
	SegmentPaths                                               []string
	SegmentChecksums                                           []uint64
}

// With one member, and every server stopped gracefully, the archive names no address that would be dialled.
const releaseMemberCount = 1

// Each archive holds the data directories of three servers, as a release wrote them.
func TestDataOfEarlierReleasesOpens(t *testing.T) {
	t.Parallel()
	archives, err := filepath.Glob("testdata/releases/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			directory := t.TempDir()
			testenv.RunProgram(t, "tar", "--extract", "--file", archive, "--directory", directory)
			c := startCluster(t, localcluster.Options{Directory: directory, MemberCount: releaseMemberCount})
			var state releaseState
			require.NoError(t, json.Unmarshal([]byte(c.readFile(c.getPath("state.json"))), &state))
			baseURL := c.GetServers()[1].URL

			expected := maps.Clone(state.Backup)
			expected["version"] = float64(registry.BackupVersion)
			require.Equal(t, expected, c.readBackup())
			require.Equal(t, http.StatusOK, c.fetchURL(baseURL+"/v1/pools", "Authorization", "Bearer "+state.AdminToken).status)
			require.Equal(t, http.StatusUnauthorized, c.fetchURL(baseURL+"/v1/pools", "Authorization", "Bearer "+state.RevokedToken).status)
			require.Equal(t, http.StatusUnauthorized, c.sendSegment(baseURL, "finals", state.RotatedKey, 0).status)
			require.Equal(t, http.StatusGone, c.sendSegment(baseURL, "banned", state.BannedKey, 0).status)

			savedCount := len(state.SegmentPaths)
			c.uploadSegment(baseURL, "finals", state.StreamKey, savedCount) // The broadcast continues.
			require.Equal(t, state.SegmentPaths, c.waitForSegments(baseURL, "finals", savedCount+1)[:savedCount])
			require.Equal(t, state.SegmentChecksums, c.fetchChecksums(baseURL, state.SegmentPaths))
			c.waitForLatestFormat()

			backup, err := json.Marshal(state.Backup)
			require.NoError(t, err)
			empty := startCluster(t, localcluster.Options{})
			empty.runCommand("restore", empty.writeFile("backup.json", string(backup)))
			restored := empty.readBackup()
			require.Equal(t, state.Backup["channels"], restored["channels"])
			require.Equal(t, state.Backup["pools"], restored["pools"])
			require.Subset(t, restored["tokens"], state.Backup["tokens"])
			empty.uploadSegment(empty.GetURLs()[0], "finals", state.StreamKey, 0)
		})
	}
}

func TestWriteReleaseArchive(t *testing.T) {
	requireReleaseBinary(t)
	c := startCluster(t, localcluster.Options{Binary: *releaseBinary, OmitsDefaults: true, MemberCount: releaseMemberCount})
	servers, ctx := c.GetServers(), t.Context()
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	createToken := func(request admin.TokenRequest) admin.CreatedToken {
		token, err := c.Admin.CreateToken(ctx, request)
		require.NoError(t, err)
		return token
	}
	state := releaseState{RotatedKey: c.createChannel("finals"), StreamKey: c.createChannel("finals"), BannedKey: c.createChannel("banned")}
	c.createChannel("deleted")
	require.NoError(t, c.Admin.DeleteChannel(ctx, "deleted"))
	requireSuccess(c.Admin.PutChannel(ctx, "finals", registry.ChannelUpdate{Viewers: new(12_345), Priority: new(2)}))
	requireSuccess(c.Admin.PutChannel(ctx, "banned", registry.ChannelUpdate{Disabled: new(true)}))
	createToken(admin.TokenRequest{Role: "join", Pool: "runners", Description: "expires", ExpiresIn: "876000h"})
	requireSuccess(c.Admin.SetPoolDisabled(ctx, "runners", true))
	revoked := createToken(admin.TokenRequest{Role: "admin"})
	require.NoError(t, c.Admin.RevokeToken(ctx, revoked.ID))
	state.AdminToken, state.RevokedToken = createToken(admin.TokenRequest{Role: "admin"}).Secret, revoked.Secret
	for index := range 2 {
		c.uploadSegment(servers[index].URL, "finals", state.StreamKey, index)
	}
	state.Backup, state.SegmentPaths = c.readBackup(), c.waitForSegments(servers[0].URL, "finals", 2)
	state.SegmentChecksums = c.fetchChecksums(servers[0].URL, state.SegmentPaths)

	names := []string{"state.json", "cluster.id", "cluster.secret", "admin.token", "join.token"}
	for _, server := range slices.Backward(servers) {
		require.NoError(t, server.Stop(ctx))
		names = append(names, server.Name)
	}
	encoded, err := json.Marshal(state)
	require.NoError(t, err)
	c.writeFile("state.json", string(encoded))
	archive := filepath.Join("testdata/releases", filepath.Base(*releaseBinary)+".tar.gz")
	sparseCopy := t.TempDir() // The logs are preallocated, and tar omits only holes.
	testenv.RunProgram(t, "cp", "--archive", "--sparse=always", c.directory+"/.", sparseCopy)
	testenv.RunProgram(t, "tar", append([]string{"--create", "--gzip", "--sparse", "--file", archive, "--directory", sparseCopy}, names...)...)
}

// readBackup returns the whole registry, without the time of the backup and what earlier releases omitted.
func (c *testCluster) readBackup() (backup map[string]any) {
	encoded, err := c.Admin.CreateBackup(c.t.Context())
	require.NoError(c.t, err)
	require.NoError(c.t, json.Unmarshal(encoded, &backup))
	for _, field := range []string{"created_at", "channel_origins", "cluster_secret_fingerprint", "usage"} {
		delete(backup, field)
	}
	return backup
}

func (c *testCluster) fetchChecksums(baseURL string, paths []string) (checksums []uint64) {
	for _, path := range paths {
		segment := c.fetchURL(baseURL + path)
		require.Equal(c.t, http.StatusOK, segment.status, segment.body)
		checksums = append(checksums, object.ComputeChecksum([]byte(segment.body)))
	}
	return checksums
}
