package sandbox

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// Landlock does not govern stat. See journal/bugs/encoder-can-kill-its-worker.md.
func TestProgramSeesNoMetadataOfOtherFiles(t *testing.T) {
	knownbug.ExpectFailure(t, "stat is allowed", func(t *testing.T) {
		support := requireKernel(t)
		path := writeFile(t, filepath.Join(t.TempDir(), "secret"), "dummy", 0o600)
		require.False(t, isAllowed(t, Policy{}, support, "read", path))
		require.False(t, isAllowed(t, Policy{}, support, "stat", path), "stat is allowed")
	})
}
