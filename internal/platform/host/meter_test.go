package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForeignShareExcludesIdleAndLowPriorityTime(t *testing.T) {
	// In one second the four CPUs were idle for 0.5 s, ran niced processes for 1.5 s and this process for 1 s.
	files := map[string]string{
		"proc/stat":      "cpu0 0 150 0 50 0 0 0 40\ncpu4 0 100 0 100 0\n",
		"proc/self/stat": "7 (a) S 1 1 1 0 -1 0 0 0 0 0 50 50 0 0 20 0",
	}
	measure := func() Load { return (&Meter{host: newHost(files)}).Measure(time.Second) }
	require.Equal(t, Load{OwnCores: 1, BusyShare: 0.875, ForeignShare: 0.25}, measure())

	// Whatever their priority, other processes used 0.5 s of a quota of 2 cores.
	files["sys/fs/cgroup/cpu.max"], files["sys/fs/cgroup/cpu.stat"] = "200000 100000", "usage_usec 1500000\nuser_usec 1"
	require.Equal(t, Load{OwnCores: 1, BusyShare: 0.75, ForeignShare: 0.25}, measure())
}

func TestMeterFollowsAQuotaThatIsSetAfterTheStart(t *testing.T) {
	files := map[string]string{"proc/stat": "cpu0 0 0 0 300 0\n", "proc/self/stat": "7 (a) S 1 1 1 0 -1 0 0 0 0 0 50 50 0 0 20 0"}
	meter := &Meter{host: newHost(files)}
	files["sys/fs/cgroup/cpu.max"] = "100000 100000"
	meter.host.root = newHost(files).root
	require.Equal(t, Load{OwnCores: 1, BusyShare: 1, ForeignShare: 0.75, RevokedShare: 0.75}, meter.Measure(time.Second))
}
