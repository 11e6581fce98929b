package registry

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func (s testServer) listChannels(t *testing.T) []channel.Channel {
	directory, err := s.ReadDirectory(t.Context())
	require.NoError(t, err)
	return directory.SelectChannels(ChannelSelection{Limit: math.MaxInt}).Channels
}

// scanChannels returns all pages of a selection without the index.
func (s testServer) scanChannels(selection ChannelSelection) (matches []channel.Channel) {
	for record := range s.mirror.channels.iterate() {
		isLive := !record.Disabled && s.IsLive(record.ID)
		if record.exists() && strings.Contains(strings.ToLower(record.Name), strings.ToLower(selection.Search)) && (selection.Live == nil || *selection.Live == isLive) {
			matches = append(matches, s.mirror.toChannel(record))
		}
	}
	slices.SortFunc(matches, func(a, b channel.Channel) int {
		return map[ChannelOrder]int{
			OrderByName: strings.Compare(a.Name, b.Name), OrderNatural: channel.CompareNames(a.Name, b.Name),
			OrderByViewers: cmp.Or(b.Viewers-a.Viewers, channel.CompareNames(a.Name, b.Name)),
		}[selection.Order]
	})
	return matches
}

func (s testServer) requireIndexEqualsScan(t *testing.T, selection ChannelSelection) {
	expected := s.scanChannels(selection)
	var listed []channel.Channel
	for hasMore := true; hasMore; {
		page := Directory{s.mirror}.SelectChannels(selection)
		require.Equal(t, len(expected), page.Total)
		listed, hasMore = append(listed, page.Channels...), page.HasMore
		require.Equal(t, len(listed) < len(expected), hasMore)
		if hasMore {
			require.Len(t, page.Channels, selection.Limit)
			selection.After = &ChannelPosition{listed[len(listed)-1].Name, listed[len(listed)-1].Viewers}
		}
	}
	require.Equal(t, expected, listed)
	all := s.scanChannels(ChannelSelection{})
	counts := ChannelCounts{Total: len(all), Live: len(s.scanChannels(ChannelSelection{Live: new(true)}))}
	counts.Disabled = len(slices.DeleteFunc(all, func(c channel.Channel) bool { return !c.Disabled }))
	require.Equal(t, counts, s.CountChannels())
}

// One server follows each change. The other gets only snapshots, as after compactions.
func TestIndexEqualsAScanAfterAnyChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, format := kvtest.NewStore(), &wire.Format{}
		format.Raise(wire.LatestVersion)
		a, lagging := startServer(t, store, func(options *Options) { options.Format = format }), startServer(t, store)
		lagging.client.SetWatchPaused(true)
		ctx, random := t.Context(), rand.New(rand.NewPCG(1, 2))
		drawName := func() string { return fmt.Sprint([]string{"ch-", "Ch-", "ch-0"}[random.IntN(3)], random.IntN(12)) }
		for step := range 1500 {
			name := drawName()
			current, readErr := a.ReadChannel(ctx, name)
			liveKey := channel.LiveKeyPrefix + current.ID.String()
			var err error
			switch action := random.IntN(8); {
			case readErr != nil:
				_, err = a.PutChannel(ctx, name, ChannelUpdate{Precondition: Precondition{Versions: []Version{current.Version}}})
			case action == 0:
				_, err = a.DeleteChannel(ctx, name, anyPresent)
			case action == 1:
				_, err = a.PutChannel(ctx, name, ChannelUpdate{Disabled: new(!current.Disabled), Precondition: anyPresent})
			case action == 2:
				_, err = a.PutChannel(ctx, name, ChannelUpdate{Viewers: new(random.IntN(3))})
			case action == 3:
				_, _, err = a.client.Commit(ctx, kv.Transaction{Deletes: []kv.Range{{Start: liveKey}}})
			case action <= 5:
				_, _, err = a.client.Commit(ctx, kv.Transaction{Puts: []kv.Entry{{Key: liveKey}}})
			default:
				_, err = a.UpdateViewers(ctx, map[string]int{name: random.IntN(3), drawName(): random.IntN(3)})
			}
			require.NoError(t, err)
			synctest.Wait()
			selection := ChannelSelection{
				Search: []string{"", "", "H-1", "none"}[random.IntN(4)], Live: []*bool{nil, new(true), new(false)}[random.IntN(3)],
				Order: []ChannelOrder{OrderByName, OrderNatural, OrderByViewers}[random.IntN(3)], Limit: 1 + random.IntN(8),
			}
			if a.requireIndexEqualsScan(t, selection); step%20 == 0 {
				for prefix, apply := range map[string]func(kv.Change){settingsPrefix: lagging.mirror.apply, channel.LiveKeyPrefix: lagging.mirror.applyLiveChange} {
					entries, revision, err := a.client.List(ctx, prefix)
					require.NoError(t, err)
					apply(kv.Change{Revision: revision, IsSnapshot: true, Entries: entries})
				}
				lagging.requireIndexEqualsScan(t, selection)
				require.Equal(t, a.scanChannels(selection), lagging.scanChannels(selection))
			}
		}
	})
}

func TestSnapshotDecodesOnlyChangedRecords(t *testing.T) {
	runWithServers(t, func(t *testing.T, _ *kvtest.Store, a, _ testServer) {
		a.putChannel(t, "news", ChannelUpdate{})
		record := a.mirror.channels.get("news")
		entries, revision, err := a.client.List(t.Context(), settingsPrefix)
		require.NoError(t, err)
		a.mirror.apply(kv.Change{Revision: revision, IsSnapshot: true, Entries: entries})
		require.Same(t, record, a.mirror.channels.get("news"))
	})
}
