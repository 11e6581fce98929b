package shard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func TestBanThatAnEarlierOwnerAppliedKeepsItsEvidenceAndItsWindows(t *testing.T) {
	for name, test := range map[string]struct{ exists, isComplete bool }{"new": {}, "unfinished": {true, false}, "complete": {true, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, 1, nil)
				var windows []timeline.WindowID
				for _, broadcast := range []string{"first", "second"} {
					source := c.newSource(1, 0)
					source.Broadcast = broadcast
					c.save(source)
					reply, err := c.getServer(c.findOwner()).ReadRecordings(t.Context(), recording.Query{Channel: 1, NeedsRecents: true})
					require.NoError(t, err)
					windows = append(windows, reply.Recents[len(reply.Recents)-1].Window)
					time.Sleep(time.Minute)
				}
				c.mutex.Lock()
				c.settings[1] = channel.Channel{ID: 1, Disabled: true}
				c.mutex.Unlock()
				derivedID := deriveEvidenceID(1, windows[1])
				findEvidence := func(id recording.ID) (bool, bool) { return test.exists && id == derivedID, test.isComplete }
				var works []ArchiveWork
				for range 3 {
					works = c.getServer(c.findOwner()).ListArchiveWork(t.Context(), time.Hour, func(object.Key) bool { return false }, findEvidence)
					time.Sleep(time.Second)
				}
				require.Len(t, works, 1)
				require.Len(t, works[0].Recordings, 1)
				evidence := works[0].Recordings[0]
				require.Equal(t, test.exists, evidence.ID == derivedID)
				require.Equal(t, !test.isComplete, evidence.Ban.Contains(windows[0]))
				require.True(t, evidence.Ban.Contains(windows[1]))
			})
		})
	}
}

// The new release keeps segments for longer, so at first it knows of none that has expired.
func TestRestartFromVersion4BansOnlyTheWindowsOfTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retention = 2 * time.Minute
		c := startTestCluster(t, 1, nil, func(options *Options) {
			options.Settings.Format = new(wire.Format)
			options.Settings.Format.Raise(recording.MinVersion)
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for _, server := range c.servers {
			go server.PublishFloors(ctx, func() time.Duration { return retention }, func([]int64) {})
		}
		var windows []timeline.WindowID
		for _, broadcast := range []string{"expired", "recent"} {
			source := c.newSource(1, 0)
			source.Broadcast = broadcast
			c.save(source)
			reply, err := c.getServer(c.findOwner()).ReadRecordings(t.Context(), recording.Query{Channel: 1, NeedsRecents: true})
			require.NoError(t, err)
			windows = append(windows, reply.Recents[len(reply.Recents)-1].Window)
			time.Sleep(retention - 20*time.Second)
		}
		cancel()
		for _, server := range c.servers {
			server.stop()
		}
		c.mutex.Lock()
		c.settings[1] = channel.Channel{ID: 1, Disabled: true}
		c.mutex.Unlock()
		for index := range c.servers {
			c.startServer(index)
		}
		time.Sleep(10 * time.Second)
		reply, err := c.getServer(c.findOwner()).ReadRecordings(t.Context(), recording.Query{Channel: 1, NeedsBans: true})
		require.NoError(t, err)
		require.Equal(t, []recording.WindowRange{{First: windows[1], End: windows[1] + 1}}, reply.Bans)
	})
}

// Below format version 5 the log does not say which windows have left the history.
func TestSuccessorInVersion4BansNoWindowThatHadLeftTheRetention(t *testing.T) {
	knownbug.ExpectFailure(t, `the ban covers a window that had left the history`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := startTestCluster(t, 1, nil, func(options *Options) {
				options.Settings.Format = new(wire.Format)
				options.Settings.Format.Raise(recording.MinVersion)
			})
			listWork := func() (works []ArchiveWork) {
				for range 3 {
					works = c.getServer(c.findOwner()).ListArchiveWork(t.Context(), 10*time.Second, func(object.Key) bool { return false }, func(recording.ID) (bool, bool) { return false, false })
					time.Sleep(time.Second)
				}
				return works
			}
			c.save(c.newSource(1, 0))
			time.Sleep(time.Minute)
			listWork()
			reply, err := c.getServer(c.findOwner()).ReadRecordings(t.Context(), recording.Query{Channel: 1, NeedsRecents: true})
			require.NoError(t, err)
			require.Empty(t, reply.Recents)

			c.getServer(c.findOwner()).stop()
			c.mutex.Lock()
			c.settings[1] = channel.Channel{ID: 1, Disabled: true}
			c.mutex.Unlock()
			time.Sleep(10 * time.Second)
			require.Empty(t, listWork(), "the ban covers a window that had left the history")
		})
	})
}
