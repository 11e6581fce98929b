package socket

import (
	"net"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuotaCountsAConnectionOnceUntilItCloses(t *testing.T) {
	quota := Quota{Limit: 1}
	charge := func(c *Conn) bool {
		return quota.Charge(httptest.NewRequestWithContext(AddConnToContext(t.Context(), c), "GET", "/", nil))
	}
	left, right := net.Pipe()
	first, second := &Conn{Conn: left, onClose: func() {}}, &Conn{Conn: right, onClose: func() {}}
	require.True(t, charge(first))
	require.True(t, charge(first))
	require.False(t, charge(second))
	require.NoError(t, first.Close())
	require.NoError(t, first.Close())
	charge(first)
	require.True(t, charge(second))
	require.EqualValues(t, 1, quota.count.Load())
}
