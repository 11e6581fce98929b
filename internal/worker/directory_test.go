package worker

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

var serverA, serverB, serverC = workerproto.Server{Name: "a", URL: "https://a"}, workerproto.Server{Name: "b", URL: "https://b"}, workerproto.Server{Name: "c", URL: "https://c"}

func buildWelcomeFromA() *workerproto.Welcome {
	return &workerproto.Welcome{Self: serverA, Others: []workerproto.Server{serverB, serverC}}
}

func TestFailedServerIsTriedLast(t *testing.T) {
	d := newDirectory([]string{"https://a/"})
	d.markJoined(endpoint{url: "https://a"}, buildWelcomeFromA())
	d.markFailed(endpoint{url: "https://a", name: "a"})
	candidates := d.listCandidates()
	require.ElementsMatch(t, []endpoint{{"https://b", "b"}, {"https://c", "c"}}, candidates[:2])
	require.Equal(t, []endpoint{{"https://a", "a"}}, candidates[2:])
}

func TestBalancerIsAskedForOtherServersByName(t *testing.T) {
	d := newDirectory([]string{"https://balancer"})
	d.markJoined(endpoint{url: "https://balancer"}, buildWelcomeFromA())
	d.markFailed(endpoint{url: "https://balancer", name: "a"})
	candidates := d.listCandidates()
	require.ElementsMatch(t, []endpoint{{"https://balancer", "b"}, {"https://balancer", "c"}}, candidates[:2])
	require.Equal(t, []endpoint{{"https://balancer", ""}, {"https://balancer", "a"}}, candidates[2:])
}

func TestAliasOfOneServerFallsBackToPublicURLs(t *testing.T) {
	d := newDirectory([]string{"https://alias"})
	d.markJoined(endpoint{url: "https://alias"}, buildWelcomeFromA())
	d.markFailed(endpoint{url: "https://alias", name: "a"})
	require.Contains(t, d.listFallbacks(), endpoint{"https://b", "b"}, "the cluster stays reachable without the aliased server")

	d.moveTarget = serverB
	require.Equal(t, endpoint{"https://alias", "b"}, d.listCandidates()[0])
	d.markJoined(endpoint{"https://alias", "b"}, buildWelcomeFromA())
	d.moveTarget = serverB
	require.Equal(t, endpoint{"https://b", "b"}, d.listCandidates()[0], "the address did not route by name")
}

func TestRefusalIsPermanentOnlyIfNoServerMayRecover(t *testing.T) {
	unauthorized, unreachable := &httpapi.ResponseError{Status: http.StatusUnauthorized}, errors.New("connection refused")
	require.Error(t, findPermanentRefusal([]error{unauthorized, unreachable}))
	require.Error(t, findPermanentRefusal([]error{&httpapi.ResponseError{Status: http.StatusUpgradeRequired}}))
	require.NoError(t, findPermanentRefusal([]error{unreachable}))
	require.NoError(t, findPermanentRefusal([]error{unauthorized, &httpapi.ResponseError{Status: http.StatusServiceUnavailable}}))
}

func TestNewValidatesOptions(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		"no server":     func(o *Options) { o.Servers = nil },
		`"server:8080"`: func(o *Options) { o.Servers = []string{"server:8080"} },
		"join token":    func(o *Options) { o.JoinToken = "" },
		"slots is 257":  func(o *Options) { o.Slots = 257 },
		"worker name":   func(o *Options) { o.Name = "a b" },
	} {
		options := Options{Servers: []string{"https://a"}, JoinToken: "token", Name: "one", Slots: 1, NewEncoder: synthetic.NewFromSettings}
		change(&options)
		_, err := New(options)
		require.ErrorContains(t, err, expected)
	}
}

func TestJoinReportsTheURLsThatAFailoverNeeds(t *testing.T) {
	var urls []string
	w, err := New(Options{
		Servers: []string{"https://alias"}, JoinToken: "token", Name: "one", Slots: 1, OnServerURL: func(url string) { urls = append(urls, url) },
		NewEncoder: func(encoder.Settings) (encoder.Encoder, error) { return nil, nil },
	})
	require.NoError(t, err)
	require.NoError(t, w.applyWelcome(endpoint{url: "https://alias"}, buildWelcomeFromA()))
	require.ElementsMatch(t, []string{"https://alias", "https://a", "https://b", "https://c"}, urls)
}
