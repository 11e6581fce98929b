package ingest

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/storage/spool"
)

const testSegmentSize = 3_000_000

func TestEvictedUploadIsATimeout(t *testing.T) {
	require.Equal(t, http.StatusRequestTimeout, getHTTPStatus(spool.ErrEvicted))
}

func TestWastedWritesAreBoundedByTheBitrateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = time.Minute
		quotas := uploadQuotas{channels: map[channel.ID]*uploadQuota{}}
		wastedBytes := 0
		for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			if quotas.beginUpload(1) == nil {
				quotas.endUpload(1)
				quotas.recordWaste(1, testSegmentSize)
				wastedBytes += testSegmentSize
			}
			require.NoError(t, quotas.beginUpload(2))
			quotas.endUpload(2)
		}
		require.InDelta(t, (duration+maxWastedDuration).Seconds()*media.MaxBitrate/8, wastedBytes, testSegmentSize)
		time.Sleep(2 * maxWastedDuration)
		synctest.Wait()
		require.Empty(t, quotas.channels)
	})
}
