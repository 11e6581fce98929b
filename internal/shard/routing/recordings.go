package routing

import (
	"context"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/archive/recording"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/shard"
)

func getQueryChannel(query recording.Query) channel.ID { return query.Channel }

var (
	readRecordings = procedure[recording.Query, recording.Reply]{
		"read-recordings", failoverTimeout, getQueryChannel,
		func(ctx context.Context, m *shard.Manager, query recording.Query) (recording.Reply, error) {
			return m.ReadRecordings(ctx, query)
		},
	}
	cutRecording = procedure[recording.Query, empty]{
		"cut-recording", failoverTimeout, getQueryChannel,
		func(ctx context.Context, m *shard.Manager, query recording.Query) (empty, error) {
			return empty{}, m.CutRecording(ctx, query)
		},
	}
)

// CutRecording returns once a recording gets no segment that is saved later. Below recording.HistoryVersion it does nothing,
// because the owner may lack the call.
func (r *Router) CutRecording(ctx context.Context, id channel.ID, recordingID recording.ID) (err error) {
	if r.manager.GetFormatVersion() >= recording.HistoryVersion {
		_, err = cutRecording.call(ctx, r, recording.Query{Channel: id, Recording: recordingID})
	}
	return err
}

// ReadRecordings returns a channel's unfinished recording and its recent segments. They are no older than the call.
// Equal requests without NeedsRecents share their calls and the reply, whose slices the caller must not modify.
func (r *Router) ReadRecordings(ctx context.Context, query recording.Query) (recording.Reply, error) {
	if version := r.manager.GetFormatVersion(); version < recording.MinVersion {
		return recording.Reply{}, fmt.Errorf("recordings and clips need format version %d, and the cluster has %d; upgrade every server first", recording.MinVersion, version)
	}
	read := func(ctx context.Context) (recording.Reply, error) { return readRecordings.call(ctx, r, query) }
	if query.NeedsRecents {
		return read(ctx)
	}
	return r.recordingCalls.Do(ctx, query, read)
}
