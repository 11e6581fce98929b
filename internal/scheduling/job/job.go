// Package job defines the unit of work that a shard's owner gives to the scheduler.
package job

import (
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// ErrClosed is wrapped when a result is refused because its entry is decided or its deadline has passed.
var ErrClosed = errors.New("job is closed")

// ID names a job for all time, on every server: a channel never reuses a sequence number.
type ID struct {
	Channel   channel.ID
	Sequence  int64
	Rendition int // Index into the ladder; 0 is the lowest.
}

// CodeFields implements wire.Message.
func (id *ID) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &id.Channel)
	wire.Int(c, &id.Sequence)
	wire.Int(c, &id.Rendition)
}

func (id ID) String() string { return fmt.Sprintf("%s/%d/%d", id.Channel, id.Sequence, id.Rendition) }

// Job is one rendition of one saved source segment.
type Job struct {
	ID     ID
	Source object.Ref
	// Preroll lists the earlier source segments, oldest first, that must be decoded before a
	// dependent Source. Their frames are not part of the output.
	Preroll []object.Ref
	Info    media.SegmentInfo
	Output  media.Output
	// IsProtected jobs yield only to jobs of the lowest rendition.
	IsProtected bool
	// IsBroadcastStart is set for a broadcast's first two segments.
	IsBroadcastStart bool `json:",omitempty"`
	// Rank is as in Feed.
	Rank Rank `json:",omitzero"`
	// IsHandedOver is set if the shard's previous owner keeps its workers, and so schedules the job until its deadline.
	IsHandedOver bool `json:",omitempty"`
	// Deadline is the instant on the owner's monotonic clock by which the result must be stored and accepted.
	Deadline time.Duration
}

// Result is a job's output, stored durably on two servers.
type Result struct {
	ID           ID
	Object       object.Ref
	Pool, Worker string
}

// DecidedError is ErrClosed for a job that has a result. Its worker may have missed that answer, and be asking again.
type DecidedError struct {
	Result      Result
	IsCommitted bool
}

func (e *DecidedError) Error() string {
	return fmt.Sprintf("%v: %s is already decided", ErrClosed, e.Result.ID)
}

func (e *DecidedError) Unwrap() error { return ErrClosed }
