// Package integration tests the sparecast binary together with the programs around it: HAProxy and
// nginx with the shipped configurations, FFmpeg as publisher and player, and a forward proxy.
package integration

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

const (
	// conditionTimeout bounds every wait for which the product promises no time.
	conditionTimeout = 60 * time.Second
	// banTimeout is the promised time for a ban, a deletion or a key rotation to take effect.
	banTimeout = 2 * time.Second
)

var binaryPath string

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	directory, err := os.MkdirTemp("", "sparecast-binary")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := os.Chmod(directory, 0o755); err != nil { // One test runs a worker as another user.
		return err
	}
	binaryPath = filepath.Join(directory, "sparecast")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/sparecast").CombinedOutput(); err != nil {
		return fmt.Errorf("build the binary: %w\n%s", err, output)
	}
	m.Run()
	return nil
}
