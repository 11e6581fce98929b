package admin

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestLargeBodiesShareABudgetThatSmallOnesDoNotNeed(t *testing.T) {
	const budgetSize = 100_000
	budget := semaphore.NewWeighted(budgetSize)
	readBody := func(size int) (*budgetedBody, error) {
		body := &budgetedBody{ReadCloser: io.NopCloser(bytes.NewReader(make([]byte, size))), budget: budget}
		_, err := io.ReadAll(body)
		return body, err
	}
	first, err := readBody(maxBodySize + budgetSize)
	require.NoError(t, err)
	refused, err := readBody(maxBodySize + 1)
	require.ErrorIs(t, err, errTooManyBulkBytes)
	_, err = readBody(maxBodySize)
	require.NoError(t, err)
	first.releaseBytes()
	refused.releaseBytes()
	require.True(t, budget.TryAcquire(budgetSize))
}

// ReserveAllBulkBytes stands for large requests in progress.
func (h *Handler) ReserveAllBulkBytes(t *testing.T) (release func()) {
	require.True(t, h.bulkBytes.TryAcquire(maxBulkBytes), "a request has not released its bytes")
	return func() { h.bulkBytes.Release(maxBulkBytes) }
}
