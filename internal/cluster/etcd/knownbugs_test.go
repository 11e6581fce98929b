package etcd

import (
	"context"
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/cluster/kv/kvtest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// The catalog and the registry load through Watch. Its one read has a fixed timeout, after which it is repeated on every member.
func TestWatchReadsALargeSnapshotInPages(t *testing.T) {
	knownbug.ExpectFailure(t, "one request has read 50000 keys", func(t *testing.T) {
		const keyCount, keysPerCommit = 50_000, 1000
		specs, metrics := createSpecs(t, 1), prometheus.NewRegistry()
		startServers(t, specs)
		store := startClient(t, specs[0].Members, func(o *Options) { o.Registerer = metrics })
		for start := 0; start < keyCount; start += keysPerCommit {
			var transaction kv.Transaction
			for index := range keysPerCommit {
				transaction.Puts = append(transaction.Puts, kv.Entry{Key: fmt.Sprint("items/", start+index), Value: []byte("item")})
			}
			testenv.WaitUntil(t, testTimeout, "the keys are committed", func() bool {
				_, _, err := store.Commit(t.Context(), transaction)
				return err == nil
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		entryCount := 0
		store.Watch(ctx, "items/", func(change kv.Change) {
			if entryCount += len(change.Entries); entryCount >= keyCount {
				cancel()
			}
		})
		require.Equal(t, keyCount, entryCount)
		require.NotEqual(t, 1, countListCalls(t, metrics), "one request has read %d keys", keyCount)
	})
}

// countListCalls counts only the successful ones.
func countListCalls(t *testing.T, metrics prometheus.Gatherer) int {
	families, err := metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "sparecast_metadata_call_duration_seconds" && metric.GetLabel()[0].GetValue() == "list" {
				return int(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return 0
}

// The survivor cannot tell this from a run in which resuming loses commits. See journal/bugs/old-disk-defeats-proof.md.
func TestThreeMembersResumeAfterADeathDuringAPlannedRestart(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the members wait for an operator", func(t *testing.T) {
		c := startProcessCluster(t, 3)
		c.terminate(0)
		c.waitForProgress()
		c.kill(2)
		c.start(0, 1)
		testenv.WaitUntil(t, testTimeout, "the members resume or need an operator", func() bool {
			require.False(t, c.client.GetStatus().NeedsOperator, "the members wait for an operator")
			_, _, err := c.client.Get(t.Context(), "counter")
			return err == nil
		})
	})
}

// Only the periodic comparison with other members finds it. See journal/bugs/memory-error-is-served.md.
func TestMemoryErrorIsNotServed(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `the member serves "distinctive VALUE"`, func(t *testing.T) {
		server := startServers(t, createSpecs(t, 1))[0]
		commitUntilApplied(t, server, kvtest.NewPut("key", 0, storedValue))
		corruptDatabase(t, server)
		value := string(listUntilAnswered(t, server, "key")[0].Value)
		require.Equal(t, storedValue, value, "the member serves %q", value)
	})
}
