package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/shedding"
)

// FixedClock is a RevisionClock whose store has made one revision per second.
type FixedClock struct{ revision int64 }

func (c FixedClock) GetRevision() int64 { return c.revision }

func (c FixedClock) GetRevisionAt(age time.Duration) int64 {
	return max(0, c.revision-int64(age/time.Second))
}

type fixedMembership struct{ view cluster.View }

func (m *fixedMembership) GetView() (*cluster.View, <-chan struct{}) { return &m.view, nil }

// See journal/bugs/small-pool-failover-costs-lowest-rendition.md.
func TestDelegationThatAPartitionHasDelayedIsRefused(t *testing.T) {
	const sentRevision, delegateID = 100, 2
	sender := newIdleDispatcher(t)
	sender.options.Clock = FixedClock{sentRevision}
	sender.options.Membership = &fixedMembership{cluster.View{Self: 1, Servers: []cluster.Server{{ID: delegateID, State: cluster.StateServing}}}}
	sender.ApplyDirective(shedding.Directive{Scheduler: shedding.Assignment{Server: delegateID, IsSole: true}})
	sender.AddJob(job.Job{ID: job.ID{Channel: channel.ID(1)}, Deadline: monotonic.Now() + time.Hour, Output: media.Output{FrameDivisor: 1}})
	_, request := sender.takeDelegation()
	require.NotNil(t, request)
	earlierReleaseRequest := *request
	earlierReleaseRequest.Revision = 0

	for name, testCase := range map[string]struct {
		request      delegateRequest
		delaySeconds int64
		isAccepted   bool
	}{"timely": {*request, 1, true}, "delayed": {*request, 10, false}, "of release 0.4.0": {earlierReleaseRequest, 1, true}} {
		delegate := newIdleDispatcher(t)
		delegate.options.Clock = FixedClock{sentRevision + testCase.delaySeconds}
		_, err := delegate.addDelegatedJobs(t.Context(), testCase.request)
		require.Equal(t, testCase.isAccepted, err == nil, "%s: %v", name, err)
		require.Equal(t, testCase.isAccepted, delegate.hasSegment(request.Jobs[0].ID.GetSegment()), name)
	}
}
