package registry

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
)

func TestRepeatedCountSupersedesNoOtherWrite(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, b testServer) {
		var neighbor string
		for index := 0; neighbor == "" || compareFenceBuckets(neighbor, "news") != 0; index++ {
			neighbor = fmt.Sprint(index)
		}
		a.putChannel(t, "news", ChannelUpdate{})
		a.putChannel(t, neighbor, ChannelUpdate{})
		ctx := b.receiveRequest(t)
		time.Sleep(time.Second)
		require.NoError(t, newViewersWrite(0)(a.receiveRequest(t), a))
		require.NoError(t, newViewersWrite(0)(ctx, b))
		require.NoError(t, getError(b.UpdateViewers(ctx, map[string]int{neighbor: 1})))
		require.NoError(t, newChannelWrite(ChannelUpdate{Disabled: new(true), Viewers: new(0)})(ctx, b))
	})
}

func TestFenceOutlastsItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for reason, addFence := range map[string]func(*mirror){
			"snapshot": func(m *mirror) {
				m.apply(kv.Change{IsSnapshot: true, Entries: []kv.Entry{{Key: m.viewerFences.getKey("news"), Revision: 2, Value: []byte(`[]`)}}})
			},
			"retention": func(m *mirror) {
				bucket := &m.viewerFences.buckets[computeFenceBucket("news")]
				bucket.recordFence("news", time.Now())
				time.Sleep(fenceRetention + time.Second)
				bucket.recordFence("other", time.Now())
				require.Len(t, bucket.timesByName, 1)
			},
		} {
			d := newDraft(newMirror(slog.New(slog.DiscardHandler)))
			d.deadline = time.Now()
			time.Sleep(time.Second)
			addFence(d.mirror)
			require.True(t, d.viewerFences.hasLaterFence(d, "news"), reason)
			d.deadline = time.Now()
			require.False(t, d.viewerFences.hasLaterFence(d, "news"), reason)
		}
	})
}
