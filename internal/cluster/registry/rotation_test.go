package registry

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestRetryOfARotationReturnsTheSameKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), kvtest.NewStore()
		setSecret := func(options *Options) { options.ClusterSecret = "cluster secret" }
		a, b := startServer(t, store, setSecret), startServer(t, store, setSecret)
		precondition := requireVersion(a.putChannel(t, "news", ChannelUpdate{}).Version)
		precondition.RequestID = "request"
		first, err := a.RotateStreamKey(ctx, "news", precondition)
		require.NoError(t, err)
		require.Len(t, first.StreamKey, len(NewStreamKey()))
		require.Equal(t, hashSecret(first.StreamKey), first.Channel.KeyHash)
		retry, err := b.RotateStreamKey(ctx, "news", precondition)
		require.NoError(t, err)
		require.Equal(t, first, retry)
		require.ErrorIs(t, getError(startServer(t, store, func(options *Options) { options.ClusterSecret = "another" }).RotateStreamKey(ctx, "news", precondition)),
			ErrPreconditionFailed, "the store alone does not yield the key")

		later := a.putChannel(t, "news", ChannelUpdate{Priority: new(1)})
		require.ErrorIs(t, getError(b.RotateStreamKey(ctx, "news", precondition)), ErrPreconditionFailed)
		precondition.Versions = []Version{later.Version}
		second, err := b.RotateStreamKey(ctx, "news", precondition)
		require.NoError(t, err)
		require.NotEqual(t, first.StreamKey, second.StreamKey)
	})
}
