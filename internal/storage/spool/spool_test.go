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
	return startUpload(t, r, bytes.NewReader(make([]byte, sentSize)))
}

// pacedReader returns each full chunk after interval.
type pacedReader struct {
	remainingSize int
	interval      time.Duration
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if r.remainingSize < len(buffer) {
		return r.remainingSize, io.EOF
	}
	time.Sleep(r.interval)
	r.remainingSize -= len(buffer)
	return len(buffer), nil
}

func startUpload(t *testing.T, r *Receiver, sent io.Reader) <-chan error {
	reader, writer := io.Pipe()
	t.Cleanup(func() { writer.CloseWithError(io.ErrUnexpectedEOF) })
	result := make(chan error, 1)
	go func() {
		_, err := r.ReceiveBody(io.MultiReader(sent, reader), testSegmentSize,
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
		const chunkCount = 32
		const sentSize, interval = chunkCount*chunkSize - 1, media.MaxSegmentDuration / chunkCount
		r := &Receiver{MaxSpooledBytes: testSpoolSize, EvictionAge: media.MaxSegmentDuration}
		var results []<-chan error
		for range testSpoolSize/sentSize - 1 {
			results = append(results, startUpload(t, r, &pacedReader{sentSize, interval}))
		}
		require.ErrorIs(t, <-startUpload(t, r, &pacedReader{sentSize + chunkSize, interval}), ErrFull)
		require.Empty(t, results[0])
		time.Sleep(time.Millisecond)
		requireUpload(t, r, testSegmentSize)
		synctest.Wait()
		require.ErrorIs(t, <-results[0], ErrEvicted)
		require.Empty(t, results[1])
		require.Equal(t, testSpoolSize-2*(sentSize+1), r.spooledBytes)
	})
}

func TestStalledUploadsRefuseNoOther(t *testing.T) {
	for _, stallDuration := range []time.Duration{time.Millisecond, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const sentSize = 2<<20 - 1
			r := &Receiver{MaxSpooledBytes: testSpoolSize, EvictionAge: media.MaxSegmentDuration}
			var results []<-chan error
			for range 3 { // The clients renew their stalled uploads.
				for r.spooledBytes+sentSize < testSpoolSize {
					results = append(results, startStalledUpload(t, r, sentSize))
				}
				time.Sleep(stallDuration)
				startedAt := time.Now()
				requireUpload(t, r, testSegmentSize)
				require.Less(t, time.Since(startedAt), 600*time.Millisecond)
			}
			require.ErrorIs(t, <-results[0], ErrEvicted)
			require.Empty(t, results[6], "only the needed memory is taken")
		})
	}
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
