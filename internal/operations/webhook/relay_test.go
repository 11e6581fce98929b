package webhook

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

var failingClient = &http.Client{Transport: roundTripFunc(func(*http.Request) (*http.Response, error) { return nil, http.ErrServerClosed })}

type fixedMembership struct{ view *cluster.View }

func (m fixedMembership) GetView() (*cluster.View, <-chan struct{}) { return m.view, nil }

func TestControllerWithoutARouteToTheReceiverPostsThroughAPeer(t *testing.T) {
	runWithFixture(t, map[string]int{"b1": http.StatusInternalServerError}, func(t *testing.T, f *fixture) {
		dropRequest := roundTripFunc(func(request *http.Request) (*http.Response, error) {
			<-request.Context().Done()
			return nil, request.Context().Err()
		})
		rejectRequest := roundTripFunc(func(*http.Request) (*http.Response, error) { // As a broken proxy does.
			return &http.Response{StatusCode: http.StatusBadGateway, Body: http.NoBody}, nil
		})
		routers := map[string]*http.ServeMux{}
		callPeer := roundTripFunc(func(request *http.Request) (*http.Response, error) {
			recorder := httptest.NewRecorder()
			routers["http://"+request.URL.Host].ServeHTTP(recorder, request)
			return recorder.Result(), nil
		})
		servers := []cluster.Server{{ID: 1, State: cluster.StateServing, PeerURL: "http://a"}, {ID: 2, State: cluster.StateServing, PeerURL: "http://b"}, {ID: 3, State: cluster.StateServing, PeerURL: "http://c"}}
		var group sync.WaitGroup
		t.Cleanup(group.Wait)
		for index, transport := range []http.RoundTripper{dropRequest, rejectRequest, f} {
			sender, err := New(Options{
				GetSettings: getTestSettings, Secret: testSecret, Store: f.store.NewClient(), Logger: slog.New(slog.DiscardHandler),
				Membership: fixedMembership{&cluster.View{Self: servers[index].ID, HasQuorum: true, Servers: servers}},
				Transport:  transport, PeerClient: &http.Client{Transport: callPeer},
			})
			require.NoError(t, err)
			routers[servers[index].PeerURL] = http.NewServeMux()
			sender.RegisterPeerRoutes(routers[servers[index].PeerURL])
			group.Go(func() { sender.Run(t.Context()) })
		}
		f.commitEvents("a", "a1", "a2")
		f.commitEvents("b", "b1")
		f.requireAfter(30*time.Second, 1, "a1", "a2")
		f.commitEvents("a", "a3")
		f.requireAfter(time.Millisecond, 1, "a1", "a2", "a3")
	})
}
