package integration

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

var slowdownCPUs = flag.String("slowdown-cpus", "", "four otherwise idle CPUs, such as 4-7, on which TestHostSlowdown measures")

// TestHostSlowdown times a job on four CPUs, alternately alone and beside a worker that has more
// 1080p60 video to encode than those CPUs can. It is a measurement, and has no threshold.
func TestHostSlowdown(t *testing.T) {
	if *slowdownCPUs == "" {
		t.Skip("pass -slowdown-cpus to measure")
	}
	c := startCluster(t, localcluster.Options{Encoder: encoder.KindFFmpeg}, func(configuration *config.Config) {
		configuration.Ladder = config.NewDefault().Ladder[1:2] // The lowest rendition is never shed.
		configuration.ShardCount = 1                           // One server has all jobs for the only worker.
	})
	generator := c.startFFmpeg("generator", "-f lavfi -i testsrc2=size=1920x1080:rate=60 -t 8 -pix_fmt yuv420p -c:v libx264 -preset veryfast -b:v 6M -g 120", c.getPath("source.ts"))
	c.waitUntil("the source is generated", func() bool { return !generator.IsRunning() })
	for index := range 12 {
		name := fmt.Sprintf("channel-%d", index)
		c.startProcess("push", "env", "SPARECAST_STREAM_KEY="+c.createChannel(name), binaryPath, "push", name, c.getPath("source.ts"), "--loop", "--server", c.GetURLs()[0])
	}

	pinned := []string{"taskset", "-c", *slowdownCPUs}
	for _, test := range []struct {
		name         string
		processCount int
		// With autogroups, a session is a scheduling group of its own, as a service or a container is.
		prefix, workerFlags []string
	}{
		{"same-group-4", 4, nil, nil},
		{"other-group-4", 4, []string{"setsid", "--wait"}, nil},
		{"other-group-2", 2, []string{"setsid", "--wait"}, nil},
		{"dedicated-4", 4, nil, []string{"--dedicated"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			for range 3 {
				alone, cpuTime := timeJob(t, slices.Concat(test.prefix, pinned), test.processCount)
				worker := c.startProcess("worker", slices.Concat(pinned,
					[]string{binaryPath, "worker", "--server", c.GetURLs()[0], "--join-token-file", c.JoinTokenFile}, test.workerFlags)...)
				time.Sleep(10 * time.Second) // The scheduler learns the worker's speed.
				coresBefore := measureCores(worker, func() { time.Sleep(4 * time.Second) })
				var beside time.Duration
				coresDuring := measureCores(worker, func() { beside, _ = timeJob(t, slices.Concat(test.prefix, pinned), test.processCount) })
				worker.Kill()
				// CPU time far below the time alone means that other load has disturbed the run.
				t.Logf("alone %.2f s (CPU %.2f s), beside %.2f s, slowdown %+.1f%%; the worker used %.1f cores before and %.2f during; %s",
					alone.Seconds(), cpuTime.Seconds(), beside.Seconds(), 100*(beside.Seconds()/alone.Seconds()-1), coresBefore, coresDuring,
					regexp.MustCompile(`slots=\d+`).FindAllString(c.readFile(worker.LogPath), -1))
			}
		})
	}
}

// timeJob compresses 12 MiB of the binary in processCount processes, and returns the CPU time per process too.
func timeJob(t *testing.T, prefix []string, processCount int) (elapsed, cpuTime time.Duration) {
	arguments := slices.Concat(prefix, []string{"sh", "-c", strings.Repeat(`head -c 12M "$0" | xz -6 -T1 >/dev/null & `, processCount) + "wait", binaryPath})
	job, startTime := exec.Command(arguments[0], arguments[1:]...), time.Now()
	require.NoError(t, job.Run())
	return time.Since(startTime), (job.ProcessState.UserTime() + job.ProcessState.SystemTime()) / time.Duration(processCount)
}

// measureCores returns the CPU time per second of a process and its children while action runs.
func measureCores(process *localcluster.Process, action func()) float64 {
	readSeconds := func() (total float64) {
		for _, pid := range append(listChildren(process.GetPID()), process.GetPID()) {
			stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // A child may have exited.
			for index, field := range strings.Fields(string(stat)) {
				if tickCount, _ := strconv.Atoi(field); index >= 13 && index <= 16 {
					total += float64(tickCount) / 100
				}
			}
		}
		return total
	}
	before, startTime := readSeconds(), time.Now()
	action()
	return (readSeconds() - before) / time.Since(startTime).Seconds()
}
