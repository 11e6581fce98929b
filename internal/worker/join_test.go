package worker

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

func TestSelfTestIsRepeatedWhileTheHostIsBusy(t *testing.T) {
	errMissing := errors.New("program not found")
	for name, test := range map[string]struct {
		slotsAtFailures   []int
		failure, expected error
	}{
		"busy host":       {[]int{0, 0, 0, 1, 0, 1}, encoder.ErrTimeout, nil},
		"paused worker":   {[]int{1}, encoder.ErrTimeout, nil},
		"hung encoder":    {[]int{0, 1, 1}, encoder.ErrTimeout, encoder.ErrTimeout},
		"missing program": {[]int{0}, errMissing, errMissing},
	} {
		t.Run(name, func(t *testing.T) {
			w, err := New(Options{Servers: []string{"https://a"}, JoinToken: "token", Name: "one", Slots: 1, NewEncoder: synthetic.NewFromSettings})
			require.NoError(t, err)
			failureCount := 0
			w.options.NewEncoder = func(settings encoder.Settings) (encoder.Encoder, error) {
				if failureCount == len(test.slotsAtFailures) {
					return synthetic.NewFromSettings(settings)
				}
				w.SetSlots(test.slotsAtFailures[failureCount])
				failureCount++
				return nil, test.failure
			}
			require.ErrorIs(t, w.applyWelcome(endpoint{}, &workerproto.Welcome{Encoder: encoder.Settings{Kind: encoder.KindSynthetic}}), test.expected)
			require.Len(t, test.slotsAtFailures, failureCount)
		})
	}
}

func TestHandshakesHaveTheWorkerMarker(t *testing.T) {
	offers := make(chan []string, 1)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offers <- hello.SupportedProtos
		return nil, nil
	}}
	server.StartTLS()
	defer server.Close()
	w, err := New(Options{
		Servers: []string{server.URL}, JoinToken: "token", Name: "one", Slots: 1, NewEncoder: synthetic.NewFromSettings,
		TLSConfig: server.Client().Transport.(*http.Transport).TLSClientConfig,
	})
	require.NoError(t, err)
	_, _, err = w.dialServer(t.Context(), endpoint{url: server.URL}, time.Minute)
	require.Equal(t, http.StatusNotFound, httpapi.GetErrorStatus(err))
	require.Equal(t, []string{"http/1.1", workerproto.ALPNMarker}, <-offers)
}

func TestJoinTimeoutGrowsWithinAPassOverManyServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var servers []string
		for index := range 72 {
			servers = append(servers, fmt.Sprintf("http://server-%d.test", index))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var dialCount atomic.Int32
		w, err := New(Options{
			Servers: servers, JoinToken: "token", Name: "worker", Slots: 1,
			NewEncoder: func(encoder.Settings) (encoder.Encoder, error) { return nil, errors.ErrUnsupported },
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				if ctx.Err() == nil {
					dialCount.Add(1)
				}
				<-ctx.Done()
				return nil, ctx.Err()
			},
		})
		require.NoError(t, err)
		require.NoError(t, w.Run(ctx))
		require.InDelta(t, 16, dialCount.Load(), 1) // Four each with timeouts of 1, 2, 4 and 8 s.
	})
}
