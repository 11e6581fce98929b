package spool

import (
	"bytes"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

const (
	testSegmentSize = 3_000_000
	testSpoolSize   = 40 << 20
)

// startStalledUpload sends sentSize bytes of a segment, and returns the upload's error when it has one.
func startStalledUpload(t *testing.T, r *Receiver, sentSize int) <-chan error {
	reader, writer := io.Pipe()
	t.Cleanup(func() { writer.CloseWithError(io.ErrUnexpectedEOF) })
	result := make(chan error, 1)
	go func() {
		_, err := r.ReceiveBody(io.MultiReader(bytes.NewReader(make([]byte, sentSize)), reader), testSegmentSize,
			func() { writer.CloseWithError(os.ErrDeadlineExceeded) })
		result <- err
	}()
	synctest.Wait()
	return result
}

func requireUpload(t *testing.T, r *Receiver, declaredSize int) {
	t.Helper()
	expected := bytes.Repeat([]byte("abc"), testSegmentSize/3)
	body, err := r.ReceiveBody(bytes.NewReader(expected), declaredSize, nil)
	require.NoError(t, err)
	defer body.Release()
	data, err := io.ReadAll(body.Reader)
	require.NoError(t, err)
	require.Equal(t, testSegmentSize, body.Size)
	require.True(t, bytes.Equal(expected, data))
}

func TestSlowUploadsHoldOnlyWhatTheySent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Receiver{MaxReservedBytes: 10 * testSegmentSize, MaxSpooledBytes: testSpoolSize, EvictionAge: media.MaxSegmentDuration}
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
		r := &Receiver{MaxSpooledBytes: testSpoolSize, EvictionAge: media.MaxSegmentDuration}
		var results []<-chan error
		for range testSpoolSize / sentSize {
			results = append(results, startStalledUpload(t, r, sentSize))
		}
		time.Sleep(media.MaxSegmentDuration)
		require.ErrorIs(t, <-startStalledUpload(t, r, sentSize), ErrFull)
		time.Sleep(time.Millisecond)
		requireUpload(t, r, testSegmentSize)
		synctest.Wait()
		require.ErrorIs(t, <-results[0], ErrEvicted)
		require.ErrorIs(t, <-results[1], ErrEvicted)
		require.Empty(t, results[2])
		require.Equal(t, testSpoolSize-2*(sentSize+1), r.spooledBytes)
	})
}

func TestSpooledBodyIsBoundedAndComplete(t *testing.T) {
	r := &Receiver{MaxSpooledBytes: testSpoolSize, EvictionAge: media.MaxSegmentDuration}
	_, err := r.ReceiveBody(bytes.NewReader(make([]byte, media.MaxSegmentSize+1)), -1, nil)
	require.ErrorIs(t, err, replica.ErrTooLarge)
	reader, writer := io.Pipe()
	writer.CloseWithError(io.ErrUnexpectedEOF)
	_, err = r.ReceiveBody(reader, 10, nil)
	require.ErrorIs(t, err, replica.ErrTruncated)
	require.Zero(t, r.spooledBytes)
}
