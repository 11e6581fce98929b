package timeline

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// Reasons for refusing a source segment.
var (
	ErrBroadcastClosed = errors.New("broadcast has ended or was replaced")
	ErrChannelBusy     = errors.New("another publisher is live on the channel; retry until it has ended, or add takeover=true to replace it")
	ErrTooManyStandbys = errors.New("too many publishers wait for the channel")
	ErrIndexExpired    = errors.New("index has left the playlist window")
	ErrRateExceeded    = errors.New("segments arrive too fast")
	ErrKeyframeOverdue = errors.New("no segment has started with an IDR keyframe")
	// ErrStaleObject means that the upload began too long ago. Storing the bytes again resolves it.
	ErrStaleObject = errors.New("upload is too old to be committed")
	// ErrTimelineAdvanced refuses a source with MustContinue.
	ErrTimelineAdvanced = errors.New("first segment does not continue the channel's timestamps")
	// ErrPrerollExpired refuses a source that cannot be decoded without outdated ones, or those of an ended window.
	ErrPrerollExpired = errors.New("segment's keyframe is too old, or the playlists have ended since; continue with a segment that starts with a keyframe")
)

// IndexConflictError refuses a skipped index, or different bytes for a saved index.
type IndexConflictError struct {
	Index, ExpectedIndex int64
}

func (e *IndexConflictError) Error() string {
	if e.Index == e.ExpectedIndex {
		return fmt.Sprintf("index %d does not continue its saved parts", e.Index)
	}
	if e.Index < e.ExpectedIndex {
		return fmt.Sprintf("index %d is already saved with different bytes; expected index %d", e.Index, e.ExpectedIndex)
	}
	return fmt.Sprintf("index %d skips a segment; expected index %d", e.Index, e.ExpectedIndex)
}

// Source is a source segment whose bytes are durable on two servers. Object.Channel is its channel.
//
// It follows a discontinuity if it starts a broadcast, if its format differs from the previous
// segment's in anything but the frame rate, if its timestamps do not continue the previous
// segment's, or if Discontinuity is set.
type Source struct {
	Broadcast     string
	Index         int64 // Counts from 0 in each broadcast.
	Object        object.Ref
	Info          media.SegmentInfo
	Discontinuity bool
	// PTSDelay is the result of mpegts.MeasurePTSDelay, or 0. It is stored from format version 5.
	PTSDelay int64 `json:",omitempty"`
	// Parts divides the segment, from format version 4. IsOpen is set while more will follow: Object and Info then
	// cover those so far, and a later Source with the same Index repeats them. See parts.go.
	Parts  []media.Part `json:",omitempty"`
	IsOpen bool         `json:",omitempty"`
	// BaseChecksum is the Object.Checksum of the open segment that Object extends, if there is one. It is not stored.
	BaseChecksum uint64 `json:",omitempty"`
	// AlternateChecksum, unless it is 0, is the Object.Checksum of the same upload in another format version. It is not stored.
	AlternateChecksum uint64 `json:",omitempty"`
	// LatencyMode is for the session that index 0 opens if it has none. It is not stored.
	LatencyMode channel.LatencyMode `json:",omitempty"`
	// NextLadder is the channel's named ladder, for a window that the source opens. The owner sets it. Nil selects the configured one.
	NextLadder *media.NamedLadder `json:"-"`
	// Epoch is that of the broadcast's session if HasSession is set. Otherwise index 0 opens a session with this epoch:
	// a revision from before the broadcast began, or 0 for Object.Revision. Servers of release 0.3 know the JSON name.
	Epoch      int64 `json:"ArrivalRevision,omitempty"`
	HasSession bool  `json:",omitempty"`
	// IsTakeover lets index 0 replace a live broadcast. It is not stored.
	IsTakeover bool `json:",omitempty"`
	// KeyID is the channel.Channel.GetKeyID with which the publisher was authenticated. Servers of release 0.3 omit it. It is not stored.
	KeyID string `json:",omitempty"`
	// MustContinue is set for index 0 if its sender can shift timestamps that do not continue the playlists. It is not stored.
	MustContinue bool `json:",omitempty"`
	// NeedsPreroll is set if the segment cannot be decoded without earlier ones, which its sender can repeat. It is not stored.
	NeedsPreroll bool `json:",omitempty"`
	// PrerollDuration, if positive, is that of the earlier segments that decoding needs. It is less than their Info
	// implies if an intra refresh spans several of them. It is not stored.
	PrerollDuration time.Duration `json:",omitempty"`
}

func (s *Source) getEpoch() int64 { return cmp.Or(s.Epoch, s.Object.Revision) }

// Receipt confirms that a source segment is saved.
type Receipt struct {
	Sequence int64
	// IsDuplicate is set if an earlier upload, with another object key, saved the same bytes.
	IsDuplicate bool
	// IsAhead is set if the channel sends faster than real time, and is or will be paced.
	IsAhead bool `json:",omitempty"`
	// AcceptsParts is set if the broadcast has low latency.
	AcceptsParts bool `json:",omitempty"`
	// Obstacle is set for a complete segment with parts whose renditions have none.
	Obstacle job.StreamObstacle `json:",omitempty"`
}
