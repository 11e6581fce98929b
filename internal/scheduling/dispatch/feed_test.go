package dispatch

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// See journal/bugs/overdue-feed-stops-the-dispatcher.md.

// emptyDependencies panics in every method but GetView.
type emptyDependencies struct {
	Pools
	Objects
}

func (emptyDependencies) GetView() (*cluster.View, <-chan struct{}) { return &cluster.View{}, nil }

func newIdleDispatcher(t *testing.T) *Dispatcher {
	d, err := New(Options{
		Secret: make([]byte, 32), Encoder: encoder.Settings{Kind: encoder.KindSynthetic}, Results: encoder.Format{Validate: synthetic.Validate},
		Membership: emptyDependencies{}, Clock: FixedClock{}, Pools: emptyDependencies{}, Objects: emptyDependencies{}, PeerClient: http.DefaultClient,
	})
	require.NoError(t, err)
	return d
}

func TestFeedThatExpiresBeforeTheNextTickIsNotScheduled(t *testing.T) {
	d := newIdleDispatcher(t)
	d.FeedSegment(job.Feed{Outputs: make([]media.Output, 1), Deadlines: []time.Duration{monotonic.Now() - time.Minute}})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.removeExpiredFeeds(monotonic.Now())
	require.Empty(t, d.feeds)
	require.Empty(t, d.takeDueFeeds())
}

func TestPanicInATickPropagatesWithoutWaitingForTheStop(t *testing.T) {
	d := newIdleDispatcher(t)
	d.options.HasLongQueues = func() bool { panic("injected") }
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.PanicsWithValue(t, "injected", func() { d.Run(ctx) })
	require.NoError(t, ctx.Err())
}
