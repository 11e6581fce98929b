package transfer

import (
	"context"
	"io"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

const testTimeout = 3 * time.Second

func TestMemoryOutlastsItsPiecesAfterDetach(t *testing.T) {
	piece := []byte("content")
	memory := NewMemory([]byte("header "), nil, piece)
	reader := memory.NewReader()
	require.NoError(t, iotest.TestReader(memory.NewReader(), []byte("header content")))
	require.Equal(t, "header content", string(memory.Detach()))
	clear(piece)
	require.NoError(t, iotest.TestReader(reader, []byte("header content")))
}

func TestSendTimesOutOnlyInSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lentBody io.Reader
		sendBytes := func(pause time.Duration) error {
			return Send(t.Context(), NewMemory(make([]byte, 100)).NewReader(), testTimeout, func(ctx context.Context, body io.Reader) error {
				for lentBody = body; monotonic.Sleep(ctx, pause); {
					if _, err := body.Read(make([]byte, 1)); err != nil {
						return nil
					}
				}
				return ctx.Err()
			})
		}
		require.NoError(t, sendBytes(testTimeout/2))
		require.ErrorIs(t, sendBytes(2*testTimeout), ErrSilent)
		_, err := lentBody.Read(make([]byte, 1))
		require.ErrorIs(t, err, errRevoked)
	})
}

func TestReceiveTimesOutOnlyWhileItsReaderWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		body, _, err := Receive(t.Context(), testTimeout, func(ctx context.Context) (io.ReadCloser, int64, error) {
			context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
			go writer.Write([]byte("abc")) //nolint:errcheck // The reads below show its outcome.
			return reader, 4, nil
		})
		require.NoError(t, err)
		defer body.Close()
		for range 3 {
			time.Sleep(2 * testTimeout)
			_, err = body.Read(make([]byte, 1))
			require.NoError(t, err)
		}
		_, err = body.Read(make([]byte, 1))
		require.ErrorIs(t, err, ErrSilent)
	})
}
