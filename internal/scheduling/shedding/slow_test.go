package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
)

// newSlowCluster returns a cluster of 300 channels, whose viewer counts equal their indexes, after its first slow line.
func newSlowCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 3, 100)
	for _, server := range c.servers {
		server.slotSpeed = channelWork
		server.SetEfforts(Efforts{HasEconomy: true, HasSlow: true})
	}
	c.setCapacity(1.5)
	c.advance(3 * slowHold)
	require.True(t, c.controller.slow.line.IsActive)
	return c
}

func (c *testCluster) countSlowChannels() int { return c.controller.GetStatus().SlowChannelCount }

func (c *testCluster) selectEffort(viewers int, isStreamed bool) media.Effort {
	settings := channel.Channel{ID: channel.ID(1000 + viewers), Viewers: viewers}
	defer c.servers[0].RemoveChannel(settings.ID)
	return c.servers[0].SelectJobs(c.now, settings, testLadder, testInfo, testOutputs, isStreamed).Effort
}

func TestIdleCapacityGoesToTheMostWatchedChannels(t *testing.T) {
	c := newSlowCluster(t)
	// Half of the idle capacity is 0.25 of the demand, and a slow channel adds 1.2 times its own.
	require.InDelta(t, 62, c.countSlowChannels(), 3)
	require.Equal(t, media.EffortSlow, c.selectEffort(260, false))
	require.Equal(t, media.EffortFull, c.selectEffort(230, false))
	require.Equal(t, media.EffortFull, c.selectEffort(270, true), "a streamed segment must keep up with real time")

	c.setCapacity(10)
	c.advance(3 * slowHold)
	require.Equal(t, 300-minSlowViewers, c.countSlowChannels())
}

func TestSlowEffortGoesBeforeAnyStepOfTheLine(t *testing.T) {
	c := newSlowCluster(t)
	c.setCapacity(1.005)
	c.advance(time.Second)
	require.Zero(t, c.countSlowChannels())
	require.Zero(t, c.lineMoves)

	c = newSlowCluster(t)
	c.setCapacity(0.9)
	for range 20 {
		c.advance(ReportInterval)
		status := c.controller.GetStatus()
		require.False(t, status.SlowChannelCount > 0 && status.EconomyChannelCount > 0)
	}
	require.Equal(t, ActionEconomy, c.controller.line.Action)
	require.Equal(t, media.EffortFull, c.selectEffort(290, false))
}

func TestSwingingCapacityDoesNotMoveTheSlowLine(t *testing.T) {
	c := newSlowCluster(t)
	lines := map[SlowLine]bool{}
	for index := range 60 {
		c.setCapacity([]float64{1.4, 1.8}[index%2])
		c.advance(5 * time.Second)
		lines[c.controller.slow.line] = true
	}
	require.Len(t, lines, 1)
	require.Positive(t, c.countSlowChannels())
}

func TestSlowLineOutlastsItsControllerOnlyBriefly(t *testing.T) {
	c := newSlowCluster(t)
	expected := c.countSlowChannels()
	c.replaceController()
	c.advance(10 * time.Second)
	require.Equal(t, expected, c.countSlowChannels())

	c.servers[0].isSilent = true
	c.advance(controllerTimeout + time.Second)
	require.Equal(t, media.EffortFull, c.selectEffort(290, false))
}

func TestSlowCoresGetNoSlowEffort(t *testing.T) {
	c := newSlowCluster(t)
	for _, server := range c.servers {
		server.slotSpeed = channelWork / 2
	}
	c.advance(10 * time.Second)
	require.Zero(t, c.countSlowChannels())
}
