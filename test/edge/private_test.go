package edge

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/delivery/origin"
	"github.com/pocket-arena/sparecast/internal/delivery/playbacktoken"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const privateContent = "private content"

var (
	privateRef     = object.Ref{Key: object.Key{Channel: 1, Nonce: 1}, Size: len(privateContent)}
	privateSegment = "segments/" + string(privateRef.AppendToken(nil)) + ".ts"
	privateFiles   = []string{
		"master.m3u8", "source/filled.m3u8", "source/filled.m3u8?_HLS_msn=1", "source/filled.m3u8?_HLS_msn=1&_HLS_part=0", "source/b1-1.0.ts", privateSegment,
		"rewind.m3u8", "r~1/source/filled.m3u8", "r~1/segments/0-source.ts", "r~1/clip.mp4",
	}
)

// privateSite is nginx before the real origin, whose backend has the channels "finals" and the public "lobby".
type privateSite struct {
	origin.Playlists // The methods that no test reaches.

	t                  *testing.T
	address, directory string
	key                *ecdsa.PrivateKey
	finals             atomic.Pointer[channel.Channel]
	revokedKeys        sync.Map
	deletedItems       sync.Map
	failsChecks        atomic.Bool
	// intercept, if set, gets each request of an origin first, and reports whether it has answered.
	intercept         atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	mediaRequestCount atomic.Int64
}

func startPrivateSite(t *testing.T, sitePath string, policy channel.PlaybackPolicy) *privateSite {
	t.Parallel()
	s := &privateSite{t: t, directory: t.TempDir()}
	s.setChannel(1, policy)
	var err error
	s.key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	o, err := origin.New(origin.Options{
		Ladder: media.NewDefaultLadder(), MaxConnections: 100, MaxRequests: 100, MaxSegmentBytes: 1 << 20, MaxHeapBytes: 1 << 30,
		Registry: s, Playlists: s, Objects: s, Pacer: admission.NewPacer(1), Membership: s,
	})
	require.NoError(t, err)
	o.SetArchive(s)
	mux := http.NewServeMux()
	o.RegisterRoutes(mux)
	s.address = startNginx(t, sitePath, s.directory, func(w http.ResponseWriter, r *http.Request) {
		if intercept := s.intercept.Load(); intercept != nil && (*intercept)(w, r) {
			return
		}
		if !strings.HasSuffix(r.URL.Path, "/cache-scope") {
			s.mediaRequestCount.Add(1)
		} else if s.failsChecks.Load() {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		origin.ExtractToken(mux).ServeHTTP(w, r)
	})
	return s
}

func (s *privateSite) setChannel(id channel.ID, policy channel.PlaybackPolicy) {
	s.finals.Store(&channel.Channel{ID: id, Name: "finals", Features: channel.Features{PlaybackPolicy: policy}})
}

func (s *privateSite) GetView() (*cluster.View, <-chan struct{}) {
	return &cluster.View{HasQuorum: true}, nil
}

func (s *privateSite) FindChannel(_ context.Context, name string) (channel.Channel, error) {
	if name == "finals" {
		return *s.finals.Load(), nil
	}
	return channel.Channel{ID: 9, Name: "lobby"}, nil
}

func (s *privateSite) GetTime() time.Time { return time.Now() }

func (s *privateSite) FindSigningKey(_ context.Context, id string) (*ecdsa.PublicKey, error) {
	if _, isRevoked := s.revokedKeys.Load(id); isRevoked {
		return nil, nil
	}
	return &s.key.PublicKey, nil
}

func (s *privateSite) IsLive(channel.ID) bool { return true }

func (s *privateSite) ReadPlaylist(context.Context, shard.Query) ([]byte, error) {
	return []byte(privateContent), nil
}

func (s *privateSite) WaitForPlaylist(context.Context, shard.Query, int64) ([]byte, error) {
	return []byte(privateContent), nil
}

func (s *privateSite) FindPart(context.Context, shard.PartQuery) (timeline.Piece, error) {
	return timeline.Piece{Object: privateRef, Size: privateRef.Size}, nil
}

func (s *privateSite) Read(context.Context, object.Ref) (*buffer.Buffer, error) {
	return buffer.Wrap([]byte(privateContent)), nil
}

func (s *privateSite) OpenFile(ctx context.Context, target channel.Channel, path string, _ bool) (origin.ArchivedFile, error) {
	id, _, _ := strings.Cut(strings.TrimPrefix(path, "r~"), "/")
	if err := s.CheckAccess(ctx, target, id); err != nil {
		return origin.ArchivedFile{}, err
	}
	if strings.HasSuffix(path, ".m3u8") {
		return origin.ArchivedFile{Playlist: []byte(privateContent)}, nil
	}
	return origin.ArchivedFile{Content: struct {
		io.ReadSeeker
		io.Closer
	}{strings.NewReader(privateContent), http.NoBody}}, nil
}

func (s *privateSite) CheckAccess(_ context.Context, _ channel.Channel, id string) error {
	if _, isDeleted := s.deletedItems.Load(id); isDeleted {
		return origin.NewNotFoundError("deleted")
	}
	return nil
}

// signDirectory returns the channel's directory under a new token.
func (s *privateSite) signDirectory(keyID string, expiry time.Time) string {
	token, err := playbacktoken.Sign(keyID, s.key, *s.finals.Load(), expiry)
	require.NoError(s.t, err)
	return "/hls/finals/t~" + token + "/"
}

func (s *privateSite) fetchPath(path string) (status int, cacheRule, body string) {
	request, err := http.NewRequest(http.MethodGet, "http://"+s.address+path, nil)
	require.NoError(s.t, err)
	request.Header.Set("Sparecast-Checks-Tokens", "1") // No header of a viewer has an effect.
	request.Header.Set("Sparecast-Key", "0000000000000001/hls/finals/"+privateSegment)
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response.StatusCode, response.Header.Get("Cache-Control"), string(data)
}

func (s *privateSite) requireServed(directory string) {
	for _, file := range privateFiles {
		_, cacheRule, body := s.fetchPath(directory + file)
		require.Equal(s.t, privateContent, body, file)
		require.Equal(s.t, strings.Contains(directory, "/t~"), strings.HasPrefix(cacheRule, "private, max-age="), "%s has %q", file, cacheRule)
	}
}

func (s *privateSite) requireRefused(directory string) {
	for _, file := range privateFiles {
		status, cacheRule, body := s.fetchPath(directory + file)
		require.Equal(s.t, []any{http.StatusForbidden, "no-store"}, []any{status, cacheRule}, directory+file)
		require.Contains(s.t, body, "playback token refused")
	}
}

func (s *privateSite) waitUntilRefused(directory string) {
	for _, file := range privateFiles {
		testenv.WaitUntil(s.t, time.Minute, file+" is refused", func() bool {
			status, _, _ := s.fetchPath(directory + file)
			return status == http.StatusForbidden
		})
	}
}

func getLateExpiry() time.Time { return time.Now().Add(time.Hour) }

func TestWarmCacheServesOnlyValidTokens(t *testing.T) {
	for name, sitePath := range map[string]string{"shipped": shippedEdgePath, "release 0.3.1": "testdata/sparecast-0.3.1.conf"} {
		t.Run(name, func(t *testing.T) {
			s := startPrivateSite(t, sitePath, channel.PlaybackSigned)
			valid := s.signDirectory("key", getLateExpiry())
			for _, refused := range []string{
				"/hls/finals/", "/hls/finals/t~/", "/hls/finals/t~x/", "/hls/%66inals/", "/hls/finals/t~0000000000000001/",
				valid[:len(valid)-4] + "/", s.signDirectory("key", time.Now().Add(-time.Second)),
			} {
				s.requireServed(valid)
				s.requireRefused(refused)
			}
			for _, directory := range []string{"/hls/lobby/", "/hls/lobby/../finals/", "/hls/finals//", "/hls/lobby/t~x/../../finals/", "/hls/lobby%2F..%2Ffinals/"} {
				_, _, body := s.fetchPath(directory + privateSegment)
				require.NotEqual(t, privateContent, body, directory)
			}
			s.failsChecks.Store(true)
			s.requireServed(s.signDirectory("key", getLateExpiry()))
			s.requireRefused("/hls/finals/t~y/")
		})
	}
}

func TestViewersWithTokensShareOneCopy(t *testing.T) {
	s := startPrivateSite(t, shippedEdgePath, channel.PlaybackSigned)
	var directory string
	for _, file := range []string{privateSegment, "source/b1-1.0.ts", "source/filled.m3u8"} {
		testenv.WaitUntil(t, time.Minute, "10 viewers get "+file+" from the cache", func() bool {
			previousCount := s.mediaRequestCount.Load()
			for range 10 {
				directory = s.signDirectory("key", getLateExpiry())
				_, _, body := s.fetchPath(directory + file)
				require.Equal(t, privateContent, body)
			}
			return s.mediaRequestCount.Load() == previousCount
		})
	}
	var log []byte
	testenv.WaitUntil(t, time.Minute, "the access log is written", func() bool {
		log, _ = os.ReadFile(filepath.Join(s.directory, "access.log"))
		return strings.Contains(string(log), "/hls/finals/t~-/source/filled.m3u8")
	})
	require.NotContains(t, string(log), "t~ey")
}

func TestTokenExpiresAtAWarmEdge(t *testing.T) {
	s := startPrivateSite(t, shippedEdgePath, channel.PlaybackSigned)
	expiry := time.Now().Add(4 * time.Second).Truncate(time.Second)
	expiring, valid := s.signDirectory("key", expiry), s.signDirectory("key", getLateExpiry())
	for ; time.Now().Before(expiry); time.Sleep(50 * time.Millisecond) {
		s.requireServed(valid)
		status, _, _ := s.fetchPath(expiring + privateSegment)
		require.True(t, status == http.StatusOK || !time.Now().Before(expiry), "status %d", status)
	}
	s.requireRefused(expiring)
}

// The edge still trusts the revoked token, so its requests share cache entries with the others.
func TestRefusalOfOneViewerIsNotStoredForOthers(t *testing.T) {
	s := startPrivateSite(t, shippedEdgePath, channel.PlaybackSigned)
	revoked, valid := s.signDirectory("old", getLateExpiry()), s.signDirectory("new", getLateExpiry())
	s.fetchPath(revoked + "source/index.m3u8")
	s.revokedKeys.Store("old", true)
	s.requireRefused(revoked)
	s.requireServed(valid)
	s.waitUntilRefused(revoked)
}

func TestCachedPublicMediaIsRefusedOnceTheChannelIsSigned(t *testing.T) {
	s := startPrivateSite(t, shippedEdgePath, "")
	s.requireServed("/hls/finals/")
	valid := s.signDirectory("key", getLateExpiry())
	s.requireServed(valid)
	_, _, body := s.fetchPath("/hls/finals/t~x/" + privateSegment)
	require.Equal(t, privateContent, body, "a public channel ignores a token")
	s.setChannel(1, channel.PlaybackSigned)
	s.requireServed(valid)
	s.waitUntilRefused("/hls/finals/")
	s.waitUntilRefused("/hls/finals/t~x/")
}

func TestTokenOfADeletedChannelGetsNothingOfItsSuccessor(t *testing.T) {
	s := startPrivateSite(t, shippedEdgePath, channel.PlaybackSigned)
	s.setChannel(2, channel.PlaybackSigned)
	former := s.signDirectory("key", getLateExpiry())
	s.fetchPath(former + "source/index.m3u8")
	s.setChannel(1, channel.PlaybackSigned)
	s.requireServed(s.signDirectory("key", getLateExpiry()))
	s.requireRefused(former)
}

func TestCachedMediaStaysHiddenAfterABanOrADeletion(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		policy channel.PlaybackPolicy
		change func(*channel.Channel)
	}{
		"public, ban lifted": {change: func(c *channel.Channel) { c.BanEndRevision = 5 }},
		"signed, ban lifted": {policy: channel.PlaybackSigned, change: func(c *channel.Channel) { c.BanEndRevision = 5 }},
		"public, restored":   {change: func(c *channel.Channel) { c.ID = 2 }},
		"public, recreated":  {change: func(c *channel.Channel) { c.ID, c.IsRecreated = 2, true }},
	} {
		t.Run(name, func(t *testing.T) {
			s, directory := startPrivateSite(t, shippedEdgePath, test.policy), "/hls/finals/"
			if test.policy == channel.PlaybackSigned {
				directory = s.signDirectory("key", getLateExpiry())
			}
			s.waitUntilCached(directory + privateSegment)
			changed := *s.finals.Load()
			test.change(&changed)
			s.finals.Store(&changed)
			testenv.WaitUntil(t, time.Minute, "the origin refuses the segment", func() bool {
				status, _, _ := s.fetchPath(directory + privateSegment)
				return status == http.StatusGone || status == http.StatusNotFound
			})
			s.waitUntilCached(directory + "r~1/clip.mp4")
		})
	}
}

func (s *privateSite) waitUntilCached(path string) {
	testenv.WaitUntil(s.t, time.Minute, path+" is cached", func() bool {
		previousCount := s.mediaRequestCount.Load()
		_, _, body := s.fetchPath(path)
		return body == privateContent && s.mediaRequestCount.Load() == previousCount
	})
}

func TestFailedRequestLeavesNoTokenInTheErrorLog(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	getText := newTextGetter(startNginx(t, shippedEdgePath, directory, func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/cache-scope") {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(http.StatusNoContent)
	}))
	for _, file := range []string{"source/b1-1.0.ts", "thumbnail.jpg"} {
		require.Contains(t, getText("/hls/finals/t~secret/"+file), "502 Bad Gateway")
	}
	log, err := os.ReadFile(filepath.Join(directory, "error.log"))
	require.NoError(t, err)
	require.NotContains(t, string(log), "secret")
	testenv.WaitUntil(t, time.Minute, "the access log names the failed origins", func() bool {
		log, _ = os.ReadFile(filepath.Join(directory, "access.log"))
		return regexp.MustCompile(`t~-/thumbnail.jpg .* "127\.0\.0\.1:\d+, .*" "502, `).Match(log)
	})
}

func TestFailedCheckLeavesNoTokenInTheLogs(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	getText := newTextGetter(startNginx(t, shippedEdgePath, directory, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	for _, file := range []string{"master.m3u8", "source/b1-1.0.ts", "source/b1-1.ts", "r~1/clip.mp4", "thumbnail.jpg"} {
		require.Contains(t, getText("/hls/finals/t~secret/"+file), "no origin answers", file)
	}
	testenv.WaitUntil(t, time.Minute, "the access log has the last request", func() bool {
		log, _ := os.ReadFile(filepath.Join(directory, "access.log"))
		return strings.Contains(string(log), "thumbnail.jpg")
	})
	for _, name := range []string{"error.log", "access.log"} {
		log, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.NotContains(t, string(log), "secret", name)
	}
}
