package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/notify"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// partWriteTimeout ends a session whose server has stopped reading. Its heartbeats, which would detect that, wait behind the part.
const partWriteTimeout = streamingLimitTicks * workerproto.HeartbeatInterval

// PartUpload records one rendition of one part that the worker has sent. A server does not acknowledge it.
type PartUpload struct {
	Job      job.ID
	Index    int
	Server   string // The server's name.
	Checksum uint64
	Time     time.Time
}

// partStream is this worker's execution of one job.Stream. It starts at once and takes no slot, because it mostly
// waits for parts: the scheduler leaves it a share of the cores.
type partStream struct {
	parts  chan encoder.SourcePart // Has room for a whole segment and its preroll. It is nil once it is closed.
	ctx    context.Context
	cancel context.CancelFunc
}

// applyStreamInput runs on the goroutine that receives the session's messages. ctx ends with the session.
func (s *session) applyStreamInput(ctx context.Context, input *workerproto.StreamInput) error {
	if input.Lease != nil {
		s.startStream(ctx, input.ID, input.Lease)
	}
	p := s.partStreams[input.ID]
	switch {
	case p == nil:
		return nil
	case input.IsCancelled:
		p.cancel()
	case p.parts == nil || len(p.parts) == cap(p.parts):
		return fmt.Errorf("stream %d has a part after its last one", input.ID)
	case len(input.Part.Data) > 0:
		p.parts <- input.Part
	}
	if input.IsLast {
		close(p.parts)
		p.parts = nil
	}
	return nil
}

func (s *session) startStream(ctx context.Context, id job.StreamID, lease *workerproto.StreamLease) {
	w := s.worker
	w.hasReceivedJob = true
	if w.options.OnAssignment != nil {
		w.options.OnAssignment(Assignment{Bundle: lease.Bundle, Server: s.route.name, Time: time.Now()})
	}
	for ended, p := range s.partStreams {
		if p.ctx.Err() != nil {
			delete(s.partStreams, ended)
		}
	}
	p := &partStream{parts: make(chan encoder.SourcePart, 2*media.MaxPartCount)}
	p.ctx, p.cancel = context.WithCancel(ctx)
	s.partStreams[id] = p
	w.addStreams(1)
	jobEncoder, parts := w.encoder, p.parts
	w.attemptRoutines.Go(func() {
		defer w.addStreams(-1)
		defer p.cancel()
		if err := s.encodeStream(p.ctx, id, lease, jobEncoder, parts); err != nil && p.ctx.Err() == nil {
			s.reportStreamFailure(id, lease, err)
		}
	})
}

func (s *session) encodeStream(ctx context.Context, id job.StreamID, lease *workerproto.StreamLease, jobEncoder encoder.Encoder, parts <-chan encoder.SourcePart) error {
	partEncoder, canStream := jobEncoder.(encoder.PartEncoder)
	if !canStream {
		return fmt.Errorf("encode parts: %w", errors.ErrUnsupported)
	}
	w, index := s.worker, lease.FirstIndex
	holder := &attempt{capability: lease.ThumbnailCapability, grant: workerproto.Grant{Bundle: lease.Bundle}, needsThumbnail: lease.ThumbnailCapability != ""}
	return partEncoder.EncodeParts(ctx, encoder.PartRequest{
		Info: lease.Info, Outputs: lease.Outputs, Threads: lease.Threads, FirstIndex: lease.FirstIndex, Parts: parts, WriteThumbnail: holder.getThumbnailWriter(),
		WritePart: func(results [][]byte, busyTime time.Duration) error {
			if w.options.OnPartUpload != nil {
				for position, rendition := range slices.Collect(lease.Bundle.Renditions.All()) {
					w.options.OnPartUpload(PartUpload{
						Job: lease.Bundle.GetJob(rendition), Index: index, Server: s.route.name, Checksum: object.ComputeChecksum(results[position]), Time: time.Now(),
					})
				}
			}
			index++
			s.sendStreamOutput(workerproto.StreamOutput{ID: id, State: workerproto.StateEncoding, Results: results, BusyTime: busyTime})
			w.sendThumbnail(context.WithoutCancel(ctx), holder)
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.totals.AcceptedTime += busyTime * time.Duration(lease.Threads)
			return ctx.Err()
		},
	})
}

func (s *session) reportStreamFailure(id job.StreamID, lease *workerproto.StreamLease, err error) {
	w, output := s.worker, workerproto.StreamOutput{ID: id, State: workerproto.StateFailed}
	w.logger.Warn("stream failed", "bundle", lease.Bundle, "error", err)
	if errors.Is(err, encoder.ErrInput) {
		output.State = workerproto.StateInvalidInput
	}
	s.sendStreamOutput(output)
	if errors.Is(err, encoder.ErrWrongPictures) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.encoderFailure = err
		notify.Send(w.stopDue)
	}
}

// sendStreamOutput ends the session if it fails.
func (s *session) sendStreamOutput(output workerproto.StreamOutput) {
	timeout := time.AfterFunc(partWriteTimeout, s.stream.Close)
	defer timeout.Stop()
	if s.stream.Send(&workerproto.Heartbeat{Stream: output}) != nil {
		s.stream.Close()
	}
}

func (w *Worker) addStreams(count int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.streamCount += count
	w.stopIfIdle()
}
