package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

func TestSnapshotPartsStaySmallWithUnfinishedRecordings(t *testing.T) {
	settings := &timeline.Settings{Ladder: media.NewDefaultLadder(), GetReconnectWindow: func() time.Duration { return time.Minute }}
	state := newChannelState(settings, 1, "news")
	for index := range int64(2000) {
		now := time.Duration(index) * 4 * time.Second
		_, records, err := state.log.ProposeSource(timeline.Source{
			Broadcast: "first", Index: index, Object: object.Ref{Key: object.Key{Channel: 1, Revision: index + 1}, Size: 1000},
			Info: media.SegmentInfo{Format: media.Format{Width: 1920, Height: 1080, FrameRate: 60}, Duration: 4 * time.Second, Opaque: true},
		}, now, func([]media.Output, bool) job.Selection { return job.Selection{} })
		require.NoError(t, err)
		records = state.log.Propose(records, now)
		if index == 0 {
			for _, change := range state.recordings.ProposeBoundaries(state.log, 0, true, recording.HistoryVersion, createRecordingID) {
				records = append(records, change.NewRecord(1))
			}
		}
		for _, record := range records {
			require.NoError(t, state.recordings.Apply(state.log, &record, timeline.Commit{Revision: index + 1, SentAt: now, ConfirmedAt: now}))
		}
	}
	s := &shard{channels: map[channel.ID]*channelState{}}
	for id := range channel.ID(maxSnapshotPart) {
		s.channels[1+id] = state
	}
	channelCount := 0
	for s.beginSnapshot(); len(s.snapshot.remaining) > 0; {
		part := s.proposeSnapshotPart()
		require.Less(t, len(wire.Append(nil, wire.LatestVersion, &logBatch{channels: part})), 4<<20)
		channelCount += len(part)
	}
	require.Equal(t, maxSnapshotPart, channelCount)
}
