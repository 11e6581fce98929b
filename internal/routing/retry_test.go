package routing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/playlist"
	"github.com/pocket-arena/sparecast/internal/shard"
)

// ownerOnlyView lists the server with ID 0, which a manager that does not run names as every owner.
type ownerOnlyView struct{}

func (ownerOnlyView) GetView() (*cluster.View, <-chan struct{}) {
	return &cluster.View{Self: 1, HasQuorum: true, Servers: []cluster.Server{{PeerURL: "http://owner"}}}, nil
}

func TestBrokenStreamIsRetriedSoonAndAFailedOwnerRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager, err := shard.NewManager(shard.Options{
			ShardCount: 1, CommitInterval: time.Second, Registerer: prometheus.NewRegistry(),
			Settings: playlist.Settings{Ladder: media.NewDefaultLadder(), ReconnectWindow: time.Minute},
		})
		require.NoError(t, err)
		start := time.Now()
		var attemptTimes []time.Duration
		err = NewRouter(manager, ownerOnlyView{}, nil, nil).route(t.Context(), 1, time.Second, func(context.Context, string) error {
			attemptTimes = append(attemptTimes, time.Since(start))
			return errUnreachable
		})
		require.ErrorIs(t, err, errUnreachable)
		require.Equal(t, []time.Duration{0, 20 * time.Millisecond, 520 * time.Millisecond, 1020 * time.Millisecond}, attemptTimes)
	})
}
