package virtual

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

func setSignedPolicy(c *Cluster) {
	_, err := c.Admin.PutChannel(c.t.Context(), "news", registry.ChannelUpdate{PlaybackPolicy: new(channel.PlaybackSigned)})
	require.NoError(c.t, err)
}

func createPlaybackToken(c *Cluster, lifetime string) (directory, keyID string) {
	token, err := c.Admin.CreatePlaybackToken(c.t.Context(), "news", admin.PlaybackTokenRequest{ExpiresIn: &lifetime})
	require.NoError(c.t, err)
	return strings.TrimSuffix(token.PlaylistURL, "master.m3u8"), token.KeyID
}

func requireStatusEverywhere(c *Cluster, expected int, paths ...string) (body string) {
	c.t.Helper()
	for _, path := range paths {
		for _, s := range c.Servers {
			var status int
			status, body = c.FetchURL(s.URL+path, 20*time.Second)
			require.Equal(c.t, expected, status, "%s: %s", path, body)
		}
	}
	return body
}

func TestSignedChannelNeedsAValidToken(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		startStream(c, c.Servers[0], "news", createChannel(c, "news"), 20)
		setSignedPolicy(c)
		time.Sleep(15 * time.Second)
		directory, firstKeyID := createPlaybackToken(c, "1h")
		playlist := requireStatusEverywhere(c, http.StatusOK, directory+"master.m3u8", directory+"source/index.m3u8")
		segment := regexp.MustCompile(`segments/([\w-]+)\.ts`).FindStringSubmatch(playlist)
		requireStatusEverywhere(c, http.StatusOK, directory+segment[0])
		requireStatusEverywhere(c, http.StatusForbidden, "/hls/news/master.m3u8", "/hls/news/source/index.m3u8", "/hls/news/"+segment[0])

		lobby, err := c.Admin.PutChannel(t.Context(), "lobby", registry.ChannelUpdate{})
		require.NoError(t, err)
		ref, err := object.ParseToken(segment[1])
		require.NoError(t, err)
		ref.Channel, err = channel.ParseID(lobby.ID)
		require.NoError(t, err)
		requireStatusEverywhere(c, http.StatusNotFound, "/hls/lobby/"+segment[0], "/hls/lobby/segments/"+string(ref.AppendToken(nil))+".ts")

		// A new key works at once, and signs the cluster's later tokens.
		key, err := c.Admin.CreateSigningKey(t.Context(), admin.SigningKeyRequest{})
		require.NoError(t, err)
		privateKey, err := jwt.ParseECPrivateKeyFromPEM([]byte(key.PrivateKey))
		require.NoError(t, err)
		siteToken := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{"sub": "news", "exp": time.Now().Add(time.Hour).Unix()})
		siteToken.Header["kid"] = key.ID
		text, err := siteToken.SignedString(privateKey)
		require.NoError(t, err)
		requireStatusEverywhere(c, http.StatusOK, "/hls/news/t~"+text+"/master.m3u8")
		expiring, secondKeyID := createPlaybackToken(c, "10s")
		require.Equal(t, key.ID, secondKeyID)

		backup, err := c.Admin.CreateBackup(t.Context())
		require.NoError(t, err)
		require.NotContains(t, string(backup), "PRIVATE")
		require.NoError(t, c.Admin.RevokeSigningKey(t.Context(), firstKeyID))
		_, err = c.Admin.RestoreBackup(t.Context(), backup, registry.RestoreOptions{OnConflict: registry.ConflictOverwrite})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		requireStatusEverywhere(c, http.StatusForbidden, directory+"master.m3u8")
		requireStatusEverywhere(c, http.StatusOK, expiring+"master.m3u8")
		time.Sleep(9 * time.Second)
		require.Contains(t, requireStatusEverywhere(c, http.StatusForbidden, expiring+"master.m3u8"), "expired")

		directory, _ = createPlaybackToken(c, "1h")
		require.NoError(t, c.Admin.DeleteChannel(t.Context(), "news"))
		setSignedPolicy(c)
		require.Contains(t, requireStatusEverywhere(c, http.StatusForbidden, directory+"master.m3u8"), "channel_id")
	})
}

func TestPlaybackTokensOutlastRestoresIntoOtherClusters(t *testing.T) {
	t.Parallel()
	var backup []byte
	var paths []string
	for range 3 {
		Test(t, Options{}, func(t *testing.T, c *Cluster) {
			options := registry.RestoreOptions{OnConflict: registry.ConflictFail}
			if backup == nil {
				setSignedPolicy(c)
			} else {
				_, err := c.Admin.RestoreBackup(t.Context(), []byte(strings.Replace(string(backup), `"news":["`, `"news":["x`, 1)), options)
				require.ErrorContains(t, err, `playback_ids["news"]`)
				_, err = c.Admin.RestoreBackup(t.Context(), backup, options)
				require.NoError(t, err)
			}
			directory, _ := createPlaybackToken(c, "1h")
			paths = append(paths, directory+"master.m3u8")
			time.Sleep(2 * time.Second)
			require.Contains(t, requireStatusEverywhere(c, http.StatusNotFound, paths...), "offline")
			var err error
			backup, err = c.Admin.CreateBackup(t.Context())
			require.NoError(t, err)

			require.NoError(t, c.Admin.DeleteChannel(t.Context(), "news"))
			setSignedPolicy(c)
			time.Sleep(2 * time.Second)
			_, err = c.Admin.RestoreBackup(t.Context(), backup, registry.RestoreOptions{OnConflict: registry.ConflictSkip})
			require.NoError(t, err)
			require.Contains(t, requireStatusEverywhere(c, http.StatusForbidden, paths...), "channel_id", "the name belongs to another broadcaster")
		})
	}
}

func TestIsolatedServerDoesNotServeAChannelThatBecameSigned(t *testing.T) {
	t.Parallel()
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		startStream(c, c.Servers[0], "news", createChannel(c, "news"), 20)
		time.Sleep(15 * time.Second)
		path := "/hls/news/" + regexp.MustCompile(`segments/.*`).FindString(requireStatusEverywhere(c, http.StatusOK, "/hls/news/source/index.m3u8"))
		requireStatusEverywhere(c, http.StatusOK, path)
		isolated := c.Servers[2]
		heal := PeerPartition.Inject(c, isolated)
		setSignedPolicy(c)
		time.Sleep(2 * time.Second)
		for _, path := range []string{path, "/hls/news/cache-scope"} {
			status, _ := c.FetchURL(isolated.URL+path, 20*time.Second)
			require.Equal(t, http.StatusServiceUnavailable, status, path)
		}
		heal()
		c.WaitUntilRepaired()
		requireStatusEverywhere(c, http.StatusForbidden, path)
	})
}
