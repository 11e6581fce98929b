// Package history describes what the clients of a cluster sent and received during a run, and what
// a checker concluded from it.
//
// Every time is an offset from the start of the run on the recorder's monotonic clock. A Start is
// read before the request is sent and an End after the response is complete, so the server acted
// between the two. A Status is an HTTP status code, or 0 if no complete response arrived. All
// hashes of a run come from one function, which the recorder chooses.
package history

import "time"

// SourceName is the Rendition of the source playlist.
const SourceName = "source"

// Event is an Upload, BroadcastEnd, PlaylistResponse, ObjectFetch, JobStart, ResultUpload,
// ViewerStall, ViewerPlayback, ServerFault, WorkerFault or RecordingList, passed by value.
type Event interface {
	getKind() byte
}

// Recorder consumes events. Record is safe for concurrent use, is called as soon as an event is
// complete, and does not retain a PlaylistResponse's Body.
type Recorder interface {
	Record(event Event)
}

// Recorders passes each event to all of its elements.
type Recorders []Recorder

// Record implements Recorder.
func (r Recorders) Record(event Event) {
	for _, recorder := range r {
		recorder.Record(event)
	}
}

// Upload is one attempt to upload a source segment. Failed and cancelled attempts are recorded too.
type Upload struct {
	Channel, Broadcast string
	Index              int64
	Hash               uint64
	Size               int
	Duration           time.Duration // Media duration.
	// Pixels holds the output pixels of each rendition that applies to this source, lowest first.
	// It is never modified, so uploads may share it.
	Pixels      []int64
	IsProtected bool // The channel was protected throughout the run.
	IsRecorded  bool // The channel was recorded throughout the run.
	Server      string
	Start, End  time.Duration
	BodyEnd     time.Duration // When the last byte was handed to the transport; 0 if it never was.
	Status      int
	Sequence    int64 // Valid if Status is 200 or 201.
	// Parts, if set, holds the segment's parts up to the last of this attempt. IsOpen is set if more will follow;
	// Hash, Size and Duration then cover those parts.
	Parts  []UploadedPart
	IsOpen bool
}

// UploadedPart is one part of a source segment.
type UploadedPart struct {
	Hash     uint64
	Size     int
	Duration time.Duration
}

// IsAcknowledged reports whether the server confirmed the save.
func (u Upload) IsAcknowledged() bool { return u.Status == 200 || u.Status == 201 }

// BroadcastEnd is recorded before a publisher ends a broadcast, cleanly or not.
type BroadcastEnd struct {
	Channel, Broadcast string
	Time               time.Duration
}

// PlaylistResponse is one request for a media playlist. Failed requests are recorded too.
type PlaylistResponse struct {
	Channel, Rendition string
	IsFilled           bool // The request was for filled.m3u8 instead of index.m3u8.
	IsCached           bool // A cache answered, so the response may be older than the request.
	IsVariant          bool // It is the source's playlist of master.m3u8, which lists a part only with the renditions'.
	IsBlocking         bool // The request had _HLS_msn=BlockingSequence.
	BlockingSequence   int64
	BlockingPartCount  int // The request also had _HLS_part, which is one less, unless this is 0.
	Server             string
	Start, End         time.Duration
	Status             int
	Body               []byte
}

// ObjectFetch is one request for a whole segment or part that a playlist listed.
type ObjectFetch struct {
	Channel    string
	Path       string // The entry's URI resolved against the playlist's: /hls/{channel}/...
	Server     string
	Start, End time.Duration
	Status     int
	Hash       uint64
	CRC        uint32 // CRC-32C. Unlike Hash, that of a concatenation follows from those of its pieces.
	Size       int
	Claim      Claim // Zero for a source segment and for real video.
}

// Claim is what the header of a synthetic rendition says about its origin.
type Claim struct {
	SourceHash    uint64
	Width, Height int
	Salt          uint64 // Names one of the load tool's workers; 0 for any other.
	FirstIndex    int    // Of the attempt's first part. In a part, SourceHash is that of the source's part.
}

// JobStart is a worker's receipt of a job.
type JobStart struct {
	Channel, Rendition string
	Sequence           int64
	Time               time.Duration
}

// ResultUpload is one attempt of a worker to upload a rendition. Status 202 means that a slice waits for
// the others, another 2xx accepted and a 4xx refused. Any other leaves the outcome unknown.
type ResultUpload struct {
	Channel, Rendition string
	Sequence           int64
	Hash               uint64 // 0 for a slice, unless the server has named the hash of the joined result.
	PartCount          int    // Unless it is 0, the upload is the part before this index, which gets no answer.
	Start, End         time.Duration
	Status             int
	IsLinkImpaired     bool // The scenario may delay or discard the part on its way to the server.
}

// ViewerStall is a period in which a modelled viewer's buffer was empty.
type ViewerStall struct {
	Channel    string
	Start, End time.Duration
	Rendition  string  // The variant that it played last, if any.
	Weight     float64 // The number of viewers that this one represents; 0 means 1.
}

// ViewerPlayback says when a modelled viewer shows the first picture of a segment.
type ViewerPlayback struct {
	Channel  string
	Sequence int64
	Time     time.Duration
}

// ServerFault is recorded just before a fault is injected, and again, with IsRecovery, when it is
// reverted. Every part of a split run records every fault.
type ServerFault struct {
	Server     string // As in the other events; empty if this part does not know which server.
	Action     string // Such as kill or pause.
	Time       time.Duration
	IsRecovery bool
}

// IsFailure reports whether a failure begins. A recovery is none, and neither is a graceful operation.
func (f ServerFault) IsFailure() bool {
	return !f.IsRecovery && f.Action != "drain" && f.Action != "restart" && f.Action != "removal"
}

// Watermark states that every JobStart and ResultUpload that ended before Time is in the history, and that later ones may
// still be in transit from other processes. A history without it has each of them at once.
type Watermark struct{ Time time.Duration }

// WorkerFault is recorded at the end of a worker that had wrong pictures, or that the cluster removed.
type WorkerFault struct {
	Worker    string
	IsWrong   bool
	WrongFrom time.Duration
	// WrongResultCount counts its results and slices with wrong pictures that a server accepted.
	WrongResultCount int64
	RemovedAt        time.Duration // When every server first refused it; 0 if that never happened.
}

// The kinds are stored in history files and never change.
const (
	kindUpload byte = iota + 1
	kindBroadcastEnd
	kindPlaylistResponse
	kindObjectFetch
	kindJobStart
	kindResultUpload
	kindViewerStall
	kindServerFault
	kindWorkerFault
	kindViewerPlayback
	kindRecordingList
	kindWatermark
)

func (Upload) getKind() byte           { return kindUpload }
func (BroadcastEnd) getKind() byte     { return kindBroadcastEnd }
func (PlaylistResponse) getKind() byte { return kindPlaylistResponse }
func (ObjectFetch) getKind() byte      { return kindObjectFetch }
func (JobStart) getKind() byte         { return kindJobStart }
func (ResultUpload) getKind() byte     { return kindResultUpload }
func (ViewerStall) getKind() byte      { return kindViewerStall }
func (ServerFault) getKind() byte      { return kindServerFault }
func (Watermark) getKind() byte        { return kindWatermark }
func (WorkerFault) getKind() byte      { return kindWorkerFault }
func (ViewerPlayback) getKind() byte   { return kindViewerPlayback }
