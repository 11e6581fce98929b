package publisher

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/nettest"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func TestPauseBesideACongestedServerMakesNoSourceLate(t *testing.T) {
	serveCongested := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(httpapi.HedgeHeader) == "true" {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		time.Sleep(2500 * time.Millisecond)
		_, _ = io.WriteString(w, `{"sequence":0}`)
	})
	knownbug.ExpectFailure(t, "source is late", func(t *testing.T) {
		nettest.Run(t, 1, func(t *testing.T, network *nettest.Network) {
			options := Options{Channel: "news", StreamKey: "key", HTTPClient: network.AddHost("publisher").StartProcess().NewClient()}
			for _, name := range []string{"paused", "congested"} {
				process := network.AddHost(name).StartProcess()
				server := process.NewServer(t, serveCongested)
				server.Start()
				process.SetPaused(name == "paused")
				options.Servers = append(options.Servers, server.URL)
			}
			p, err := New(options)
			require.NoError(t, err)
			start := time.Now()
			_, err = p.Publish(t.Context(), Segment{Data: []byte("segment")})
			require.NoError(t, err)
			require.Less(t, time.Since(start), 8*time.Second, "source is late")
		})
	})
}
