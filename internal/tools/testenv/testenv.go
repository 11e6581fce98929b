// Package testenv holds what tests need from their environment.
package testenv

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	pollInterval = 10 * time.Millisecond
	// minPause is the delay of a timer from which this process counts as paused.
	minPause = 100 * time.Millisecond
)

// RequireProgram returns the path of an external program. Without it the test is skipped, or fails in CI.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") != "" {
		t.Fatalf("program %q is required in CI: %v", name, err)
	} else if err != nil {
		t.Skipf("program %q is not on PATH; install it to run this test", name)
	}
	return path
}

// WaitUntil polls condition until it holds, and fails the test after timeout. A sleep that ends minPause late
// or more does not count, because the machine has then paused this process, and probably also what it waits for.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); {
		checkTime := time.Now()
		if checkTime.After(deadline) {
			t.Fatalf("timeout after %v: expected that %s", timeout, description)
		}
		time.Sleep(pollInterval)
		if delay := time.Since(checkTime) - pollInterval; delay >= minPause {
			deadline = deadline.Add(delay)
		}
	}
}

// HasExited also holds for a zombie process, which nothing may reap in a container. It needs Linux.
func HasExited(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err != nil || strings.Contains(string(status), "State:\tZ")
}

// GetCPUTime returns the user and system time of this process, without its children.
func GetCPUTime(t testing.TB) time.Duration {
	t.Helper()
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatalf("read the CPU time: %v", err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// RunProgram runs an external program, which must succeed. It may be called during the test's cleanup.
func RunProgram(t testing.TB, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(RequireProgram(t, name), arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v: %s", name, arguments, err, output)
	}
}

// GetResidentEncoder returns the path of the sparecast-encoder under test, or "" if encodes use the FFmpeg program.
// 'make test-encoder' sets it.
func GetResidentEncoder() string { return os.Getenv("SPARECAST_TEST_ENCODER") }
