package privatedir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGitIgnoresOnlyANewDirectory(t *testing.T) {
	existing := t.TempDir()
	require.NoError(t, Create(existing))
	require.NoFileExists(t, filepath.Join(existing, ".gitignore"))

	created := filepath.Join(existing, "data", "cluster")
	require.NoError(t, Create(created))
	patterns, err := os.ReadFile(filepath.Join(created, ".gitignore"))
	require.NoError(t, err)
	require.Contains(t, string(patterns), "\n*\n")
}
