package shard

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

func (c *testCluster) setKeyHash(keyHash string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	settings := c.settings[1]
	settings.KeyHash = keyHash
	c.settings[1] = settings
}

func TestSessionKeepsItsEpochThroughAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		request, owner := SessionRequest{Channel: 1, Broadcast: "broadcast"}, c.getServer(c.findOwner())
		epoch, err := owner.OpenSession(t.Context(), request)
		require.NoError(t, err)
		require.Positive(t, epoch)
		owner.stop()
		time.Sleep(3 * time.Second)
		owner = c.getServer(c.findOwner())
		repeatedEpoch, err := owner.OpenSession(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, epoch, repeatedEpoch)

		source := c.newSource(1, 0)
		source.HasSession, source.Epoch = true, epoch-1
		_, err = owner.AppendSource(t.Context(), source)
		require.ErrorIs(t, err, timeline.ErrBroadcastClosed)
		source.Epoch = epoch
		_, err = owner.AppendSource(t.Context(), source)
		require.NoError(t, err)
	})
}

func TestDeposedOwnerClosesNoSessionOfItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		report := timeline.Report{Channel: 1, Broadcast: "broadcast", HasSession: true, Epoch: c.store.GetRevision() + 1}
		_, err := c.getServer(c.findOwner()).ReportSession(t.Context(), report)
		require.ErrorIs(t, err, ErrNotOwner)
	})
}

func TestOwnerChecksTheKeyWhenItProposes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		owner, source := c.getServer(c.findOwner()), c.newSource(1, 0)
		source.KeyID = "old"
		c.setKeyHash("old")
		_, err := owner.OpenSession(t.Context(), SessionRequest{Channel: 1, Broadcast: source.Broadcast, KeyID: "old"})
		require.NoError(t, err)
		time.AfterFunc(time.Millisecond, func() { c.setKeyHash("new") }) // The next commit is a whole interval away.
		_, err = owner.AppendSource(t.Context(), source)
		require.ErrorIs(t, err, ErrNotOwner)
		_, err = owner.AppendSource(t.Context(), source)
		require.ErrorIs(t, err, channel.ErrInvalidKey)
		_, err = owner.OpenSession(t.Context(), SessionRequest{Channel: 1, Broadcast: "later", KeyID: "old"})
		require.ErrorIs(t, err, channel.ErrInvalidKey)
	})
}

func TestEventsNameOneBroadcastThroughAReconnect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		time.Sleep(10 * time.Second)
		reconnected := c.newSource(1, 0)
		reconnected.Broadcast = "reconnected"
		c.save(reconnected)
		c.getServer(c.findOwner()).stop()
		time.Sleep(3 * time.Second)
		require.NoError(t, c.getServer(c.findOwner()).EndBroadcast(t.Context(), 1, "reconnected"))
		var events []string
		for _, event := range c.listEvents() {
			events = append(events, event.Type+" "+event.Broadcast)
		}
		require.Equal(t, []string{"broadcast.started broadcast", "broadcast.ended broadcast"}, events)
	})
}

func TestSimultaneousSessionsShareTheirCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channelCount = 3000
		c := startTestCluster(t, channelCount, nil)
		var epochs sync.Map
		var group sync.WaitGroup
		for id := channel.ID(1); id <= channelCount; id++ {
			for _, server := range c.servers {
				if server.shards[id.GetShard(testShardCount)].Load() != nil {
					group.Go(func() {
						epoch, err := server.OpenSession(t.Context(), SessionRequest{Channel: id, Broadcast: "broadcast"})
						assert.NoError(t, err)
						epochs.Store(epoch, nil)
					})
				}
			}
		}
		group.Wait()
		var commitCount int
		for range epochs.Range {
			commitCount++
		}
		require.Positive(t, commitCount)
		require.LessOrEqual(t, commitCount, 2*len(c.servers), "the calls may straddle a commit")
	})
}
