// Package knownbug marks the tests that show open bugs. The section "Known issues" of README.md lists them.
package knownbug

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// testVariable holds the name of the test whose body a child process runs.
const testVariable = "TEST_EXPECTS_FAILURE"

const skipMarker = "the body was skipped, as for a missing program"

// ExpectFailure runs body in a child process, and passes only if it fails with output that matches the
// regular expression failurePattern. It must be the only statement of its test, apart from t.Parallel.
func ExpectFailure(t *testing.T, failurePattern string, body func(t *testing.T)) {
	t.Helper()
	if os.Getenv(testVariable) == t.Name() {
		t.Cleanup(func() {
			if t.Skipped() {
				fmt.Println(skipMarker)
			}
		})
		body(t)
		return
	}
	if err := checkFailure(t, failurePattern); err != nil {
		t.Fatal(err)
	}
}

func checkFailure(t *testing.T, failurePattern string) error {
	command := testenv.NewTestCommand(t)
	command.Env = append(command.Env, testVariable+"="+t.Name())
	output, err := command.CombinedOutput()
	switch {
	case err == nil && bytes.Contains(output, []byte(skipMarker)):
		t.Skip(skipMarker)
	case err == nil:
		return fmt.Errorf("expected a failure, but the test passed; if the bug is fixed, remove ExpectFailure and its row in README.md:\n%s", output)
	case !regexp.MustCompile(failurePattern).Match(output):
		return fmt.Errorf("expected a failure that matches %q, but got %w:\n%s", failurePattern, err, output)
	}
	return nil
}
