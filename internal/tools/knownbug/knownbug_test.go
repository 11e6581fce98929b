package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	t.Run("failure (expected)", func(t *testing.T) {
		ExpectFailure(t, "lost 3 segments", func(t *testing.T) { t.Fatal("lost 3 segments") })
	})
	t.Run("other failure", func(t *testing.T) {
		if os.Getenv(testVariable) != "" {
			t.Fatal("address in use")
		}
		require.ErrorContains(t, checkFailure(t, "lost 3 segments"), "address in use")
	})
	t.Run("no failure", func(t *testing.T) {
		if os.Getenv(testVariable) == "" {
			require.ErrorContains(t, checkFailure(t, "lost 3 segments"), "the test passed")
		}
	})
}

func TestSkippedBodySkipsItsTest(t *testing.T) {
	t.Run("missing program", func(t *testing.T) {
		ExpectFailure(t, "lost", func(t *testing.T) { t.Skip("program is not on PATH") })
		t.Error("expected a skip")
	})
}

func TestKnownIssuesListEveryExpectedFailure(t *testing.T) {
	root := os.DirFS("../../..")
	page, err := fs.ReadFile(root, "README.md")
	require.NoError(t, err)
	var listed, expected []string
	for _, match := range regexp.MustCompile("`(Test\\w+)`").FindAllSubmatch(page, -1) {
		listed = append(listed, string(match[1]))
	}
	testPattern := regexp.MustCompile(`(?m)^func (Test\w+)\(.*\n(?:\t.*\n)*?\t+knownbug\.ExpectFailure\(`)
	for _, directory := range []string{"internal", "test"} {
		require.NoError(t, fs.WalkDir(root, directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(root, path)
			for _, match := range testPattern.FindAllSubmatch(source, -1) {
				expected = append(expected, string(match[1]))
			}
			return err
		}))
	}
	require.ElementsMatch(t, expected, listed)
}
