package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// The new broadcast has an open job with the same index and rendition when the zombie returns.
func TestZombieOfAnEarlierBroadcastAndOwnerChangesNothing(t *testing.T) {
	for name, silence := range map[string]time.Duration{"replaced": 10 * time.Second, "ended and emptied": 3 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				jobs := make(chan job.ID, 100)
				c := startTestCluster(t, 1, func(assigned job.Job) {
					if assigned.ID.Rendition == 0 {
						jobs <- assigned.ID
					}
				})
				c.save(c.newSource(1, 0))
				zombieID := <-jobs
				time.Sleep(silence)
				c.getServer(c.findOwner()).stop()
				source := c.newSource(1, 0)
				source.Broadcast = "second"
				c.save(source)
				currentID, owner := <-jobs, c.getServer(c.findOwner())

				late, current := c.newRef(1, 7), c.newRef(1, 8)
				require.ErrorIs(t, owner.CheckJob(zombieID), job.ErrClosed)
				require.ErrorIs(t, owner.AcceptResult(t.Context(), job.Result{ID: zombieID, Object: late}), job.ErrClosed)
				require.NoError(t, owner.AcceptResult(t.Context(), job.Result{ID: currentID, Object: current}))
				text, err := owner.readPlaylist(t.Context(), Query{Channel: 1}, currentID.Sequence)
				require.NoError(t, err)
				require.Contains(t, text, string(current.AppendToken(nil)))
				require.NotContains(t, text, string(late.AppendToken(nil)))
			})
		})
	}
}
