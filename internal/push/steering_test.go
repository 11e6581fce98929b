package push_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/push"
)

// weightedCluster has healthy servers that report these weights, by host name.
type weightedCluster map[string]string

func (c weightedCluster) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := fakeCluster{r.URL.Host: healthyServer}.RoundTrip(r)
	if err == nil {
		response.Header = http.Header{httpapi.WeightHeader: {c[r.URL.Host]}}
	}
	return response, err
}

func TestPublishersFollowTheWeightOfTheirServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const publisherCount = 1000
		weights, requestCounts := weightedCluster{"a": "0.30"}, map[string]int{}
		var publishers []*push.Publisher
		for range publisherCount {
			p, err := push.New(push.Options{
				Servers: []string{"http://a", "http://b"}, Channel: "arena", StreamKey: "key", HTTPClient: &http.Client{Transport: weights},
				OnAttempt: func(attempt push.Attempt) { requestCounts[attempt.Server]++ },
			})
			require.NoError(t, err)
			publishers = append(publishers, p)
		}
		countRemaining := func() int {
			for range 2 { // The first response decides on the second request.
				clear(requestCounts)
				for _, p := range publishers {
					_, err := p.Publish(t.Context(), push.Segment{Data: []byte("segment")})
					require.NoError(t, err)
				}
			}
			return requestCounts["http://a"]
		}
		require.InDelta(t, 0.3*publisherCount, countRemaining(), 0.1*publisherCount)
		require.InDelta(t, 0.3*publisherCount, countRemaining(), 0.1*publisherCount)
		clear(weights)
		time.Sleep(time.Minute)
		require.Equal(t, publisherCount, countRemaining())
	})
}
