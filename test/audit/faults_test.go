package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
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
	t.Parallel()
	kinds, count := selectFaults(t), *clusterCount
	if *faultNames != "" || *externalPath != "" {
		count = 1
	}
	for part := range slices.Chunk(kinds, (len(kinds)+count-1)/count) {
		t.Run("from "+part[0].name, func(t *testing.T) { auditFaults(t, part) })
	}
}

func auditFaults(t *testing.T, kinds []faultKind) {
	cluster := openCluster(t, "synthetic", []string{ladderVariable}, slices.Repeat([][]string{{"--slots", "1"}}, *workerCount))
	shared, stopTraffic := startTraffic(t, cluster)
	channels := createChannels(t, shared)

	publisherContext, stopPublishers := context.WithCancel(shared.ctx)
	defer stopPublishers()
	var publishers sync.WaitGroup
	for _, c := range channels {
		c.startViewers(shared.ctx)
		publishers.Go(func() { c.publish(publisherContext) })
		if c.pattern == patternBanned {
			publishers.Go(func() { c.moderate(publisherContext) })
		}
	}
	h := &history{}
	shared.requests.Go(func() { h.Ownership = shared.sampleOwnership(shared.ctx) })
	h.Faults = shared.runFaults(t, kinds, channels)
	stopPublishers()
	requireReturn(t, "the last uploads", publishers.Wait)
	time.Sleep(listingLimit + time.Second)
	requireReturn(t, "reading all segments", func() { readAllSegments(channels) })
	stopTraffic()

	for _, c := range channels {
		h.Channels = append(h.Channels, &c.history)
	}
	violations, checkers := checkHistory(h)
	logCoverage(t, checkers)
	for _, f := range h.Faults {
		logFaultEffects(t, f, checkers)
	}
	reportViolations(t, cluster, h, violations)
}

// runFaults injects the faults, or waits for those of -audit.cluster. It returns once the last has settled.
func (t *traffic) runFaults(test *testing.T, kinds []faultKind, channels []*channelClients) (faults []fault) {
	defer time.Sleep(settleTime)
	if t.cluster.external != nil {
		return t.waitForFaults()
	}
	i := &injector{traffic: t, t: test, random: mathrand.New(mathrand.NewPCG(*seed, 0))}
	for _, kind := range kinds {
		time.Sleep(settleTime)
		faults = append(faults, i.injectFault(kind))
		if kind.scope == scopeCluster {
			requireReturn(test, "reading all segments", func() { readAllSegments(channels) })
		}
	}
	return faults
}

// createChannels gives twelve channels each to conflicts and takeovers, and four to each other special pattern.
// Further busy channels replace steady ones. Every ninth channel is protected, and the steady ones all send the same bytes.
func createChannels(t *testing.T, shared *traffic) (channels []*channelClients) {
	require.True(t, *busyChannelCount >= minBusyChannelCount && *busyChannelCount <= maxBusyChannelCount,
		"-audit.busy-channels is %d, but must be from %d to %d", *busyChannelCount, minBusyChannelCount, maxBusyChannelCount)
	for index := range channelCount {
		c := newChannelClients(shared, fmt.Sprintf("channel-%d", index), 1_000_000/(index+1))
		c.history.IsProtected, c.random = index%9 == 0, mathrand.New(mathrand.NewPCG(*seed, uint64(index)+1))
		switch {
		case index < 4*int(patternCount):
			c.pattern = pattern(index) % patternCount
		case index < mixedChannelCount:
			c.pattern = []pattern{patternConflict, patternTakeover}[index%2]
		case index < mixedChannelCount+*busyChannelCount-minBusyChannelCount:
			c.pattern = patternBusy
		}
		c.phase = time.Duration(c.random.Int64N(int64(c.getSegmentDuration())))
		if c.pattern == patternSteady {
			c.random = mathrand.New(mathrand.NewPCG(*seed, 0))
		}
		c.createChannel(t, index%3)
		channels = append(channels, c)
	}
	return channels
}

func selectFaults(t *testing.T) (kinds []faultKind) {
	if *faultNames == "" {
		kinds = slices.Clone(faultKinds)
		mathrand.New(mathrand.NewPCG(*seed, 0)).Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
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
		for _, r := range c.SegmentReads {
			if len(c.Bans) > 0 && r.Start > c.Bans[0].Possible.End {
				counts[fmt.Sprint("segments-after-ban/", r.Status)]++
			}
		}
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
				if c.IsProtected && l.GapReason == "shed" {
					counts["protected/shed"]++
				}
			}
		}
	}
	t.Log(counts)
	for _, name := range append([]string{"uploads/200", "uploads/201", "uploads/409", "uploads/410", "native-playlists/200", "bans", "segments-after-ban/200", "segments-after-ban/410"}, renditions...) {
		assert.Positive(t, counts[name], "the run did not cover %s", name)
	}
}

// logFaultEffects describes the segments from shortly before a fault until shortly before the next.
func logFaultEffects(t *testing.T, f fault, checkers []*channelChecker) {
	const margin = 4 * time.Second
	var maxDelay, maxRenditionDelay time.Duration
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
				if seenAt := listings[sequence].seenAt; !c.mayBeBanned(interval{s.End, seenAt}) {
					maxRenditionDelay = max(maxRenditionDelay, seenAt-s.End)
				}
				if reason := listings[sequence].GapReason; reason != "" {
					gapCounts[renditions[level]+"/"+reason]++
				}
			}
		}
	}
	t.Logf("%s: %d sources listed within %v, and their renditions within %v; the owner of %d channels failed; gaps: %v",
		f.Name, segmentCount, maxDelay.Round(time.Millisecond), maxRenditionDelay.Round(time.Millisecond), failedOwnerCount, gapCounts)
}

// reportViolations also requires that no worker has given up, and keeps the history of a failed test.
func reportViolations(t *testing.T, cluster *testCluster, h *history, violations []violation) {
	byRule := map[string][]string{}
	for _, v := range violations {
		byRule[v.rule] = append(byRule[v.rule], v.evidence)
	}
	for _, rule := range slices.Sorted(maps.Keys(byRule)) {
		evidence := byRule[rule]
		mathrand.Shuffle(len(evidence), func(i, j int) { evidence[i], evidence[j] = evidence[j], evidence[i] })
		t.Errorf("%d violations of %q, such as:\n%s", len(evidence), rule, strings.Join(evidence[:min(len(evidence), 12)], "\n"))
	}
	for _, worker := range cluster.GetWorkers() {
		assert.True(t, worker.IsRunning(), worker.DescribeLog())
	}
	if !t.Failed() {
		return
	}
	for _, c := range h.Channels {
		data, err := json.Marshal(c)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(cluster.directory, c.Name+".json"), data, 0o600))
	}
}
