package shard

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

// laggingRegistry shows every channel as banned until a linearizable read.
type laggingRegistry struct {
	Registry
	isCurrent atomic.Bool
}

func (r *laggingRegistry) GetChannel(id channel.ID) (channel.Channel, bool) {
	settings, isKnown := r.Registry.GetChannel(id)
	settings.Disabled = settings.Disabled || !r.isCurrent.Load()
	return settings, isKnown
}

func (r *laggingRegistry) IsDeleted(ctx context.Context, id channel.ID) (bool, error) {
	r.isCurrent.Store(true)
	return r.Registry.IsDeleted(ctx, id)
}

func TestOwnerConfirmsABanBeforeItRefusesASource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		owner := c.getServer(c.findOwner()).Manager
		// The shards are shared, so that the running manager's options stay unchanged.
		lagging := &Manager{options: owner.options, shards: owner.shards, directory: owner.directory, metrics: owner.metrics}
		lagging.options.Registry = &laggingRegistry{Registry: c}
		_, err := lagging.AppendSource(t.Context(), c.newSource(1, 0))
		require.NoError(t, err)

		c.mutex.Lock()
		c.settings[1] = channel.Channel{ID: 1, Disabled: true}
		c.mutex.Unlock()
		_, err = lagging.AppendSource(t.Context(), c.newSource(1, 1))
		require.ErrorIs(t, err, channel.ErrGone)
	})
}

func TestLiftedBanLeavesNothingListed(t *testing.T) {
	for name, test := range map[string]struct{ banDuration, restartDelay time.Duration }{
		"before the owner's sweep": {0, 0},
		"with open jobs":           {2 * time.Second, 0},
		"after the end tag":        {8 * time.Second, 0},
		"without a next broadcast": {2 * time.Second, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, 1, nil)
				setChannel := func(settings channel.Channel) {
					c.mutex.Lock()
					defer c.mutex.Unlock()
					c.settings[1] = settings
				}
				banned, late := c.newSource(1, 0), c.newSource(1, 0)
				c.save(banned)
				setChannel(channel.Channel{ID: 1, Disabled: true})
				time.Sleep(test.banDuration)
				query := Query{Channel: 1, Rendition: timeline.SourceIndex, BanEndRevision: c.store.GetRevision()}
				owner := c.getServer(c.findOwner())
				_, err := owner.readPlaylist(t.Context(), query, -1)
				require.ErrorIs(t, err, ErrOffline, "before the owner knows of the ban's end")

				setChannel(channel.Channel{ID: 1, BanEndRevision: query.BanEndRevision})
				if time.Sleep(test.restartDelay); test.restartDelay > 0 {
					require.Empty(t, c.describeFirstChannel().Segments)
				}
				late.Broadcast = "late"
				_, err = owner.AppendSource(t.Context(), late)
				require.ErrorIs(t, err, timeline.ErrStaleObject, "the origin would refuse this object")
				next := c.newSource(1, 0)
				next.Broadcast = "next"
				c.save(next)
				time.Sleep(6 * time.Second)
				for query.Rendition = range 4 {
					text, err := owner.readPlaylist(t.Context(), query, -1)
					require.NoError(t, err)
					require.Contains(t, text, string(next.Object.AppendToken(nil)))
					require.NotContains(t, text, string(banned.Object.AppendToken(nil)))
				}
				require.Empty(t, owner.ListFailures())
			})
		})
	}
}
