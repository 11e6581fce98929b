package etcd

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

func (c *processCluster) waitForDemotion(index int) {
	testenv.WaitUntil(c.t, testTimeout, "the member has no vote", func() bool { return c.client.GetStatus().Members[index].IsLearner })
	c.waitForProgress()
}

func (c *processCluster) waitForOperatorRequest() {
	testenv.WaitUntil(c.t, testTimeout, "the members need an operator", func() bool { return c.client.GetStatus().NeedsOperator })
	_, _, err := c.client.Get(c.t.Context(), "counter")
	require.ErrorIs(c.t, err, kv.ErrUnavailable)
}

func TestSurvivorsRestartBesideADeadMember(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	c.kill(2)
	c.waitForDemotion(2)
	old := t.TempDir()
	for _, restart := range []func(){
		func() { c.terminate(0) },
		func() { c.kill(0, 1); copyDirectory(t, old, c.specs[0].Directory) },
		func() { c.kill(0, 1); copyDirectory(t, c.specs[0].Directory, old) },
		func() { c.kill(1); c.wipeDisk(1) },
	} {
		restart()
		c.start(0, 1)
		c.waitForProgress()
		c.waitForDemotion(2)
	}
	c.start(2)
	c.waitUntilRecovered()
}

func TestPlannedStopFirstDemotesADeadMember(t *testing.T) {
	t.Parallel()
	for name, offsets := range map[string]struct{ dead, stopping int }{ // From the leader's index.
		"leader is dead": {dead: 0, stopping: 1}, "leader stops": {dead: 1, stopping: 0}, "two followers": {dead: 1, stopping: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startProcessCluster(t, 3)
			leader := c.waitUntilRecovered()
			c.kill((leader + offsets.dead) % 3)
			c.terminate((leader + offsets.stopping) % 3)
			c.start((leader + offsets.stopping) % 3)
			c.waitForProgress()
		})
	}
}

func TestOperatorResumesWithoutProof(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	require.ErrorIs(t, c.client.ForceRecovery(t.Context()), ErrNotForceable)
	c.kill(c.listAll()...)
	c.start(0)
	require.ErrorIs(t, c.client.ForceRecovery(t.Context()), ErrNotForceable)
	c.start(1)
	c.waitForOperatorRequest()
	for _, member := range c.client.GetStatus().Members {
		require.True(t, member.IsVoter && !member.IsLearner, "%+v", member)
	}
	require.NoError(t, c.client.ForceRecovery(t.Context()))
	c.waitForProgress()

	c.kill(0, 1) // The old log of member 2 must not win.
	c.start(c.listAll()...)
	c.waitUntilRecovered()
}

// The old disk says that member 2 has no vote, but member 2 has since returned and committed with member 0.
func TestOldDiskDoesNotProveADemotion(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	c.kill(2)
	c.waitForDemotion(2)
	c.kill(0, 1)
	old := t.TempDir()
	copyDirectory(t, old, c.specs[0].Directory)
	c.start(c.listAll()...)
	c.waitUntilRecovered()
	c.kill(1)
	c.waitForProgress()
	c.kill(0, 2)
	copyDirectory(t, c.specs[0].Directory, old)
	c.start(0, 1)
	c.waitForOperatorRequest()
	c.start(2)
	c.waitUntilRecovered()
}
