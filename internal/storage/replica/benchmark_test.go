package replica_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/replica/replicatest"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// BenchmarkSegmentSet reports the CPU time of three servers, on the real disk, for one segment set:
// five objects written twice and read once on the preferred holder. It has no public HTTP traffic.
// Sets start at a fixed rate, so -benchtime must be a count, such as 400x.
func BenchmarkSegmentSet(b *testing.B) {
	for _, load := range []struct {
		setsPerSecond, sizeDivisor int
		useTLS                     bool
	}{{40, 1, false}, {40, 1, true}, {150, 1, false}, {750, 100, false}, {7500, 100, false}} {
		b.Run(fmt.Sprintf("rate=%d,divisor=%d,tls=%t", load.setsPerSecond, load.sizeDivisor, load.useTLS), func(b *testing.B) {
			c := replicatest.StartWithOptions(b, replicatest.Options{
				NodeCount: 3, TLS: load.useTLS, DisablePause: true,
				Configure: func(_ int, options *replica.Options) {
					options.Disk, options.Directory, options.MaxMemoryBytes = nil, b.TempDir(), 256<<20
				},
			})
			runSets(b, c, 3*load.setsPerSecond, load.setsPerSecond, load.sizeDivisor) // Warm-up.
			start := testenv.GetCPUTime(b)
			latencies := runSets(b, c, b.N, load.setsPerSecond, load.sizeDivisor)
			b.ReportMetric((testenv.GetCPUTime(b)-start).Seconds()*1000/float64(b.N), "cpu-ms/set")
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// runSets returns the latency of each set's source write. Objects expire after about a second.
func runSets(b *testing.B, c *replicatest.Cluster, setCount, setsPerSecond, sizeDivisor int) []time.Duration {
	if b.N == 1 { // The testing package's trial run.
		setCount = 1
	}
	data, latencies := generateData(0, 3_100_000), make([]time.Duration, setCount)
	var group sync.WaitGroup
	start := time.Now()
	for setIndex := range setCount {
		time.Sleep(time.Until(start.Add(time.Duration(setIndex) * time.Second / time.Duration(setsPerSecond))))
		if setIndex%(setsPerSecond/2) == 0 {
			floor := c.Revision.Add(1) - 2
			for _, node := range c.Nodes {
				node.SetFloors([]int64{floor})
			}
		}
		group.Go(func() {
			owner := c.Nodes[setIndex%3]
			for index, size := range []int{3_000_000, 1_700_000, 700_000, 300_000, 115_000} {
				body, writeStart := data[setIndex%100_000:][:size/sizeDivisor], time.Now()
				ref, err := c.Nodes[(setIndex/3+index)%3].Write(b.Context(), replica.WriteRequest{Body: bytes.NewReader(body), Size: len(body), Preferred: owner.ID})
				if index == 0 {
					latencies[setIndex] = time.Since(writeStart)
				}
				if !assert.NoError(b, err) {
					return
				}
				if content, err := owner.Read(b.Context(), ref); assert.NoError(b, err) {
					assert.True(b, bytes.Equal(body, content.Bytes()))
					content.Release()
				}
			}
		})
	}
	group.Wait()
	return latencies
}
