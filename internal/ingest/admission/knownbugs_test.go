package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// The servers share their cores, so a channel takes three times its estimate. See journal/admission.md.
func TestMassStartOnSharedCoresAdmitsOnlyWhatFits(t *testing.T) {
	knownbug.ExpectFailure(t, `the admitted channels need [\d.]+ times the cores`, func(t *testing.T) {
		const channelCPU = 0.003
		m := newModel(t, 10_000, 0.8)
		for range 4 * time.Second / SampleInterval {
			_, _ = m.admitUntilRefused(Request{}, true)
			m.advance(SampleInterval, Usage{CPU: min(1, channelCPU*float64(len(m.live)))})
		}
		usage := channelCPU * float64(len(m.live))
		require.LessOrEqual(t, usage, 1.0, "the admitted channels need %.1f times the cores", usage)
	})
}

// On listen.http, both have one class. See journal/bugs/viewer-handshakes-refuse-rtmps.md.
func TestPublisherReconnectsThroughAFloodOfViewersHandshakes(t *testing.T) {
	knownbug.ExpectFailure(t, "the publisher's handshake is refused", func(t *testing.T) {
		runBusyServer(t, func(t *testing.T, s *busyServer) {
			const viewerCount = 2000
			s.sendRequests(ClassHandshake, viewerCount)
			result := make(chan error, 1)
			s.requests.Go(func() { result <- s.WaitForCore(t.Context(), ClassHandshake) })
			synctest.Wait()
			s.sendRequests(ClassHandshake, viewerCount)
			time.Sleep(5 * time.Second)
			s.runRound()
			require.NoError(t, <-result, "the publisher's handshake is refused")
		})
	})
}
