package ingest

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

// unavailableRegistry has no quorum, and finds the stream key "known" in its mirror.
type unavailableRegistry struct{ Registry }

func (unavailableRegistry) AuthenticatePublisher(_ context.Context, _, streamKey string) (channel.Channel, error) {
	return map[string]channel.Channel{"known": {ID: 1}}[streamKey], kv.ErrUnavailable
}

func TestRetryAfterTheDeadlineCountsAsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := New(Options{Registry: unavailableRegistry{}, Objects: struct{ ObjectWriter }{}, Router: struct{ Router }{}, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		metrics := prometheus.NewRegistry()
		metrics.MustRegister(s.metrics.lateAttempts)
		mux := http.NewServeMux()
		s.RegisterRoutes(mux)
		for _, step := range []struct {
			path, streamKey             string
			attemptCount, expectedCount int
		}{{"a/0", "known", 20, 0}, {"a/1", "wrong", 20, 0}, {"a/1", "known", 9, 0}, {"a/2", "known", 11, 2}} {
			for range step.attemptCount {
				request := httptest.NewRequest(http.MethodPut, "/v1/ingest/arena/"+step.path, nil)
				request.Header.Set("Authorization", "Bearer "+step.streamKey)
				mux.ServeHTTP(httptest.NewRecorder(), request)
				time.Sleep(time.Second)
			}
			families, err := metrics.Gather()
			require.NoError(t, err)
			require.EqualValues(t, step.expectedCount, families[0].GetMetric()[0].GetCounter().GetValue(), step)
		}
	})
}
