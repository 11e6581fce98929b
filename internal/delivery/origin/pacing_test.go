package origin

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/object"
)

func TestPacedSegmentIsReadOnlyAfterItsWait(t *testing.T) {
	o, recorder, mux := startLimitedOrigin(t, 1)
	o.options.IsStored = func(_ context.Context, ref object.Ref) bool { return ref == storedRef }
	require.Equal(t, http.StatusNotFound, fetchStatus(mux, formatRefsPath(object.Ref{Key: object.Key{Channel: 1, Nonce: 2}, Size: 1})))
	recorder.onRead = func() { require.Equal(t, storedRef.Size, recorder.chargedBytes) }
	require.Equal(t, http.StatusOK, fetchStatus(mux, formatRefsPath(storedRef)))
}
