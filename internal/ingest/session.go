package ingest

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"

	"golang.org/x/sync/semaphore"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest/segmenter"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// checkInterval is the period of a session's authentication and idle checks.
	checkInterval = timing.Failure / 2
	// isolationTimeout is how long an isolated server keeps its publishers. A shorter partition loses nothing.
	// With the time for the detection, they are disconnected after 5 s if the server hears no other server, and after
	// 7 s if it hears them but cannot connect to any. It takes 8 s if the server has no quorum, and reaches only a
	// minority of the healthy servers, or all of them but not etcd.
	isolationTimeout = timing.Session / 2
	// queueLength segments, of maxQueuedBytes in all, may wait for a failover or for the owner's pacing
	// before the socket is no longer read.
	queueLength    = 8
	maxQueuedBytes = 2 * media.MaxSegmentSize
	// srtQueueLength replaces queueLength for SRT, which has no flow control, and drops what is not read.
	srtQueueLength = 64

	// firstFrameTimeoutFactor lengthens IdleTimeout before the first frame. At a low frame rate, x264 delays its
	// output by many seconds, and FFmpeg holds the audio back for 10 s of that.
	firstFrameTimeoutFactor = 2

	reasonCleanEnd = "publisher ended the broadcast"
)

func getQueueLength(protocol string) int {
	if protocol == protocolSRT {
		return srtQueueLength
	}
	return queueLength
}

// session is one continuous stream, and one broadcast. The caller's goroutine reads and cuts, one saves the
// segments in order, and one watches the connection. The Service reports it to the channel's owner.
type session struct {
	publisher
	service   *Service
	logger    *slog.Logger
	protocol  string
	broadcast string
	// epoch is that of the committed session, if isCommitted is set. Otherwise it is a revision from before the connection.
	epoch       int64
	isCommitted bool
	isTakeover  bool
	latencyMode channel.LatencyMode
	// isConnected is set for a protocol whose client sends without waiting for the acceptance; see confirmConnection.
	isConnected func() bool
	latency     atomic.Int64 // The time.Duration for which the protocol holds the stream back. It is not idle time.
	// countArrivedPackets is set for a protocol with a latency. It shows now what the frames will show after that.
	countArrivedPackets atomic.Pointer[func() uint64]

	// stopReading disconnects the publisher; what it sent is still saved. abort also stops that.
	readContext, saveContext context.Context
	stopReading, abort       context.CancelCauseFunc
	done                     chan struct{}
	hasCleanEnd              atomic.Bool // The publisher has ended the stream, which may not be read to its end yet.

	segmenter   *segmenter.Segmenter
	queue       chan queuedSegment
	queueSpace  *semaphore.Weighted
	parts       partSaver
	cutCount    int64
	shiftTicks  int64        // Added to the segmenter's timestamps by the goroutine that saves.
	monitor     inputMonitor // Only that goroutine uses it.
	savedCount  atomic.Int64
	frameCount  atomic.Uint64 // Of audio and video.
	hasFrame    atomic.Bool   // A frame has arrived, not only parameter sets.
	isBlocked   atomic.Bool   // The session waits for the cluster, so silence is not the publisher's fault.
	isClaiming  atomic.Bool   // The first segment has been cut.
	isStandby   atomic.Bool   // It waits for its turn, and discards its older segments.
	isConfirmed atomic.Bool   // The client was connected after the commit of the session.
	isReplaced  atomic.Bool   // The owner has answered timeline.VerdictYield.
	// reportedCount is frameCount, or countArrivedPackets, at the latest periodic report that was answered. Service.mutex guards it.
	reportedCount uint64
}

// openSession admits a stream and commits its session. The caller must accept the client after that, and call run.
func (s *Service) openSession(ctx context.Context, p publisher, protocol string, isTakeover bool) (*session, error) {
	opening, err := s.openings.enterQueue(p.channel.ID, isTakeover, protocol == protocolMPEGTS)
	if err != nil {
		return nil, err
	}
	defer opening.leaveQueue()
	if err := s.admitBroadcast(ctx, p, true, -1); err != nil {
		return nil, err
	}
	opened := &session{
		publisher: p, service: s, protocol: protocol, isTakeover: isTakeover, latencyMode: s.getLatencyMode(p.channel),
		broadcast: protocol + "-" + strings.ToLower(rand.Text()),
		queue:     make(chan queuedSegment, getQueueLength(protocol)), queueSpace: semaphore.NewWeighted(maxQueuedBytes), done: make(chan struct{}),
	}
	opened.logger = s.options.Logger.With("channel", p.channel.Name, "protocol", protocol, "broadcast", opened.broadcast)
	if err := opened.commitSession(ctx, opening); err != nil {
		return nil, err
	}
	options := segmenter.Options{OnSegment: opened.enqueueSegment, GetBuffer: getSegmentBuffer, FindPrevious: opened.findPrevious, GetTime: monotonic.Now}
	if opened.isCommitted && opened.latencyMode != channel.LatencyLow {
		// Without a description, the stream is still published, as whole segments.
		if description, _ := s.describeChannel(ctx, p.channel.ID); description.NeedsParts {
			opened.latencyMode = channel.LatencyLow
		}
	}
	if opened.isCommitted && opened.latencyMode == channel.LatencyLow {
		options.OnPart, opened.parts.hasNewest = opened.offerPart, make(chan struct{}, 1)
		// A standby starts with its newest complete segment. Stock players stay behind by all that this repeats.
		options.NeedsShortSegments = opened.isStandby.Load
	}
	if opened.segmenter, err = segmenter.New(options); err != nil {
		return nil, err
	}
	opened.saveContext, opened.abort = context.WithCancelCause(ctx)
	opened.readContext, opened.stopReading = context.WithCancelCause(opened.saveContext)
	if err := s.addSession(opened); err != nil {
		opened.abort(err)
		opened.reportClose()
		return nil, err
	}
	s.metrics.publishers.WithLabelValues(protocol).Inc()
	return opened, nil
}

// commitSession waits while the channel has too many standbys, which may be short streams that are still being saved.
func (s *session) commitSession(ctx context.Context, opening *opening) (err error) {
	options := &s.service.options
	for {
		s.epoch, err = options.Router.OpenSession(ctx, s.channel.ID, s.broadcast, s.channel.GetKeyID(), s.isTakeover, s.latencyMode)
		if !errors.Is(err, timeline.ErrTooManyStandbys) {
			break
		} else if s.protocol == protocolMPEGTS && s.isBehindEndingStreams(ctx) {
			opening.recordProgress()
		}
		if time.Now().After(opening.getDeadline()) || !monotonic.Sleep(ctx, timeline.ReportInterval) {
			return &statusError{http.StatusServiceUnavailable, err}
		}
	}
	if err == nil {
		opening.recordProgress()
	}
	if s.isCommitted = s.epoch != 0; !s.isCommitted {
		s.epoch = options.GetRevision()
	}
	return err
}

// isBehindEndingStreams reports whether the channel's other streams are being saved, rather than live.
func (s *session) isBehindEndingStreams(ctx context.Context) bool {
	ruling, _ := s.service.sendReport(ctx, timeline.Report{Channel: s.channel.ID, Broadcast: s.broadcast})
	return ruling.Verdict == timeline.VerdictWait && !s.service.isDraining()
}

func (s *Service) closeSession(closed *session) {
	closed.abort(nil)
	closed.reportClose()
	s.metrics.publishers.WithLabelValues(closed.protocol).Dec()
	s.removeSession(closed)
	close(closed.done)
}

// run calls read, which returns nil at a clean end of the stream, and records the outcome. interrupt
// makes read return; it is called at most once, and not after run has returned. With errIsolated, run
// returns before the saves have finished, because its caller has to disconnect the publisher.
func (s *session) run(read func(media.SampleWriter) error, interrupt func()) error {
	s.logger.Info("publisher connected", "epoch", s.epoch)

	var group, watcher sync.WaitGroup
	group.Go(s.saveSegments)
	watcher.Go(func() {
		s.watchPublisher()
		interrupt()
	})
	err := s.readStream(read)
	defer watcher.Wait()
	if errors.Is(err, errIsolated) {
		go func() { _ = s.finishStream(err, &group) }() // It records the outcome.
		return err
	}
	return s.finishStream(err, &group)
}

// finishStream saves the rest of a stream whose reading has ended with err, and closes the session.
func (s *session) finishStream(err error, group *sync.WaitGroup) error {
	defer s.service.closeSession(s)
	err = cmp.Or(err, s.flushFrames(err))
	s.stopReading(err)
	close(s.queue)
	group.Wait()

	switch cause := context.Cause(s.saveContext); {
	case cause != nil && errors.Is(err, errIsolated):
		err = fmt.Errorf("%w; the end of the stream was not saved", err)
	case cause != nil:
		err = cause
	case err == nil:
		err = s.retryUntilFinal(func() error { return s.service.options.Router.EndBroadcast(s.saveContext, s.channel.ID, s.broadcast) })
		if errors.Is(err, timeline.ErrBroadcastClosed) && s.savedCount.Load() > 0 {
			err = nil // A successor has begun after its last segment.
		}
	}
	if err != nil {
		s.service.metrics.countRefusal(s.protocol, getHTTPStatus(err))
		s.logger.Warn("publisher disconnected", "segment_count", s.savedCount.Load(), "error", err)
		s.recordDisconnect(err.Error())
		s.service.notifyRefusal(s.channel, err)
		return err
	}
	s.logger.Info(reasonCleanEnd, "segment_count", s.savedCount.Load())
	s.recordDisconnect(reasonCleanEnd)
	return nil
}

func (s *session) recordDisconnect(reason string) {
	var broadcast string
	if s.savedCount.Load() > 0 {
		broadcast = s.broadcast
	}
	s.service.options.Registry.RecordDisconnect(s.channel.ID, broadcast, reason)
}

// readStream reads to the end of the stream, and returns nil if that is clean.
func (s *session) readStream(read func(media.SampleWriter) error) (err error) {
	defer s.service.recoverPanic(&err)
	err = read(s)
	if err == nil {
		s.hasCleanEnd.Store(true)
		return nil
	}
	if cause := context.Cause(s.readContext); cause != nil {
		err = cause
	} else if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("connection closed before the end of the stream: %w", err)
	}
	return newInputError(err)
}

// flushFrames queues the last complete frames, unless readErr is a panic's.
func (s *session) flushFrames(readErr error) (err error) {
	defer s.service.recoverPanic(&err)
	// A dead connection only extends a broadcast that it has begun. Its publisher may have reconnected elsewhere.
	// That of a connection which this server closes has not.
	if readErr != nil && (s.cutCount == 0 && !errors.Is(readErr, errDraining) || getHTTPStatus(readErr) == http.StatusInternalServerError) {
		return nil
	}
	if readErr != nil {
		return newInputError(s.segmenter.FlushInterrupted())
	}
	return newInputError(s.segmenter.Flush())
}

func (s *session) WriteVideo(frame media.Sample) error {
	s.frameCount.Add(1)
	if !s.hasFrame.Load() {
		for unitType := range h264.IterateHeaders(frame.Data) {
			s.hasFrame.Store(h264.IsSlice(unitType))
		}
	}
	return s.segmenter.WriteVideo(frame)
}

func (s *session) WriteAudio(frame media.Sample) error {
	s.frameCount.Add(1)
	s.hasFrame.Store(true)
	return s.segmenter.WriteAudio(frame)
}

// DeclareAudio implements mpegts.TrackListener.
func (s *session) DeclareAudio(config aac.AudioConfig, trackCount int) {
	s.segmenter.DeclareAudio(config, trackCount)
}

// NeedsEveryKeyframe implements mpegts.KeyframePlanner.
func (s *session) NeedsEveryKeyframe() bool { return s.segmenter.NeedsEveryKeyframe() }

// watchPublisher returns when reading must stop.
func (s *session) watchPublisher() {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	// Times are counted in ticks, so that a pause of this process does not look like silence.
	var isolatedTime time.Duration
	var frameCount uint64
	for idleTime := -time.Duration(s.latency.Load()); ; {
		select {
		case <-s.readContext.Done():
			return
		case <-ticker.C:
		}
		if idleTime += checkInterval; s.frameCount.Load() != frameCount || s.isBlocked.Load() {
			idleTime, frameCount = 0, s.frameCount.Load()
		}
		idleTimeout := s.service.options.IdleTimeout
		if !s.hasFrame.Load() {
			idleTimeout *= firstFrameTimeoutFactor
		}
		if isolatedTime += checkInterval; s.service.options.IsIsolated == nil || !s.service.options.IsIsolated() {
			isolatedTime = 0
		}
		if isolatedTime >= isolationTimeout && !s.hasCleanEnd.Load() {
			s.releasePublisher()
		} else if idleTime >= idleTimeout {
			s.stopReading(newStatusError(http.StatusRequestTimeout, "no audio or video frame arrived for %v", idleTimeout))
		} else if err := s.checkStreamKey(); err != nil {
			s.abort(err)
		}
	}
}

// releasePublisher lets the publisher of an isolated server reconnect to another one. If all servers are out,
// it cannot, so a broadcast that has begun is still saved. Any other would only delay the reconnected stream.
func (s *session) releasePublisher() {
	if s.savedCount.Load() == 0 {
		s.abort(errIsolated)
	}
	s.stopReading(errIsolated)
}

// checkStreamKey fails only on a definite answer: an unreachable registry disconnects nobody.
func (s *session) checkStreamKey() error {
	ctx, cancel := context.WithTimeout(s.readContext, checkInterval)
	defer cancel()
	if err := s.service.reauthenticate(ctx, s.publisher); err != nil && !isRetryable(err) {
		return err
	}
	return nil
}
