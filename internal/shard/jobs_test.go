package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// jobRecorder records the sequence numbers of the dispatched jobs.
type jobRecorder struct {
	Dispatcher
	sequences map[channel.ID][]int64
}

func (r jobRecorder) AddJob(added job.Job) {
	r.sequences[added.ID.Channel] = append(r.sequences[added.ID.Channel], added.ID.Sequence)
}

func (jobRecorder) CloseJob(job.ID) {}

func TestBurstOfOneChannelIsDispatchedAFewJobsAtATime(t *testing.T) {
	const deadline = 7 * time.Second
	s := &shard{channels: map[channel.ID]*channelState{1: {}, 2: {}}, openJobs: map[job.ID]openJob{}}
	recorder := jobRecorder{sequences: map[channel.ID][]int64{}}
	addJob := func(id channel.ID, sequence int64, deadline time.Duration) {
		s.addJobs(recorder, []job.Job{{ID: job.ID{Channel: id, Sequence: sequence}, Info: media.SegmentInfo{Duration: media.TargetDuration}, Deadline: deadline}})
	}
	for sequence := range int64(15) {
		addJob(1, sequence, deadline)
	}
	addJob(2, 0, deadline)
	require.Equal(t, map[channel.ID][]int64{1: {0, 1, 2}, 2: {0}}, recorder.sequences)

	s.closeJob(recorder, job.ID{Channel: 1, Sequence: 3}, time.Second)
	s.closeJob(recorder, job.ID{Channel: 1, Sequence: 0}, time.Second)
	require.Equal(t, []int64{0, 1, 2, 4}, recorder.sequences[1], "one job follows the closed one; a closed waiting job is dropped")

	addJob(1, 15, 2*deadline)
	s.closeJob(recorder, job.ID{Channel: 1, Sequence: 1}, deadline-time.Second)
	require.Equal(t, []int64{0, 1, 2, 4, 15}, recorder.sequences[1], "jobs near their deadline are dropped")
}

// The cut line of testCluster leaves two of the three selected renditions.
func TestOverloadedOwnerListsTheJobsBeyondTheLineAsGapsWhenTheyAreDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil, func(o *Options) { o.IsOverloaded = func() bool { return true } })
		owner := c.getServer(c.findOwner())
		_, err := owner.AppendSource(t.Context(), c.newSource(1, 0))
		require.NoError(t, err)
		savedAt := time.Now()
		time.Sleep(time.Second)
		require.ErrorIs(t, owner.CheckJob(job.ID{Channel: 1, Rendition: 2}), job.ErrClosed)
		for rendition := range 2 {
			require.NoError(t, owner.AcceptResult(t.Context(), job.Result{ID: job.ID{Channel: 1, Rendition: rendition}, Object: c.newRef(1, 0)}))
		}
		text, err := owner.readPlaylist(t.Context(), Query{Channel: 1, Rendition: 2}, 0)
		require.NoError(t, err)
		require.Contains(t, text, "deadline")
		require.Less(t, time.Since(savedAt), 4*time.Second)
	})
}

func TestOverloadedOwnerKeepsTheJobsOfProtectedChannels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 1, nil, func(o *Options) { o.IsOverloaded = func() bool { return true } })
		c.mutex.Lock()
		settings := c.settings[1]
		settings.Protected = true
		c.settings[1] = settings
		c.mutex.Unlock()
		owner := c.getServer(c.findOwner())
		_, err := owner.AppendSource(t.Context(), c.newSource(1, 0))
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.NoError(t, owner.AcceptResult(t.Context(), job.Result{ID: job.ID{Channel: 1, Rendition: 2}, Object: c.newRef(1, 0)}))
	})
}
