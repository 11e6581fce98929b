package testenv

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// childVariable is inherited by every process that a test starts.
const childVariable = "TEST_BINARY_RUNS_MAIN"

// RunTestsOrMain is the body of a TestMain whose tests start os.Executable() as the sparecast
// binary. That needs no build, and the children share the tests' race detection.
func RunTestsOrMain(m *testing.M, main func()) {
	if os.Getenv(childVariable) != "" {
		main()
		return
	}
	os.Setenv(childVariable, "1")
	m.Run()
}

// RunTestsWithBinary is the body of a TestMain whose tests need the real binary. It builds one that
// every user can run, sets *binaryPath, and deletes the binary after the tests.
func RunTestsWithBinary(m *testing.M, binaryPath *string) {
	directory, err := os.MkdirTemp("", "sparecast-binary-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	*binaryPath = filepath.Join(directory, "sparecast")
	output, err := exec.Command("go", "build", "-o", *binaryPath, "github.com/pocket-arena/sparecast/cmd/sparecast").CombinedOutput()
	if err = errors.Join(err, os.Chmod(directory, 0o755)); err != nil {
		panic(fmt.Sprintf("build sparecast: %v\n%s", err, output))
	}
	m.Run()
}

// NewTestCommand returns a command that runs only t in another process, with the flags that the tests define.
func NewTestCommand(t *testing.T) *exec.Cmd {
	arguments := []string{"-test.run=^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			arguments = append(arguments, "-"+f.Name+"="+f.Value.String())
		}
	})
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, childVariable+"=") })
	return command
}
