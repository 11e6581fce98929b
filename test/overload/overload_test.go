package overload

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// lateBroadcasts try to start while the capacity is short.
const lateBroadcasts = "events: [{at: 40s, action: add, target: streams, fraction: 0.05}]"

// latenessKinds are the violations that a cluster cannot avoid while even the sources do not fit.
var latenessKinds = []string{"source_late", "entry_late", "result_delayed", "append_late", "source_unread", "object_unread"}

// requireOrderlyDegradation checks a run whose capacity was about two thirds of its need from 16 s to 72 s.
func (r *loadRun) requireOrderlyDegradation() {
	require.NoError(r.t, r.result.Err())
	require.Positive(r.t, r.result.OverloadRefusals)
	shortfall := r.summarizePeriod(32, 72)
	require.Equal(r.t, shortfall.sourceCount, shortfall.published[0], "the lowest rendition has gaps")
	require.Greater(r.t, shortfall.shed[3], shortfall.sourceCount/2, "the highest rendition is not shed")
	r.requireRecovery()
}

// requireRecovery checks that the run ends with every rendition, and has lost no source.
func (r *loadRun) requireRecovery() {
	r.requireSavedSources()
	end := int(r.result.DurationSeconds)
	last := r.summarizePeriod(end-8, end)
	require.GreaterOrEqual(r.t, last.sourceCount, int64(2*channelCount*0.9))
	require.Less(r.t, last.sourcePublishMsMax, int64(2000))
	require.Greater(r.t, last.published[3], last.sourceCount*9/10, "the highest rendition has not returned")
}

func (r *loadRun) requireOnlyKinds(kinds ...string) {
	require.Subset(r.t, kinds, slices.Collect(maps.Keys(r.result.ViolationCounts)), "%v", r.result.Violations)
}

func useOwnDisks(t *testing.T) func(*config.Config) {
	return func(configuration *config.Config) { configuration.DataDirectory = mountDisk(t) }
}

func TestSaturatedLinkShedsRenditions(t *testing.T) {
	runIsolated(t, func() {
		r := startRun(t, runOptions{duration: 120 * time.Second, scenarioSuffix: lateBroadcasts})
		r.sleepUntil(16)
		limitNetwork(t, 550)
		r.sleepUntil(72)
		limitNetwork(t, 1100)
		r.finish()
		r.requireOrderlyDegradation()
	})
}

func TestSaturatedDisksShedRenditions(t *testing.T) {
	runIsolated(t, func() {
		r := startRun(t, runOptions{duration: 120 * time.Second, scenarioSuffix: lateBroadcasts, configure: useOwnDisks(t)})
		group := r.createControlGroup("blkio")
		r.sleepUntil(16)
		r.limitDisks(group, 11)
		r.sleepUntil(72)
		r.limitDisks(group, 20)
		r.finish()
		r.requireOrderlyDegradation()
	})
}

// All channels upload at once, and so fill a link of twice their need for part of every segment.
func TestBurstsThatFitShedNothing(t *testing.T) {
	runIsolated(t, func() {
		limitNetwork(t, 1700)
		r := startRun(t, runOptions{duration: 64 * time.Second, phase: "aligned"})
		r.finish()
		require.NoError(t, r.result.Err())
		total := r.summarizePeriod(24, 64)
		require.Equal(t, total.sourceCount, total.published[3])
	})
}

// The viewers ask for ten times what the link carries, so some of their requests must fail.
func TestViewersDoNotStarveIngestOfBandwidth(t *testing.T) {
	runIsolated(t, func() {
		limitNetwork(t, 1200)
		r := startRun(t, runOptions{duration: 80 * time.Second, scenarioSuffix: `viewers: {count: 100, link_mbps: [20, 30]}
events: [{at: 16s, action: add, target: viewers, fraction: 14, ramp: 2s}]`})
		r.finish()
		r.requireOnlyKinds("object_unread")
		flood := r.summarizePeriod(24, 80)
		require.Equal(t, flood.sourceCount, flood.published[0], "the lowest rendition has gaps")
		r.requireSavedSources()
	})
}

// Each limit leaves too little for the sources alone. Afterwards the link has a third more than the load needs.
func TestCollapseLosesNothingAndEnds(t *testing.T) {
	for name, injectLimit := range map[string]func(*loadRun) (revert func()){
		"link": func(r *loadRun) func() {
			limitNetwork(r.t, 100)
			return func() {}
		},
		"disks": func(r *loadRun) func() {
			group := r.createControlGroup("blkio")
			r.limitDisks(group, 2)
			return func() { r.limitDisks(group, 20) }
		},
		"cores": func(r *loadRun) func() {
			group := r.createControlGroup("cpu")
			group.writeSetting(r.t, "cpu.cfs_quota_us", "10000")
			return func() { group.writeSetting(r.t, "cpu.cfs_quota_us", "-1") }
		},
		"quorum": func(r *loadRun) func() {
			require.NoError(r.t, errors.Join(r.GetServers()[1].Pause(), r.GetServers()[2].Pause()))
			return func() { require.NoError(r.t, errors.Join(r.GetServers()[1].Resume(), r.GetServers()[2].Resume())) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runIsolated(t, func() {
				r := startRun(t, runOptions{duration: 136 * time.Second, configure: useOwnDisks(t)})
				r.sleepUntil(16)
				revert := injectLimit(r)
				r.sleepUntil(48)
				revert()
				limitNetwork(t, 1100)
				r.finish()
				r.requireOnlyKinds(latenessKinds...)
				r.requireRecovery()
			})
		})
	}
}

// Slow disks keep uploads in memory, and more broadcasts try to start. One server also gets more
// blocking reloads, and more requests that stall in their header, than its heap could hold.
func TestMemoryStaysWithinItsLimit(t *testing.T) {
	const memoryLimit, connectionCount = 320 << 20, 8000
	runIsolated(t, func() {
		r := startRun(t, runOptions{
			duration: 64 * time.Second, scenarioSuffix: "events: [{at: 24s, action: add, target: streams, fraction: 2}]",
			configure: func(configuration *config.Config) {
				useOwnDisks(t)(configuration)
				configuration.Limits.Memory, configuration.Storage.MemoryLimit = memoryLimit, 64<<20
			},
		})
		group := r.createControlGroup("blkio")
		r.sleepUntil(16)
		r.limitDisks(group, 11)
		for second := 20; second < 56; second += 12 {
			r.sleepUntil(second)
			for _, headerEnd := range []string{"\r\n\r\n", ""} {
				for index := range connectionCount {
					connection, err := net.Dial("tcp", strings.TrimPrefix(r.GetURLs()[0], "http://"))
					require.NoError(t, err)
					time.AfterFunc(time.Until(r.StartTime.Add(time.Duration(second+10)*time.Second)), func() { connection.Close() })
					// The server closes the connections above its limits.
					_, _ = fmt.Fprintf(connection, "GET /hls/streams-%d/source/index.m3u8?_HLS_msn=%d HTTP/1.1\r\nHost: origin\r\nCookie: %s%s",
						index%channelCount, second/4+1, strings.Repeat("x", 12<<10), headerEnd)
				}
			}
		}
		r.finish()
		for _, server := range r.GetServers() {
			peak := readPeakMemory(t, server.GetPID())
			t.Logf("%s: peak memory %d MiB", server.Name, peak>>20)
			assert.Less(t, peak, int64(memoryLimit))
		}
		r.requireOnlyKinds()
		require.Positive(t, r.result.OverloadRefusals)
		r.requireSavedSources()
	})
}
