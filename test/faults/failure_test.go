package faults

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/report"
)

func TestFailuresOfAServerWithAllRoles(t *testing.T) {
	requireFaultSet(t, "short")
	r := startRunWithRelapses(t, localcluster.Options{Partitionable: true}, 90*time.Second)
	for _, f := range []fault{crash, pause, partition, oldDisk, outboundPartition, failingDisk} {
		r.runFault(f, r.combineRoles(), 4*time.Second)
	}
	r.requirePromises()
}

// No disk and no cache outlasts this test, so only repaired copies can serve the first segments.
func TestLostCopiesAreRepaired(t *testing.T) {
	requireFaultSet(t, "short")
	r := startRun(t, localcluster.Options{TLS: true}, 40*time.Second)
	servers := r.GetServers()
	sources := r.fetchSources(servers[0])
	for _, server := range servers {
		r.runFault(emptyDisk, server, 0)
	}
	r.requireSources(servers[0], sources)
	r.requirePromises()
}

// While a majority is down, entries may be late. Nothing may be lost or wrong.
func TestQuorumLossAndClusterCrash(t *testing.T) {
	requireFaultSet(t, "short")
	outage := 5 * time.Second
	if *faultSet == "long" {
		outage = time.Minute // Longer than a playlist's window and than reconnect_window.
	}
	r := startRun(t, localcluster.Options{}, 45*time.Second+outage*5/4)
	servers, playlistPath := r.GetServers(), r.listSourceDirectories()[0]+"index.m3u8"
	survivor := servers[0]
	sources := r.fetchSources(survivor)
	crashServers := func(action string, crashed []*localcluster.Server, runOutage func()) {
		recordRecovery := r.recordFault("", action)
		for _, server := range crashed {
			server.Kill()
		}
		runOutage()
		for _, server := range crashed {
			require.NoError(t, server.Start())
		}
		require.NoError(t, r.WaitUntilReady(t.Context()))
		recordRecovery()
		r.waitUntilRepaired()
		r.requireSources(survivor, sources)
	}

	crashServers("cluster crash", servers, func() {})
	time.Sleep(media.TargetDuration)
	sources = r.fetchSources(survivor)
	crashServers("quorum loss", servers[1:], func() {
		r.waitUntil("the survivor is not ready", func() bool { return !survivor.IsReady(t.Context()) })
		status, body := r.FetchURL(survivor.URL + playlistPath)
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, body, "quorum")
		time.Sleep(outage)
	})
	result := r.finish()
	r.requireValidDespiteOutages(result)
	recoveryTime := result.Faults[len(result.Faults)-1].TimeSeconds
	for _, violation := range result.Violations {
		require.Contains(t, []string{"source_late", "entry_late", "append_late"}, violation.Kind, violation)
		require.Less(t, violation.TimeSeconds, recoveryTime+8, violation)
	}
	last := result.Timeline[len(result.Timeline)-8:]
	require.True(t, slices.ContainsFunc(last, func(row report.Row) bool { return row.PublishedPixels > 0 }), "transcoding has resumed")
}

// The pause outlasts the retention, so the server wakes up with uploads and copies that have expired.
func TestPauseOfMinutes(t *testing.T) {
	requireFaultSet(t, "long")
	r := startRun(t, localcluster.Options{}, 4*time.Minute)
	r.runFault(pause, r.combineRoles(), 3*time.Minute)
	r.requirePromises()
}

// A server that is slow, but never silent, must not slow down the others.
func TestSlowLinks(t *testing.T) {
	requireFaultSet(t, "long")
	r := startRun(t, localcluster.Options{Partitionable: true}, 2*time.Minute)
	for _, f := range []fault{slowLinks, slowerLinks} {
		r.runFault(f, r.combineRoles(), 25*time.Second)
	}
	r.requirePromises()
}

func TestRandomFaults(t *testing.T) {
	requireFaultSet(t, "long")
	for name, test := range map[string]struct {
		options localcluster.Options
		faults  []fault
	}{
		"3 servers":                 {localcluster.Options{TLS: true}, allFaults},
		"5 servers, 3 etcd members": {localcluster.Options{ServerCount: 5, MemberCount: 3}, allFaults},
		"5 servers, 5 etcd members": {localcluster.Options{ServerCount: 5, MemberCount: 5}, allFaults},
		"4 servers, packet loss":    {localcluster.Options{ServerCount: 4, MemberCount: 3}, packetFaults},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := test.options
			options.Partitionable = true
			r := startRun(t, options, *randomDuration)
			random := rand.New(rand.NewPCG(*faultSeed, uint64(options.ServerCount+options.MemberCount)))
			selectAny := func() *localcluster.Server { return r.GetServers()[random.IntN(len(r.GetServers()))] }
			roles := []func() *localcluster.Server{selectAny, r.findLeader, r.findController, r.combineRoles}
			drawDuration := func() time.Duration { return time.Duration(random.Int64N(12_000)) * time.Millisecond }
			for time.Until(r.endTime) > conditionTimeout {
				r.runFault(test.faults[random.IntN(len(test.faults))], roles[random.IntN(len(roles))](), drawDuration())
				time.Sleep(drawDuration())
			}
			r.requirePromises()
		})
	}
}

// TCP retransmits 12.6 and 25.4 s after a packet was first lost, so the connections that the first
// fault interrupts stay silent for more than 10 s after its end.
func TestSecondFailureRightAfterAPartition(t *testing.T) {
	requireFaultSet(t, "long")
	r := startRunWithRelapses(t, localcluster.Options{TLS: true, Partitionable: true}, 110*time.Second)
	for index, f := range []fault{packetDrop, inboundPacketDrop, packetDrop} {
		partitioned := r.findLeader()
		if index == 0 {
			partitioned = r.findOther(partitioned)
		}
		r.runFault(f, partitioned, 14*time.Second)
		paused := r.findLeader()
		if paused == partitioned {
			paused = r.findOther(partitioned)
		}
		r.runFault(pause, paused, 9*time.Second) // Without a quorum, this exceeds the 8 s of a source segment.
	}
	r.requirePromises()
}
