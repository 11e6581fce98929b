package shard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func delayReads(call kvtest.Call) kvtest.Fault {
	if call.Method == kvtest.MethodGet {
		return kvtest.Fault{ResponseDelay: 1500 * time.Millisecond}
	}
	return kvtest.Fault{}
}

func TestNextCommitConfirmsAReloadDuringASlowRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		first := c.newSource(1, 0)
		c.save(first)
		owner := c.getServer(c.findOwner())
		owner.client.SetFaultHook(delayReads)
		time.AfterFunc(10*time.Millisecond, func() { c.save(c.newSource(1, 1)) })
		start := time.Now()
		text, err := owner.readPlaylist(t.Context(), sourceQuery, 0)
		require.NoError(t, err)
		require.Contains(t, text, string(first.Object.AppendToken(nil)))
		require.Less(t, time.Since(start), 200*time.Millisecond)
	})
}

func TestCommitSentBeforeAReloadDoesNotConfirmIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		c.save(c.newSource(1, 0))
		owner := c.getServer(c.findOwner())
		isReloading := make(chan struct{})
		owner.client.SetFaultHook(func(kvtest.Call) kvtest.Fault {
			select {
			case <-isReloading:
				return kvtest.Fault{RequestDelay: 2 * time.Second, DropRequest: true}
			default:
				return kvtest.Fault{ResponseDelay: 300 * time.Millisecond}
			}
		})
		saved := make(chan error, 1)
		go func() {
			_, err := owner.AppendSource(t.Context(), c.newSource(1, 1))
			saved <- err
		}()
		time.Sleep(150 * time.Millisecond)
		close(isReloading)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := owner.readPlaylist(ctx, sourceQuery, 0)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Len(t, saved, 1, "the commit was applied during the reload")
		require.NoError(t, <-saved)
	})
}
