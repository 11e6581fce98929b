package shard

import (
	"testing"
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
