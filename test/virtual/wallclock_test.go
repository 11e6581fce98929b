package virtual

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/scheduling/lending"
)

func newAdminClient(c *Cluster, s *Server, token string) *admin.Client {
	client, err := admin.NewClient(admin.ClientOptions{Servers: []string{s.URL}, Token: token, HTTPClient: c.HTTPClient})
	require.NoError(c.t, err)
	return client
}

// See journal/bugs/wrong-clock-extends-tokens.md.
func TestOneWrongClockChangesNoTokensLifetime(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		clockError time.Duration
		restarts   bool
	}{"ahead": {720 * time.Hour, false}, "behind": {-time.Hour, false}, "ahead from the start": {720 * time.Hour, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Options{}, func(t *testing.T, c *Cluster) {
				startStream(c, c.Servers[0], "news", createChannel(c, "news"), 20)
				setSignedPolicy(c)
				time.Sleep(10 * time.Second)
				wrong := c.Servers[2]
				if wrong.ClockError.Store(int64(test.clockError)); test.restarts {
					Crash.Inject(c, wrong)()
					c.WaitUntilRepaired()
				}
				for _, issuer := range []*Server{wrong, c.Servers[0]} {
					c.Admin = newAdminClient(c, issuer, adminToken)
					directory, _ := createPlaybackToken(c, "5s")
					token, err := c.Admin.CreateToken(t.Context(), admin.TokenRequest{Role: "admin", ExpiresIn: "5s"})
					require.NoError(t, err)
					for _, isValid := range []bool{true, false} {
						requireStatusEverywhere(c, map[bool]int{true: http.StatusOK, false: http.StatusForbidden}[isValid], directory+"source/index.m3u8")
						for _, s := range c.Servers {
							_, err := newAdminClient(c, s, token.Secret).GetChannel(t.Context(), "news")
							require.Equal(t, isValid, err == nil, "%s checks a token of %s: %v", s.Name, issuer.Name, err)
						}
						time.Sleep(7 * time.Second)
					}
				}
			})
		})
	}
}

func TestOneWrongClockMovesNoUsageToAnotherDay(t *testing.T) {
	t.Parallel()
	const workerCount = 12
	Test(t, Options{}, func(t *testing.T, c *Cluster) {
		c.StartLoad(Load{Duration: 40 * time.Second, ChannelCount: 2, WorkerCount: workerCount, SlotsPerWorker: 1})
		time.Sleep(5 * time.Second)
		c.FindBusiest().ClockError.Store(int64(960 * time.Hour))
		from := time.Now().Truncate(5 * time.Second)
		time.Sleep(time.Until(from.Add(26 * time.Second)))
		page, err := c.Admin.ListWorkers(t.Context(), lending.WorkerQuery{Limit: 1})
		require.NoError(t, err)
		usage, err := c.Admin.GetPoolUsage(t.Context(), page.Workers[0].Pool, url.Values{"from": {from.Format(time.RFC3339)}, "to": {from.Add(20 * time.Second).Format(time.RFC3339)}})
		require.NoError(t, err)
		require.InEpsilon(t, 20*workerCount, usage.CoreSeconds.Lent, 0.05)
	})
}
