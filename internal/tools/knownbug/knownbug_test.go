package knownbug

import (
	"os"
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
