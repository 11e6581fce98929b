package audience

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
)

func TestBlockedRequestEndsAfterARebootBetweenTwoProbes(t *testing.T) {
	nettest.Run(t, 1, func(t *testing.T, network *nettest.Network) {
		host, clock := network.AddHost("origin"), runclock.New()
		startOrigin := func() *nettest.Process {
			process := host.StartProcess()
			process.NewServer(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/readyz" {
					<-r.Context().Done()
				}
			})).Start()
			return process
		}
		origin := startOrigin()
		a, err := New(Options{Servers: []string{"http://origin"}, Dial: network.AddHost("client").StartProcess().DialContext, Clock: clock, Recorder: new(eventLog)})
		require.NoError(t, err)
		clock.Start()
		go a.ProbeServers(t.Context())
		status := make(chan int, 1)
		go func() {
			status <- request{transport: a.transfers, server: a.servers[0], path: "/blocked", timeout: transferTimeout}.send(t.Context(), discardBody)
		}()
		time.Sleep(2 * time.Second)
		require.Empty(t, status)
		origin.PowerOff()
		startOrigin()
		time.Sleep(probeInterval + probeTimeout)
		require.Len(t, status, 1)
	})
}
