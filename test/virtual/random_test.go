package virtual

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first schedule of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 6, "number of schedules of TestRandomFaults")
)

var allFaults = []Fault{
	Crash, PowerLoss, Restart, Pause, Drain,
	EmptyDisk, OldDisk, FullDisk, FailingDisk, SlowDisk, StalledDisk, DamagedDisk,
	Partition, InboundPartition, OutboundPartition, PeerPartition, OneWayToPeers, Delay, PeerDelay, PacketLoss, NewSlowLink(100e3),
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
			Test(t, options, func(_ *testing.T, c *Cluster) {
				r := c.StartLoad(load)
				roles := []func() *Server{c.SelectAny, c.FindLeader, c.FindController, c.FindBusiest}
				for time.Until(r.EndTime) > maxFaultDuration {
					fault, target := allFaults[random.IntN(len(allFaults))], roles[random.IntN(len(roles))]()
					r.RunFault(fault, target, time.Duration(random.Int64N(int64(maxFaultDuration))))
					time.Sleep(time.Duration(random.Int64N(int64(maxFaultDuration / 2))))
				}
				r.RequirePromises()
			})
		})
	}
}
