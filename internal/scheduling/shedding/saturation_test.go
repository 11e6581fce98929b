package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLineFollowsSaturatedServersButNotOne(t *testing.T) {
	const channelCount, carriedShare = 100, 0.4
	c := newTestCluster(t, 3, channelCount)
	c.servers[0].maxWork = carriedShare * channelWork * channelCount
	c.advance(10 * time.Second)
	require.False(t, c.controller.line.IsActive())

	c.servers[1].maxWork = c.servers[0].maxWork
	c.advance(3 * time.Second)
	for range 60 {
		require.InDelta(t, carriedShare-0.05, c.getAdmittedShare(), 0.11)
		require.True(t, c.controller.saturation.isActive)
		c.advance(time.Second)
	}

	c.servers[1].maxWork = 0
	c.advance(saturationHold + saturationRecovery)
	require.False(t, c.controller.line.IsActive())
	require.False(t, c.controller.saturation.isActive)
}

func TestSaturationShedsWhileAFailedServerHoldsTheLine(t *testing.T) {
	c := newTestCluster(t, 3, 100)
	c.servers[2].isSilent = true
	c.advance(serverTimeout + ReportInterval)
	c.servers[0].maxWork = 1
	c.advance(time.Second)
	require.False(t, c.controller.line.IsActive())
	c.servers[1].maxWork = 1
	c.advance(time.Second)
	require.Less(t, c.getAdmittedShare(), 0.7)
}

func TestSaturationLimitSurvivesAChangeOfController(t *testing.T) {
	const channelCount, carriedShare = 100, 0.4
	c := newTestCluster(t, 3, channelCount)
	for _, server := range c.servers {
		server.maxWork = carriedShare * channelWork * channelCount
	}
	c.advance(5 * time.Second)
	var err error
	c.controller, err = NewController(Options{IsSaturated: true})
	require.NoError(t, err)
	for range time.Minute / ReportInterval {
		c.advance(ReportInterval)
		require.InDelta(t, carriedShare-0.05, c.getAdmittedShare(), 0.11)
	}
	for _, server := range c.servers {
		server.maxWork = 0
	}
	c.advance(saturationHold + saturationRecovery)
	require.False(t, c.controller.line.IsActive())
}

func TestSaturationLimitKeepsTheRestoreDelay(t *testing.T) {
	limit := saturationLimit{isActive: true, limit: 1}
	require.Equal(t, time.Second, limit.limitBudget(budgetRange{restoreDelay: time.Second}).restoreDelay)
}
