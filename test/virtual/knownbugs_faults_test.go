package virtual

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/report"
)

// cutLinks drops all packets between the servers of first and those of second.
func cutLinks(c *Cluster, first, second []*Server) {
	for _, a := range first {
		for _, b := range second {
			c.Network.AddRules(nettest.Rule{From: a.Host, To: b.Host, LossShare: 1}, nettest.Rule{From: b.Host, To: a.Host, LossShare: 1})
		}
	}
}

func sumOutcomes(rows []report.Row, rendition string) (total report.Counts) {
	for _, row := range rows {
		counts := row.Renditions[rendition]
		total.Published, total.Shed, total.Missed = total.Published+counts.Published, total.Shed+counts.Shed, total.Missed+counts.Missed
	}
	return total
}

// repeatUntilFailure is for a bug that shows in nearly every run, but whose size depends on the order of goroutines.
func repeatUntilFailure(t *testing.T, run func()) {
	const maxRunCount = 5
	for runCount := 0; runCount < maxRunCount && !t.Failed(); runCount++ {
		run()
	}
}

// The server still reaches two others, which could relay for it, but its two accusers make it count as isolated.
func TestServerWithTwoFailedLinksKeepsItsStreams(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "stream is disconnected: 503 .*cut off", func(t *testing.T) {
		Test(t, Options{ServerCount: 5, MemberCount: 5}, func(t *testing.T, c *Cluster) {
			leader := c.FindLeader()
			followers := slices.DeleteFunc(slices.Clone(c.Servers), func(s *Server) bool { return s == leader })
			upload := startStream(c, followers[0], "news", createChannel(c, "news"), 10)
			time.Sleep(9 * time.Second)
			cutLinks(c, followers[:1], followers[1:3])
			select {
			case answer := <-upload.answer:
				t.Fatalf("stream is disconnected: %s", answer)
			case <-time.After(20 * time.Second):
			}
		})
	})
}

func delayMetadata(c *Cluster, delay, duration time.Duration) {
	for _, s := range c.Servers {
		time.AfterFunc(duration, newMetadataFault("busy etcd", kvtest.Fault{RequestDelay: delay}).Inject(c, s))
	}
}

// The takeover ends over 7.5 s after some saves, so those segments have only the source. See journal/bugs/takeover-outlasts-deadline.md.
func TestTakeoverThatOutlastsTheDeadlinesLeavesTheLowestRendition(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `\d+ gaps in 160p30`, func(t *testing.T) {
		repeatUntilFailure(t, func() {
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				r := c.StartLoad(Load{Scenario: `
duration: 28s
load: 0.8
channels: [{name: streams, count: 24}]
workers: [{name: runners, count: 40, speed: [0.6, 1.4]}]
`})
				delayMetadata(c, 2300*time.Millisecond, 6*time.Second)
				r.RunFault(Crash, c.FindLeader(), 6*time.Second)
				gapCount := sumOutcomes(r.WaitForResult().Timeline, "160p30").Missed
				require.Zero(t, gapCount, "%d gaps in 160p30", gapCount)
			})
		})
	})
}

func TestResultsAreListedInTimeWhileEtcdIsSlow(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `\d+ results are listed late`, func(t *testing.T) {
		Test(t, Options{}, func(t *testing.T, c *Cluster) {
			r := c.StartLoad(Load{Duration: 32 * time.Second, ChannelCount: 6})
			delayMetadata(c, 1800*time.Millisecond, 15*time.Second)
			lateCount := r.WaitForResult().ViolationCounts["result_delayed"]
			require.Zero(t, lateCount, "%d results are listed late", lateCount)
		})
	})
}

// The links suddenly carry less than the ladders need. See journal/full-links.md.
func TestSaturatedServersShedWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `720p60 is missed instead of shed`, func(t *testing.T) {
		repeatUntilFailure(t, func() {
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				r := c.StartLoad(Load{PayloadScale: 0.03, Scenario: `
duration: 28s
load: 0.5
channels: [{name: streams, count: 24}]
workers: [{name: runners, count: 12, slots: 4}]
`})
				for _, s := range c.Servers {
					s.Host.SetRate(7e6)
				}
				const firstSecond = int(warmUp/time.Second) + 2
				counts := sumOutcomes(r.WaitForResult().Timeline[firstSecond:firstSecond+4], "720p60")
				require.LessOrEqual(t, counts.Missed, int64(1), "720p60 is missed instead of shed: %+v", counts)
			})
		})
	})
}

// The hold refills the players' buffers, and lengthens their freeze. See journal/bugs/held-source-after-failure.md.
func TestRenditionResumesAtItsDeadlineAfterALongAbsence(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `the rendition resumes after`, func(t *testing.T) {
		testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
			a.publishSegments("first", 4)
			time.Sleep(12 * time.Second)
			a.publishSegments("reconnected", 1)
			savedAt := time.Now()
			require.Contains(t, a.fetchOK("/hls/news/160p30/filled.m3u8?_HLS_msn=4"), "#EXT-X-DISCONTINUITY\n")
			require.LessOrEqual(t, time.Since(savedAt), 7*time.Second, "the rendition resumes after %v", time.Since(savedAt))
		})
	})
}

func TestResultsAreListedInTimeWhileAllDisksAreSaturated(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `\d+ results are listed late`, func(t *testing.T) {
		repeatUntilFailure(t, func() {
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				r := c.StartLoad(Load{Duration: 32 * time.Second, ChannelCount: 6})
				for _, s := range c.Servers {
					s.SetSyncLatency(1300 * time.Millisecond)
				}
				lateCount := r.WaitForResult().ViolationCounts["result_delayed"]
				require.Zero(t, lateCount, "%d results are listed late", lateCount)
			})
		})
	})
}

// A viewer whose buffer has run empty resumes with one segment, and needs time to load the next one's fallback.
// See journal/bugs/no-reserve-after-reconnect.md.
func TestRenditionResumesWithAReserveAfterAShortAbsence(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the viewer's reserve is", func(t *testing.T) {
		testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
			a.publishSegments("first", 4)
			time.Sleep(10 * time.Second) // An absence of 6 s, and the next segment's duration.
			a.tasks.Go(func() { a.publishSegments("reconnected", 2) })
			time.Sleep(time.Second)
			require.Contains(t, a.fetchOK("/hls/news/160p30/filled.m3u8?_HLS_msn=4"), "#EXT-X-DISCONTINUITY\n")
			resumedAt := time.Now()
			a.fetchOK("/hls/news/160p30/filled.m3u8?_HLS_msn=5")
			reserve := media.TargetDuration - time.Since(resumedAt)
			require.GreaterOrEqual(t, reserve, time.Second, "the viewer's reserve is %v", reserve)
		})
	})
}

// A stream that has connected in time gets 20 s for its first segment. See journal/weakened-promises.md.
func TestBroadcastEndsAtItsReconnectWindowBesideASilentStream(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the broadcast has not ended", func(t *testing.T) {
		testWithArchive(t, Options{}, func(t *testing.T, a *archiveCluster) {
			a.publishSegments("first", 3)
			time.Sleep(28 * time.Second)
			startStream(a.Cluster, a.Servers[0], "news", a.streamKey, 0)
			time.Sleep(10 * time.Second)
			require.Contains(t, a.fetchOK("/hls/news/source/index.m3u8"), "#EXT-X-ENDLIST", "the broadcast has not ended")
		})
	})
}

// No copy of either change remains, as after a recovery from one old disk. See journal/private-playback.md.
func TestRestoreAfterTheLossOfAllDisksKeepsLaterBansAndRevocations(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "(?s)the ban is lost.*the revocation is lost", func(t *testing.T) {
		var backup []byte
		var token admin.CreatedToken
		Test(t, Options{}, func(t *testing.T, c *Cluster) {
			createChannel(c, "news")
			var err error
			token, err = c.Admin.CreateToken(t.Context(), admin.TokenRequest{Role: "read", Channel: new("news")})
			require.NoError(t, err)
			backup = createBackup(c)
			require.NoError(t, c.Admin.RevokeToken(t.Context(), token.ID))
			_, err = c.Admin.PutChannel(t.Context(), "news", registry.ChannelUpdate{Disabled: new(true)})
			require.NoError(t, err)
		})
		Test(t, Options{}, func(t *testing.T, c *Cluster) {
			_, err := c.Admin.RestoreBackup(t.Context(), backup, failOnConflict)
			require.NoError(t, err)
			status, _ := c.FetchURL(c.Servers[0].URL+"/hls/news/master.m3u8", time.Minute)
			assert.Equal(t, http.StatusGone, status, "the ban is lost")
			list, err := c.Admin.ListTokens(t.Context())
			require.NoError(t, err)
			assert.False(t, slices.ContainsFunc(list.Tokens, func(listed registry.Token) bool { return listed.ID == token.ID }), "the revocation is lost")
		})
	})
}
