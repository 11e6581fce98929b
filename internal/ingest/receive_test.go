package ingest

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

const (
	testSegmentSize = 3_000_000
	testSpoolSize   = 40 << 20
)

// startStalledUpload sends sentSize bytes of a segment, and returns the upload's error when it has one.
func startStalledUpload(t *testing.T, r *receiver, sentSize int) <-chan error {
	reader, writer := io.Pipe()
	t.Cleanup(func() { writer.CloseWithError(io.ErrUnexpectedEOF) })
	result := make(chan error, 1)
	go func() {
		_, err := r.receiveBody(io.MultiReader(bytes.NewReader(make([]byte, sentSize)), reader), testSegmentSize,
			func() { writer.CloseWithError(os.ErrDeadlineExceeded) })
		result <- err
	}()
	synctest.Wait()
	return result
}

func requireUpload(t *testing.T, r *receiver, declaredSize int) {
	t.Helper()
	expected := bytes.Repeat([]byte("abc"), testSegmentSize/3)
	body, err := r.receiveBody(bytes.NewReader(expected), declaredSize, nil)
	require.NoError(t, err)
	defer body.release()
	data, err := io.ReadAll(body.reader)
	require.NoError(t, err)
	require.Equal(t, testSegmentSize, body.size)
	require.True(t, bytes.Equal(expected, data))
}

func TestSlowUploadsHoldOnlyWhatTheySent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &receiver{maxReservedBytes: 10 * testSegmentSize, maxSpooledBytes: testSpoolSize}
		for range 400 {
			startStalledUpload(t, r, 1000)
		}
		requireUpload(t, r, testSegmentSize)
		requireUpload(t, r, -1)
		require.Equal(t, [2]int{10 * testSegmentSize, 390 * chunkSize}, [2]int{r.reservedBytes, r.spooledBytes})
	})
}

func TestFullSpoolEvictsOnlyUploadsSlowerThanRealTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sentSize = 2<<20 - 1
		r := &receiver{maxSpooledBytes: testSpoolSize}
		var results []<-chan error
		for range testSpoolSize / sentSize {
			results = append(results, startStalledUpload(t, r, sentSize))
		}
		time.Sleep(media.MaxSegmentDuration)
		require.ErrorIs(t, <-startStalledUpload(t, r, sentSize), errSpoolFull)
		time.Sleep(time.Millisecond)
		requireUpload(t, r, testSegmentSize)
		synctest.Wait()
		require.Equal(t, http.StatusRequestTimeout, getHTTPStatus(<-results[0]))
		require.ErrorIs(t, <-results[1], errEvicted)
		require.Empty(t, results[2])
		require.Equal(t, testSpoolSize-2*(sentSize+1), r.spooledBytes)
	})
}

func TestSpooledBodyIsBoundedAndComplete(t *testing.T) {
	r := &receiver{maxSpooledBytes: testSpoolSize}
	_, err := r.receiveBody(bytes.NewReader(make([]byte, media.MaxSegmentSize+1)), -1, nil)
	require.ErrorIs(t, err, replica.ErrTooLarge)
	reader, writer := io.Pipe()
	writer.CloseWithError(io.ErrUnexpectedEOF)
	_, err = r.receiveBody(reader, 10, nil)
	require.ErrorIs(t, err, replica.ErrTruncated)
	require.Zero(t, r.spooledBytes)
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
