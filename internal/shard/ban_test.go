package shard

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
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
		lagging := &Manager{options: owner.options, shards: owner.shards, metrics: owner.metrics}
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
