package demo

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
)

func TestDirectoryOfALargerClusterIsRefused(t *testing.T) {
	options := Options{ServerCount: 3, Encoder: encoder.KindSynthetic, DataDirectory: t.TempDir()}
	for index := range 4 {
		require.NoError(t, options.validate())
		require.NoError(t, os.WriteFile(filepath.Join(options.DataDirectory, fmt.Sprintf("server-%d.yaml", index+1)), nil, 0o600))
	}
	require.ErrorContains(t, options.validate(), "pass --servers 4")
}
