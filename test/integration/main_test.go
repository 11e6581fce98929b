// Package integration tests the sparecast binary together with the programs around it: HAProxy and
// nginx with the shipped configurations, FFmpeg as publisher and player, and a forward proxy.
package integration

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const (
	// conditionTimeout bounds every wait for which the product promises no time.
	conditionTimeout = 60 * time.Second
	// banTimeout is the promised time for a ban, a deletion or a key rotation to take effect.
	banTimeout = 2 * time.Second
)

var binaryPath string

func TestMain(m *testing.M) {
	// These tests mostly wait for segments in real time, so one core carries more than one of them.
	_ = flag.Set("test.parallel", strconv.Itoa(max(4, runtime.GOMAXPROCS(0)))) // Package testing defines it.
	testenv.RunTestsWithBinary(m, &binaryPath)
}
