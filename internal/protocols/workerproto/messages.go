package workerproto

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// Server is the name and public base URL of a server.
type Server struct{ Name, URL string }

// CodeFields implements wire.Message.
func (s *Server) CodeFields(c *wire.Codec) {
	wire.Bytes(c, &s.Name)
	wire.Bytes(c, &s.URL)
}

// Welcome is a server's first message. All later ones are of type Update.
type Welcome struct {
	Self    Server
	Others  []Server // The other servers that accept workers.
	Encoder encoder.Settings
}

// CodeFields implements wire.Message.
func (w *Welcome) CodeFields(c *wire.Codec) {
	w.Self.CodeFields(c)
	wire.Slice(c, &w.Others, (*Server).CodeFields)
	wire.Bytes(c, &w.Encoder.Kind)
	wire.Bytes(c, &w.Encoder.Options)
}

// Update is a message from a server. An empty one answers Heartbeat.RequestsReply.
// A worker applies the fields in their order.
type Update struct {
	Cancellations []job.Bundle
	// Assignments are the capabilities of newly leased bundles; see ParseCapability.
	Assignments []string
	// MoveTo, unless its name is empty, ends the session and names the worker's next server.
	MoveTo Server
	// ForbidsHedges, from version 3 on, says that transfers are slow because the servers lack CPU time or bandwidth. It holds until the next Update.
	ForbidsHedges bool
	// Thumbnails, from version 4 on, are the bundles among Assignments whose encodes should also yield one; see ThumbnailPath.
	Thumbnails []job.Bundle
	// Stream, from StreamVersion on and if it has an ID, replaces all other fields.
	Stream StreamInput
}

// CodeFields implements wire.Message.
func (u *Update) CodeFields(c *wire.Codec) {
	if c.Version() >= StreamVersion {
		if u.Stream.CodeFields(c); u.Stream.ID != 0 {
			return
		}
	}
	wire.Slice(c, &u.Cancellations, (*job.Bundle).CodeFields)
	wire.Slice(c, &u.Assignments, func(capability *string, c *wire.Codec) { wire.Bytes(c, capability) })
	u.MoveTo.CodeFields(c)
	if c.Version() >= 3 {
		wire.Bool(c, &u.ForbidsHedges)
	}
	if c.Version() >= 4 {
		wire.Slice(c, &u.Thumbnails, (*job.Bundle).CodeFields)
	}
}

// State is the stage of an attempt. It only increases.
type State uint8

// The states from StateFinished on are final: a heartbeat lists each such attempt once.
const (
	StateWaiting       State = iota // Fetching the input, or waiting for a slot.
	StateEncoding                   // Occupying a slot.
	StateUploading                  // Encoded.
	StateFinished                   // The results have arrived, or the bundle is closed or cancelled.
	StateFailed                     // Another worker may succeed.
	StateInvalidInput               // The encoder returned encoder.ErrInput.
	StateRightPictures              // The verdicts of a check, which otherwise ends in StateFinished.
	StateWrongPictures
)

// IsFinal reports whether the attempt has ended.
func (s State) IsFinal() bool { return s >= StateFinished }

// ProgressScale is the Attempt.Progress of a complete encode.
const ProgressScale = 8000

// Attempt is a worker's report on one bundle.
type Attempt struct {
	Bundle   job.Bundle
	State    State
	Progress uint16 // 0 to ProgressScale.
	// EncodeTime is the time for which a successful encode occupied its slot; 0 until then.
	EncodeTime time.Duration
}

// CodeFields implements wire.Message.
func (a *Attempt) CodeFields(c *wire.Codec) {
	a.Bundle.CodeFields(c)
	wire.Int(c, &a.State)
	wire.Int(c, &a.Progress)
	wire.Int(c, &a.EncodeTime)
	if c.IsDecoding() && (a.State > StateWrongPictures || a.Progress > ProgressScale) {
		c.Fail("attempt has state %d and progress %d, expected at most %d and %d", a.State, a.Progress, StateWrongPictures, ProgressScale)
	}
	if c.IsDecoding() && a.EncodeTime < 0 {
		c.Fail("attempt has encode time %v, expected at least 0", a.EncodeTime)
	}
}

// Heartbeat is the only message from a worker. It describes the worker's whole state, including
// the bundles that other servers assigned, so a new session needs no other synchronization.
type Heartbeat struct {
	Slots int
	// GracePeriod is the time that remains after a preemption notice; 0 without a notice.
	GracePeriod time.Duration
	// RequestsReply asks for an Update, by which the worker detects a silent server.
	RequestsReply bool
	Attempts      []Attempt
	// Encoder, from version 4 on, is zero unless the heartbeat is the first of its session, or it has changed.
	Encoder EncoderStatus
	// Stream, from StreamVersion on and if it has an ID, replaces all other fields.
	Stream StreamOutput
}

// CodeFields implements wire.Message.
func (h *Heartbeat) CodeFields(c *wire.Codec) {
	if c.Version() >= StreamVersion {
		if h.Stream.CodeFields(c); h.Stream.ID != 0 {
			return
		}
	}
	wire.Int(c, &h.Slots)
	wire.Int(c, &h.GracePeriod)
	wire.Bool(c, &h.RequestsReply)
	wire.Slice(c, &h.Attempts, (*Attempt).CodeFields)
	if c.Version() >= 4 {
		h.Encoder.CodeFields(c)
	}
	if c.IsDecoding() && (h.Slots < 0 || h.Slots > MaxSlots || len(h.Attempts) > MaxAttempts) {
		c.Fail("heartbeat has %d slots and %d attempts, expected at most %d and %d", h.Slots, len(h.Attempts), MaxSlots, MaxAttempts)
	}
	if c.IsDecoding() && h.GracePeriod < 0 {
		c.Fail("heartbeat has grace period %v, expected at least 0", h.GracePeriod)
	}
}
