package virtual

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first schedule of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 6, "number of schedules of TestRandomFaults")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // The heap is small, and each collection stops all parallel clusters.
	m.Run()
}

// maxSourceMs is the limit of docs/guarantees.md for one fault, and far below the promised 8 s.
const maxSourceMs = 3000

var allFaults = []Fault{
	Crash, PowerLoss, Restart, Pause, Drain,
	EmptyDisk, OldDisk, FullDisk, FailingDisk, SlowDisk, StalledDisk, DamagedDisk,
	Partition, InboundPartition, OutboundPartition, PeerPartition, OneWayToPeers, Delay, PeerDelay, PacketLoss, NewSlowLink(100e3),
	MetadataPartition, SlowMetadata,
}

// Each seed draws a cluster, a pool of workers, and a schedule of faults that follow each other's repair.
func TestRandomFaults(t *testing.T) {
	const duration, maxFaultDuration = 70 * time.Second, 12 * time.Second
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			options := []Options{{}, {}, {ServerCount: 4}, {ServerCount: 5}, {ServerCount: 5, MemberCount: 5}}[random.IntN(5)]
			load := []Load{{}, {}, {WorkerCount: 6, SlotsPerWorker: 6}, {WorkerCount: 1, SlotsPerWorker: 36}}[random.IntN(4)]
			options.Seed, load.Duration = seed, duration
			load.LowLatencyCount = int(seed / 8 % 2 * 3)
			Test(t, options, func(t *testing.T, c *Cluster) {
				r := c.StartLoad(load)
				for _, s := range c.Servers[:random.IntN(2)*len(c.Servers)] {
					DuplicateCommits.Inject(c, s) // This is no failure: any slow call is hedged.
				}
				roles := []func() *Server{c.SelectAny, c.FindLeader, c.FindController, c.FindBusiest}
				for time.Until(r.EndTime) > maxFaultDuration {
					fault, target := allFaults[random.IntN(len(allFaults))], roles[random.IntN(len(roles))]()
					// Half of the faults end at about the time of their detection.
					r.RunFault(fault, target, time.Duration(random.Int64N(int64([]time.Duration{time.Second, maxFaultDuration}[random.IntN(2)]))))
					time.Sleep(time.Duration(random.Int64N(int64(maxFaultDuration / 2))))
				}
				result := r.RequirePromises()
				require.LessOrEqual(t, result.SourcePublishMsMax, int64(maxSourceMs))
				requireNoDroppedPart(t, result)
			})
		})
	}
}
