package dispatch

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/lending"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
)

// session is the control stream of one worker. It has one goroutine, which reads; another exists
// only while queued messages are being written.
type session struct {
	identity        workerproto.Identity
	listedID        string // As in lending.Worker.
	joinToken       string
	unreachable     cluster.ServerID // As in scheduler.Worker.
	successor       cluster.ServerID // See workerproto.SuccessorHeader.
	isNew           bool             // The worker has sent workerproto.NewWorkerHeader.
	stream          *workerproto.Stream
	signer          *workerproto.Signer
	forbidsHedges   func() bool      // Options.HasLongQueues.
	encoderSettings encoder.Settings // As sent in the welcome.
	// expectedOutputCount is the number of parts sent, less that of the messages about streams. Only an excess of those is rate limited.
	expectedOutputCount atomic.Int64

	// Dispatcher.mutex guards these fields.
	id            scheduler.WorkerID
	lastHeard     time.Duration
	encoderStatus workerproto.EncoderStatus
	joinedAt      time.Duration
	usage         *lending.CoreSeconds // Of its pool.
	slots         int
	isLeaving     bool
	// unspentSeconds is the recent lent time that counts as neither used nor discarded.
	unspentSeconds float64
	// encodedBundles are the attempts of the latest heartbeat whose encode had finished, and previousBundles those of the one before.
	encodedBundles, previousBundles map[job.Bundle]bool
	progress                        []scheduler.Progress // Reused for each heartbeat.
	// checks receive the final states of the checks that the worker has been sent.
	checks    map[job.Bundle]chan workerproto.State
	isOnTrial bool
	trial     trial

	mutex          sync.Mutex // Guards the fields below.
	outbox         outbox
	isFlushing     bool
	maxMessageSize int // Once the worker has had a stream.
}

func (s *session) canStream() bool { return s.stream.GetVersion() >= workerproto.StreamVersion }

// outbox is the next Update. The scheduler bounds it, because it assigns only a few jobs per slot.
type outbox struct {
	isDue         bool
	cancellations []job.Bundle
	grants        []workerproto.Grant
	thumbnails    []job.Bundle
	moveTo        workerproto.Server
}

func (s *session) queueAssignment(action scheduler.Action) {
	first := action.Jobs[0]
	grant := workerproto.Grant{
		Bundle: action.Bundle, Source: first.Source, Preroll: first.Preroll, Info: first.Info, Threads: action.Threads, Holder: s.identity,
	}
	for _, assigned := range action.Jobs {
		grant.Outputs = append(grant.Outputs, assigned.Output)
	}
	if first.Output.Effort == media.EffortSlow && s.stream.GetVersion() < 3 { // Release 0.3.1 would use economy settings.
		grant.Outputs = media.WithEffort(grant.Outputs, media.EffortFull)
	}
	s.queueGrant(grant)
}

func (s *session) queueGrant(grant workerproto.Grant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outbox.isDue, s.outbox.grants = true, append(s.outbox.grants, grant)
}

// queueCancellation also withdraws an unsent assignment, because a worker applies cancellations first.
func (s *session) queueCancellation(bundle job.Bundle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outbox.isDue = true
	s.outbox.grants = slices.DeleteFunc(s.outbox.grants, func(g workerproto.Grant) bool { return g.Bundle == bundle })
	s.outbox.cancellations = append(s.outbox.cancellations, bundle)
}

func (s *session) queueMove(target workerproto.Server) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outbox.isDue, s.outbox.moveTo = true, target
}

// startFlush sends the outbox without blocking the caller.
func (s *session) startFlush() {
	if s.claimFlush(false) {
		go s.flushOutbox()
	}
}

// claimFlush reports whether a message is due and the caller must call flushOutbox. With
// needsReply, a message is due even if the outbox is empty.
func (s *session) claimFlush(needsReply bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outbox.isDue = s.outbox.isDue || needsReply
	if !s.outbox.isDue || s.isFlushing {
		return false
	}
	s.isFlushing = true
	return true
}

// flushOutbox sends until the outbox is empty. A worker that stops reading is disconnected.
func (s *session) flushOutbox() {
	for {
		s.mutex.Lock()
		next := s.outbox
		s.outbox, s.isFlushing = outbox{}, next.isDue
		s.mutex.Unlock()
		if !next.isDue {
			return
		}
		update := workerproto.Update{Cancellations: next.cancellations, Thumbnails: next.thumbnails, MoveTo: next.moveTo, ForbidsHedges: s.forbidsHedges != nil && s.forbidsHedges()}
		for index := range next.grants {
			update.Assignments = append(update.Assignments, s.signer.Sign(&next.grants[index]))
		}
		_ = s.sendMessage(&update) // A failure ends the session.
	}
}
