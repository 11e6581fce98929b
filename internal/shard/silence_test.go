package shard

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

func (c *testCluster) describeFirstChannel() timeline.Description {
	confirmation, err := c.getServer(c.findOwner()).Confirm(c.t.Context())
	require.NoError(c.t, err)
	description, err := confirmation.DescribeChannel(c.t.Context(), 1)
	require.NoError(c.t, err)
	return description
}

func TestHandoverDelaysNeitherTheEndNorTheRemovalOfABroadcast(t *testing.T) {
	for _, hasSnapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("snapshot ", hasSnapshot), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, 1+testShardCount, nil)
				c.save(c.newSource(1, 0))
				savedAt := time.Now()
				handOverAt := func(offset time.Duration) {
					time.Sleep(time.Until(savedAt.Add(offset)))
					owner := c.getServer(c.findOwner())
					if hasSnapshot {
						s, err := owner.lockShard(1)
						require.NoError(t, err)
						s.beginSnapshot()
						s.mutex.Unlock()
						source := c.newSource(1+testShardCount, 0) // Its commit carries the snapshot.
						source.Broadcast = fmt.Sprint(offset)
						c.save(source)
						time.Sleep(5 * time.Second) // A later commit truncates the log.
					}
					owner.SetDraining(true)
					time.Sleep(time.Second)
					require.NotSame(t, owner, c.getServer(c.findOwner()))
					owner.SetDraining(false)
				}
				describeAt := func(offset time.Duration) timeline.Description {
					time.Sleep(time.Until(savedAt.Add(offset)))
					return c.describeFirstChannel()
				}
				handOverAt(19 * time.Second)
				require.True(t, describeAt(29900*time.Millisecond).Live)
				require.False(t, describeAt(30500*time.Millisecond).Live)
				handOverAt(36 * time.Second)
				require.Len(t, describeAt(44900*time.Millisecond).Segments, 1)
				require.Empty(t, describeAt(46*time.Second).Segments)
			})
		})
	}
}

func TestOutageOfTheClusterRestartsTheReconnectWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		for _, isPartitioned := range []bool{true, false} {
			time.Sleep(20 * time.Second)
			for _, server := range c.servers {
				server.client.SetPartitioned(isPartitioned)
			}
		}
		time.Sleep(29 * time.Second)
		require.True(t, c.describeFirstChannel().Live)
		time.Sleep(4 * time.Second)
		require.False(t, c.describeFirstChannel().Live)
	})
}

// No viewer could reload the last entries during the outage.
func TestOutageOfTheClusterRestartsTheListingOfAnEndedPlaylist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		time.Sleep(26 * time.Second)
		for _, isPartitioned := range []bool{true, false} { // From 6 to 16 s after the end.
			time.Sleep(10 * time.Second)
			for _, server := range c.servers {
				server.client.SetPartitioned(isPartitioned)
			}
		}
		time.Sleep(14 * time.Second)
		require.False(t, c.describeFirstChannel().Live)
		require.Len(t, c.describeFirstChannel().Segments, 1)
		time.Sleep(4 * time.Second)
		require.Empty(t, c.describeFirstChannel().Segments)
	})
}

// While most members are paused, no server can depose the owner.
func TestPauseOfAnOwnerThatKeepsItsShardRestartsTheReconnectWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		time.Sleep(time.Second + 25*time.Millisecond) // Between two commits.
		c.getServer(c.findOwner()).skipped.Add(int64(35 * time.Second))
		time.Sleep(29 * time.Second)
		require.True(t, c.describeFirstChannel().Live)
		time.Sleep(2 * time.Second)
		require.False(t, c.describeFirstChannel().Live)
	})
}
