package dispatch_test

import (
	"testing"

	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
)

func getCPUSaturation() shedding.Saturation {
	return shedding.Saturation{Bottleneck: shedding.BottleneckCPU}
}

// Only the shard may give up a job. Otherwise its entry would stay open until the deadline.
func TestSaturatedServerDropsNoCommittedJob(t *testing.T) {
	c := startCluster(t, func(o *dispatch.Options) { o.GetSaturation = getCPUSaturation })
	c.startWorker("one", &testWorker{})
	c.requireResult(c.addJobs(c.servers[0], 2)[1], "one")
}
