package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/cluster/membership"
)

// The integration tests reconnect after the refusal that an unknown revision causes, so they would miss a spurious one.
func TestArrivalRevisionIsKnownWithoutAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker, err := membership.New(membership.Options{Store: kvtest.NewStore().NewClient(), Name: "server-1"})
		require.NoError(t, err)
		s := &server{membership: tracker}
		go s.pauses.Run(t.Context())
		go func() { assert.NoError(t, tracker.Run(t.Context())) }()
		require.NoError(t, tracker.WaitUntilRegistered(t.Context()))
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(10 * time.Millisecond) {
			require.Positive(t, s.getArrivalRevision(), "%v after the registration", time.Since(start))
		}
	})
}
