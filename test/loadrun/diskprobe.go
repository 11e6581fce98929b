package loadrun

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// startDiskProbe logs the slowest sync of a small write at the end of the test. All servers share that disk, so a slow
// one is more than the single failure that the promises' time limits allow.
func startDiskProbe(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	require.NoError(t, err)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer file.Close()
		var slowest time.Duration
		monotonic.Repeat(t.Context(), time.Second/4, func() {
			startTime := time.Now()
			_, err := file.WriteAt([]byte{1}, 0)
			assert.NoError(t, err)
			assert.NoError(t, file.Sync())
			slowest = max(slowest, time.Since(startTime))
		})
		t.Logf("the slowest sync in %s took %v", os.TempDir(), slowest.Round(time.Millisecond))
	}()
	t.Cleanup(func() { <-done })
}
