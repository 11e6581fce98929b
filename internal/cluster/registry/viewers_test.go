package registry

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

func (s testServer) readViewerCounts(t *testing.T) map[string]int {
	counts := map[string]int{}
	for _, c := range s.listChannels(t) {
		counts[c.Name] = c.Viewers
	}
	return counts
}

// The third server has yet to learn of format version 4.
func TestLatestViewerCountWinsWhicheverWayItIsWritten(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, a, b testServer) {
		servers := []testServer{a, b, startServer(t, store, func(options *Options) { options.Format = &wire.Format{} })}
		random, expected := rand.New(rand.NewPCG(1, 2)), map[string]int{}
		for range 1000 {
			s, name, count := servers[random.IntN(len(servers))], fmt.Sprint(random.IntN(4)), random.IntN(3)
			_, exists := expected[name]
			switch operation := random.IntN(8); {
			case !exists:
				tombstone, _ := s.ReadChannel(t.Context(), name)
				update := ChannelUpdate{Viewers: &count}
				if tombstone.Version != 0 {
					update.Precondition = requireVersion(tombstone.Version)
				}
				s.putChannel(t, name, update)
				expected[name] = count
			case operation == 0:
				current, err := s.ReadChannel(t.Context(), name)
				require.NoError(t, err)
				require.NoError(t, getError(s.DeleteChannel(t.Context(), name, requireVersion(current.Version))))
				delete(expected, name)
			case operation == 1:
				require.Equal(t, expected[name], s.putChannel(t, name, ChannelUpdate{Priority: &count}).Channel.Viewers)
			case operation < 4:
				require.Equal(t, count, s.putChannel(t, name, ChannelUpdate{Viewers: &count}).Channel.Viewers)
				expected[name] = count
			default:
				require.NoError(t, getError(s.UpdateViewers(t.Context(), map[string]int{name: count})))
				expected[name] = count
			}
			require.Equal(t, expected, b.readViewerCounts(t))
			synctest.Wait()
		}
		require.Equal(t, expected, startServer(t, store).readViewerCounts(t))
		backup, err := a.CreateBackup(t.Context())
		require.NoError(t, err)
		for _, settings := range backup.Channels {
			require.Equal(t, expected[settings.Name], settings.Viewers)
		}
	})
}

func TestBulkUpdateWritesPagesOnceAllServersReadThem(t *testing.T) {
	runWithServers(t, func(t *testing.T, store *kvtest.Store, _, b testServer) {
		const channelCount = 3000
		var format wire.Format
		a := startServer(t, store, func(options *Options) { options.Format = &format })
		var group sync.WaitGroup
		for index := range channelCount {
			group.Go(func() { assert.NoError(t, getError(a.PutChannel(t.Context(), fmt.Sprint(index), ChannelUpdate{}))) })
		}
		group.Wait()
		updateAll := func(offset int) (keyCountsByTable map[string]int) {
			keyCountsByTable = map[string]int{}
			a.client.SetFaultHook(func(call kvtest.Call) kvtest.Fault {
				for _, transaction := range call.Transactions {
					for _, entry := range transaction.Puts {
						tableName, _, _ := strings.Cut(strings.TrimPrefix(entry.Key, settingsPrefix), "/")
						keyCountsByTable[tableName]++
					}
				}
				return kvtest.Fault{}
			})
			expected := map[string]int{}
			for index := range channelCount {
				expected[fmt.Sprint(index)] = index + offset
			}
			require.NoError(t, getError(a.UpdateViewers(t.Context(), expected)))
			require.Equal(t, expected, b.readViewerCounts(t))
			return keyCountsByTable
		}
		keyCounts := updateAll(1)
		require.Equal(t, channelCount, keyCounts["channels"])
		require.Zero(t, keyCounts["viewers"])

		format.Raise(viewerPagesFormat)
		keyCounts = updateAll(2)
		require.Zero(t, keyCounts["channels"])
		require.LessOrEqual(t, keyCounts["viewers"], viewerPageCount)
		require.Empty(t, updateAll(2))
	})
}
