package routing

import (
	"context"
	"errors"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/shard"
)

// sentinels are the errors that keep their identity between servers. The index is sent, so only append.
var sentinels = []error{
	nil,
	shard.ErrNotOwner, context.DeadlineExceeded, job.ErrClosed, channel.ErrGone, shard.ErrOffline, shard.ErrSequenceTooLarge,
	timeline.ErrBroadcastClosed, timeline.ErrIndexExpired, timeline.ErrRateExceeded, timeline.ErrStaleObject,
	timeline.ErrKeyframeOverdue,
	channel.ErrOverloaded,
	timeline.ErrTimelineAdvanced,
	timeline.ErrPrerollExpired,
	timeline.ErrChannelBusy, timeline.ErrTooManyStandbys, channel.ErrInvalidKey,
	shard.ErrWindowExpired,
	timeline.ErrPartRefused, timeline.ErrPartNotFound,
	shard.ErrUnknownRendition,
}

// failure is an error on the wire.
type failure struct {
	Sentinel int
	Message  string
	Conflict *timeline.IndexConflictError `json:",omitempty"`
	Decided  *job.DecidedError            `json:",omitempty"`
}

func newFailure(err error) *failure {
	f := &failure{Message: err.Error()}
	errors.As(err, &f.Conflict)
	errors.As(err, &f.Decided)
	for index, sentinel := range sentinels {
		if errors.Is(err, sentinel) {
			f.Sentinel = index
			break
		}
	}
	return f
}

func (f *failure) Error() string { return f.Message }

func (f *failure) Unwrap() error {
	if f.Conflict != nil {
		return f.Conflict
	}
	if f.Decided != nil {
		return f.Decided
	}
	if f.Sentinel < 0 || f.Sentinel >= len(sentinels) {
		return nil
	}
	return sentinels[f.Sentinel]
}
