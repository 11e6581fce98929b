// Package faults injects faults into real server processes under load, and lets the checker judge
// what the clients saw. The promises have time limits, so these tests need the machine to
// themselves and run only with -faults: see 'make test-faults-short' and 'make test-faults'.
package faults

import (
	"flag"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cli"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

var (
	faultSet       = flag.String("faults", "", "set of tests to run: short, or long, which includes short")
	faultSeed      = flag.Uint64("fault-seed", 1, "seed of the load and of TestRandomFaults")
	channelCount   = flag.Int("channels", 16, "number of live channels")
	randomDuration = flag.Duration("random-duration", 10*time.Minute, "duration of TestRandomFaults")

	repeatsLaggingRun = flag.Bool("repeat-lagging-run", false, "repeat a test once if its only fault is that the load tool's timers were late")
	laggingTests      sync.Map // By name.
)

func TestMain(m *testing.M) { testenv.RunTestsOrMain(m, cli.Main) }

func requireFaultSet(t *testing.T, set string) {
	t.Helper()
	if *faultSet != set && *faultSet != "long" {
		t.Skipf("pass -faults=%s to run this test", set)
	}
	t.Parallel()
}

// repeatLaggingTest replaces a run that had less than its load. A run that has failed is never repeated, and the repetition must be valid.
func repeatLaggingTest(t *testing.T) {
	if _, hasLagged := laggingTests.LoadAndDelete(t.Name()); hasLagged && !t.Failed() {
		command := testenv.NewTestCommand(t)
		repetition := exec.Command(command.Path, append(command.Args[1:], "-test.v", "-repeat-lagging-run=false")...) // t.Context has ended.
		repetition.Env = command.Env
		output, err := repetition.CombinedOutput()
		t.Logf("the load tool's timers were late, so the test was repeated:\n%s", output)
		require.NoError(t, err)
	}
}
