package audit

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	channelCount = 100
	// The first mixedChannelCount channels have fixed patterns, and minBusyChannelCount of them are busy.
	mixedChannelCount   = 4*int(patternCount) + 16
	minBusyChannelCount = 4
	maxBusyChannelCount = minBusyChannelCount + channelCount - mixedChannelCount
	// settleTime lets a returned server take shards again, so that the next fault can hit it as an owner.
	settleTime = 9 * time.Second
)

func TestFaults(t *testing.T) {
	cluster := startCluster(t, ladderVariable)
	for range *workerCount {
		_, err := cluster.AddWorker("--slots", "1")
		require.NoError(t, err)
	}
	ctx, stopRequests := context.WithCancel(t.Context())
	defer stopRequests()
	shared := &traffic{cluster: cluster, http2Client: newClient(cluster.TLSConfig, true), startTime: time.Now(), ctx: ctx}
	channels := createChannels(t, shared)

	publisherContext, stopPublishers := context.WithCancel(ctx)
	defer stopPublishers()
	var publishers sync.WaitGroup
	for _, c := range channels {
		c.startViewers(ctx)
		publishers.Go(func() { c.publish(publisherContext) })
		if c.pattern == patternBanned {
			publishers.Go(func() { c.moderate(publisherContext) })
		}
	}
	var maxStall time.Duration
	shared.requests.Go(func() { maxStall = measureMaxStall(ctx) })

	h := &history{}
	shared.requests.Go(func() { h.Ownership = shared.sampleOwnership(ctx) })
	faults := &injector{traffic: shared, t: t, random: mathrand.New(mathrand.NewPCG(*seed, 0))}
	for _, kind := range selectFaults(t, faults.random) {
		time.Sleep(settleTime)
		h.Faults = append(h.Faults, faults.injectFault(kind))
		if kind.scope == scopeCluster {
			requireReturn(t, "reading all segments", func() { readAllSegments(channels) })
		}
	}
	time.Sleep(settleTime)
	stopPublishers()
	requireReturn(t, "the last uploads", publishers.Wait)
	time.Sleep(listingLimit + time.Second)
	requireReturn(t, "reading all segments", func() { readAllSegments(channels) })
	stopRequests()
	shared.requests.Wait()

	for _, c := range channels {
		h.Channels = append(h.Channels, &c.history)
	}
	violations, checkers := checkHistory(h)
	t.Logf("seed %d, time 0 is %s; the clients themselves were stalled for at most %v", *seed, shared.startTime.UTC().Format(time.StampMilli), maxStall)
	logCoverage(t, checkers)
	for _, f := range h.Faults {
		logFaultEffects(t, f, checkers)
	}
	reportViolations(t, violations)
	for _, worker := range cluster.GetWorkers() {
		assert.True(t, worker.IsRunning(), worker.DescribeLog())
	}
	if t.Failed() {
		writeHistory(t, cluster.directory, h)
	}
}

// createChannels gives twelve channels each to conflicts and takeovers, and four to each other special pattern.
// Further busy channels replace steady ones.
func createChannels(t *testing.T, shared *traffic) (channels []*channelClients) {
	require.True(t, *busyChannelCount >= minBusyChannelCount && *busyChannelCount <= maxBusyChannelCount,
		"-audit.busy-channels is %d, but must be from %d to %d", *busyChannelCount, minBusyChannelCount, maxBusyChannelCount)
	shardCount := decodeJSON[clusterStatus](shared.cluster.sendAdmin(0, http.MethodGet, "/v1/status", "")).ShardCount
	for index := range channelCount {
		c := &channelClients{
			traffic: shared, streamKey: rand.Text(), random: mathrand.New(mathrand.NewPCG(*seed, uint64(index)+1)),
			playlists: map[string]*playlist{}, segments: map[string]time.Duration{},
			history: channelHistory{Name: fmt.Sprintf("channel-%d", index), Viewers: 1_000_000 / (index + 1), Ends: map[int]time.Duration{}},
		}
		switch {
		case index < 4*int(patternCount):
			c.pattern = pattern(index) % patternCount
		case index < mixedChannelCount:
			c.pattern = []pattern{patternConflict, patternTakeover}[index%2]
		case index < mixedChannelCount+*busyChannelCount-minBusyChannelCount:
			c.pattern = patternBusy
		}
		body := fmt.Sprintf(`{"viewers": %d, "stream_key": %q}`, c.history.Viewers, c.streamKey)
		result := shared.cluster.sendAdmin(index%3, http.MethodPut, "/v1/channels/"+c.history.Name, body)
		require.Equal(t, http.StatusCreated, result.status)
		id, err := strconv.ParseUint(decodeJSON[struct{ ID string }](result).ID, 16, 64)
		require.NoError(t, err)
		c.history.Shard = int(id % uint64(shardCount))
		channels = append(channels, c)
	}
	return channels
}

func selectFaults(t *testing.T, random *mathrand.Rand) (kinds []faultKind) {
	if *faultNames == "" {
		kinds = slices.Clone(faultKinds)
		random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		return kinds
	}
	for name := range strings.SplitSeq(*faultNames, ",") {
		index := slices.IndexFunc(faultKinds, func(kind faultKind) bool { return kind.name == name })
		require.GreaterOrEqual(t, index, 0, "-audit.faults has the unknown fault %q", name)
		kinds = append(kinds, faultKinds[index])
	}
	return kinds
}

// requireReturn fails the test, but lets it check the history, if run takes more than a minute.
func requireReturn(t *testing.T, description string, run func()) {
	done := make(chan struct{})
	go func() { run(); close(done) }()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Errorf("%s did not finish within a minute", description)
	}
}

// measureMaxStall tells a starved machine from a slow cluster. It excuses no violation.
func measureMaxStall(ctx context.Context) (maxStall time.Duration) {
	const period = 10 * time.Millisecond
	for start := time.Now(); sleep(ctx, period); start = time.Now() {
		maxStall = max(maxStall, time.Since(start)-period)
	}
	return maxStall.Round(time.Millisecond)
}

// logCoverage fails a run whose history lacks a kind of event, because the checker would pass it.
func logCoverage(t *testing.T, checkers []*channelChecker) {
	counts := map[string]int{}
	for _, c := range checkers {
		counts["bans"] += len(c.Bans)
		for _, u := range c.Uploads {
			counts[fmt.Sprint("uploads/", u.Status)]++
		}
		for _, r := range c.PlaylistReads {
			counts[fmt.Sprint("playlists/", r.Status)]++
		}
		for _, r := range c.NativeReads {
			counts[fmt.Sprint("native-playlists/", r.Status)]++
		}
		for _, r := range c.SegmentReads {
			counts[fmt.Sprint("segments/", r.Status)]++
		}
		for level, listings := range c.listings {
			for _, l := range listings {
				counts[strings.TrimSuffix(renditions[level]+"/"+l.GapReason, "/")]++
			}
		}
	}
	t.Log(counts)
	for _, name := range append([]string{"uploads/200", "uploads/201", "uploads/409", "uploads/410", "native-playlists/200", "bans"}, renditions...) {
		assert.Positive(t, counts[name], "the run did not cover %s", name)
	}
}

// logFaultEffects describes the segments from shortly before a fault until shortly before the next.
func logFaultEffects(t *testing.T, f fault, checkers []*channelChecker) {
	const margin = 4 * time.Second
	var maxDelay time.Duration
	segmentCount, failedOwnerCount, gapCounts := 0, 0, map[string]int{}
	for _, c := range checkers {
		if f.Scope == scopeServerFailure && c.hasOwnerFailed(f, f.End) {
			failedOwnerCount++
		}
		for sequence, s := range c.saved {
			span := interval{s.firstAttemptAt, c.listings[sourceLevel][sequence].seenAt}
			if span.Start < f.Start-margin || span.Start > f.End+settleTime-margin || c.mayBeBanned(span) {
				continue
			}
			segmentCount, maxDelay = segmentCount+1, max(maxDelay, span.End-span.Start)
			for level, listings := range c.listings {
				if reason := listings[sequence].GapReason; reason != "" {
					gapCounts[renditions[level]+"/"+reason]++
				}
			}
		}
	}
	t.Logf("%s: %d sources listed within %v; the owner of %d channels failed; gaps: %v", f.Name, segmentCount, maxDelay.Round(time.Millisecond), failedOwnerCount, gapCounts)
}

func reportViolations(t *testing.T, violations []violation) {
	byRule := map[string][]string{}
	for _, v := range violations {
		byRule[v.rule] = append(byRule[v.rule], v.evidence)
	}
	for _, rule := range slices.Sorted(maps.Keys(byRule)) {
		evidence := byRule[rule]
		mathrand.Shuffle(len(evidence), func(i, j int) { evidence[i], evidence[j] = evidence[j], evidence[i] })
		t.Errorf("%d violations of %q, such as:\n%s", len(evidence), rule, strings.Join(evidence[:min(len(evidence), 12)], "\n"))
	}
}

func writeHistory(t *testing.T, directory string, h *history) {
	for _, c := range h.Channels {
		data, err := json.Marshal(c)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, c.Name+".json"), data, 0o600))
	}
}
