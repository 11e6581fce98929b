// Package faults injects faults into real server processes under load, and lets the checker judge
// what the clients saw. The promises have time limits, so these tests need the machine to
// themselves and run only with -faults: see 'make test-faults-short' and 'make test-faults'.
package faults

import (
	"flag"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/cli"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

var (
	faultSet       = flag.String("faults", "", "set of tests to run: short, or long, which includes short")
	faultSeed      = flag.Uint64("fault-seed", 1, "seed of the load and of TestRandomFaults")
	channelCount   = flag.Int("channels", 16, "number of live channels")
	allowsLag      = flag.Bool("allow-lag", false, "keep a run valid whose load tool had late timers")
	randomDuration = flag.Duration("random-duration", 10*time.Minute, "duration of TestRandomFaults")
)

func TestMain(m *testing.M) { testenv.RunTestsOrMain(m, cli.Main) }

func requireFaultSet(t *testing.T, set string) {
	t.Helper()
	if *faultSet != set && *faultSet != "long" {
		t.Skipf("pass -faults=%s to run this test", set)
	}
	t.Parallel()
}
