package membership

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestFormerAddressNeedsTheCurrentDiskOrARelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := kvtest.NewStore().NewClient()
		client.SetFaultHook(func(kvtest.Call) kvtest.Fault { return kvtest.Fault{ApplyTwice: true} })
		addresses := &Addresses{Store: client}
		go addresses.Run(t.Context())
		requireClaim := func(peerURL, diskClaimID string) string {
			claimID, err := addresses.Claim(t.Context(), "a", Address{PeerURL: peerURL, ClaimID: diskClaimID})
			require.NoError(t, err)
			synctest.Wait()
			require.Equal(t, peerURL, addresses.Find("a").PeerURL)
			return claimID
		}
		requireRefusal := func(peerURL, diskClaimID string) {
			_, err := addresses.Claim(t.Context(), "a", Address{PeerURL: peerURL, ClaimID: diskClaimID})
			require.ErrorIs(t, err, ErrFormerAddress)
		}
		first := requireClaim("first", "")
		second := requireClaim("second", first) // With a copy of the disk.
		requireRefusal("first", first)
		requireRefusal("first", "")
		require.Equal(t, second, requireClaim("second", ""), "after the loss of the disk")

		requireClaim("first", second)
		requireRefusal("second", second)
		require.NoError(t, addresses.Release(t.Context(), "a"))
		synctest.Wait()
		require.Zero(t, addresses.Find("a"))
		requireClaim("second", "")
	})
}
