// Package overload saturates the network, the disks, the cores or the memory of real server processes
// under load. The tests need root, cgroup v1 and eight idle cores, and run only with -overload: see
// 'make test-overload'.
package overload

import (
	"flag"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cli"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// isolationVariable is set in a test process that has its own namespaces.
const isolationVariable = "TEST_IS_ISOLATED"

var (
	isEnabled  = flag.Bool("overload", false, "run the tests")
	isIsolated = os.Getenv(isolationVariable) != ""
)

func TestMain(m *testing.M) {
	if isIsolated {
		os.Unsetenv(isolationVariable) // The processes that it starts are servers and load.
		m.Run()
		return
	}
	testenv.RunTestsOrMain(m, cli.Main)
}

// runIsolated runs body in a process with its own network and mount namespaces, so that its limits
// and mounts affect nothing else and end with it.
func runIsolated(t *testing.T, body func()) {
	if !*isEnabled {
		t.Skip("pass -overload to run this test")
	}
	if isIsolated {
		testenv.RunProgram(t, "ip", "link", "set", "lo", "up", "mtu", "9000")
		body()
		return
	}
	t.Parallel()
	binary, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), binary, "-overload", "-test.v", "-test.run", "^"+t.Name()+"$")
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), isolationVariable+"=1"), t.Output(), t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
	require.NoError(t, command.Run())
}
