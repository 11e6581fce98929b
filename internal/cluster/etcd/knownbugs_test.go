package etcd

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// The survivor cannot tell this from a run in which resuming loses commits. See journal/bugs/old-disk-defeats-proof.md.
func TestThreeMembersResumeAfterADeathDuringAPlannedRestart(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the members wait for an operator", func(t *testing.T) {
		c := startProcessCluster(t, 3)
		c.terminate(0)
		c.waitForProgress()
		c.kill(2)
		c.start(0, 1)
		testenv.WaitUntil(t, testTimeout, "the members resume or need an operator", func() bool {
			require.False(t, c.client.GetStatus().NeedsOperator, "the members wait for an operator")
			_, _, err := c.client.Get(t.Context(), "counter")
			return err == nil
		})
	})
}

// Only the periodic comparison with other members finds it. See journal/bugs/memory-error-is-served.md.
func TestMemoryErrorIsNotServed(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `the member serves "distinctive VALUE"`, func(t *testing.T) {
		server := startServers(t, createSpecs(t, 1))[0]
		commitUntilApplied(t, server, kvtest.NewPut("key", 0, storedValue))
		corruptDatabase(t, server)
		value := string(listUntilAnswered(t, server, "key")[0].Value)
		require.Equal(t, storedValue, value, "the member serves %q", value)
	})
}
