package socket

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestIsDatedByItsConnection(t *testing.T) {
	for _, majorVersion := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			acceptedAt := time.Now()
			request := httptest.NewRequestWithContext(AddConnToContext(t.Context(), nil), http.MethodPut, "/", nil)
			request.ProtoMajor = majorVersion
			time.Sleep(time.Minute)
			require.Equal(t, acceptedAt, RecordRequest(request))
			require.Equal(t, map[int]time.Time{1: time.Now(), 2: acceptedAt}[majorVersion], RecordRequest(request), "only HTTP/2 sends requests together")
			previousAt := time.Now()
			time.Sleep(burstDuration)
			require.Equal(t, previousAt, RecordRequest(request))
		})
	}
}
