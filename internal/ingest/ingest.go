// Package ingest receives broadcasts: numbered segments and continuous MPEG-TS over HTTP, RTMP, RTMPS
// and SRT. Every segment takes the same two steps, in this order: its bytes become durable on two
// servers, then the channel's owner commits it. Only then is it saved.
package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/spool"
)

// Defaults of Options.
const (
	defaultMaxConnections = 10_000
	defaultUploadBytes    = 8 * media.MaxSegmentSize
	// defaultIdleTimeout exceeds the 10 s for which FFmpeg sends nothing when one of its tracks stops.
	defaultIdleTimeout = timing.Session * 3 / 2
)

// Protocol names in a channel's status and in metrics.
const (
	protocolNumbered = "http"
	protocolMPEGTS   = "mpegts"
	protocolRTMP     = "rtmp"
	protocolRTMPS    = "rtmps"
	protocolSRT      = "srt"
)

// Registry authenticates publishers and shows their status. Its Record methods do not block.
type Registry interface {
	AuthenticatePublisher(ctx context.Context, channelName, streamKey string) (channel.Channel, error)
	FindChannel(ctx context.Context, name string) (channel.Channel, error)
	FindChannelByKey(ctx context.Context, streamKey string) (channel.Channel, error)
	RecordInput(channel.ID, channel.InputStatus)
	RecordDisconnect(id channel.ID, broadcast, reason string)
}

// ObjectWriter makes bytes durable on two servers.
type ObjectWriter interface {
	Write(context.Context, replica.WriteRequest) (object.Ref, error)
}

// Router reaches the owner of a channel's playlists.
type Router interface {
	GetOwner(channel.ID) cluster.ServerID
	AppendSource(context.Context, timeline.Source) (timeline.Receipt, error)
	DescribeChannel(context.Context, channel.ID) (timeline.Description, error)
	// OpenSession returns epoch 0 if the cluster has no sessions yet.
	OpenSession(ctx context.Context, id channel.ID, broadcast, keyID string, isTakeover bool, mode channel.LatencyMode) (epoch int64, err error)
	// ReportSessions is for channels that have one owner.
	ReportSessions(context.Context, []timeline.Report) ([]timeline.Ruling, error)
	EndBroadcast(ctx context.Context, id channel.ID, broadcast string) error
}

// PartReader finds and reads the saved parts of a numbered segment.
type PartReader interface {
	FindSource(ctx context.Context, id channel.ID, broadcast string, index int64) (timeline.SavedSource, error)
	ReadInput(context.Context, object.Ref) (*buffer.Buffer, error)
}

// Options configures a Service. A zero limit selects its default.
type Options struct {
	ServerName string
	Registry   Registry
	Objects    ObjectWriter
	Router     Router
	Format     *wire.Format
	// PartReader is needed only for numbered segments that arrive in several requests.
	PartReader PartReader
	// AdmitBroadcast, if set, may refuse a new broadcast. The publisher gets its error with status 503.
	// isStream is set if the broadcast depends on one connection to this server. segmentSize is -1 if unknown.
	AdmitBroadcast func(ctx context.Context, target channel.Channel, isStream bool, segmentSize int) error
	// AdmitResumption, if set, does the same for each numbered segment above index 0, whose broadcast may have timed out.
	AdmitResumption func(ctx context.Context, target channel.Channel, broadcast string, index int64, segmentSize int) error
	// GetRevision, if set, returns the newest revision of the store that this server knows.
	GetRevision func() int64
	// AdvanceRevision, if set, returns a revision above all that were committed before the call.
	AdvanceRevision func(context.Context) (int64, error)
	// IsIsolated, if set, reports whether this server cannot reach any other server.
	IsIsolated func() bool
	// IsDraining, if set, reports whether this server is being drained.
	IsDraining func() bool
	// RefusesHedges, if set, reports whether a hedged upload of the segment would only add to a congestion.
	RefusesHedges func(context.Context, SegmentID) bool
	// WaitUntilOrphaned, if set, reports whether an upload of the segment can only be on a failed server. It may wait
	// for a failure until ctx ends.
	WaitUntilOrphaned func(context.Context, SegmentID) bool
	// WaitForCore, if set, delays an HTTP request while this server has a backlog. isFirstSegment is set for index 0.
	WaitForCore func(channelName string, isFirstSegment bool)
	// DerivePassphrase, if set, returns the passphrase of a channel's encrypted SRT callers.
	DerivePassphrase func(channel.Channel) string
	// OnRefusal, if set, learns why a channel's publisher was turned away. It must not block.
	OnRefusal func(target channel.Channel, reason string)
	// GetLatencyMode, if set, returns the mode of the channels that set none.
	GetLatencyMode func() channel.LatencyMode
	// AllowOpaque accepts segments that are not MPEG-TS. Only the synthetic encoder can process them.
	AllowOpaque bool
	// MaxConnections bounds the continuous streams, and separately the handshakes in progress.
	MaxConnections int
	// MaxReservedBytes bounds the store's buffers that incomplete uploads hold, and MaxSpooledBytes their heap.
	// Streams that are read slowly may hold half as much heap again.
	MaxReservedBytes, MaxSpooledBytes int
	// MaxBitrate is the highest setting of a publisher's encoder, in bits per second.
	MaxBitrate int
	// IdleTimeout disconnects a stream that delivers no frame for this long.
	IdleTimeout time.Duration
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Service is one server's ingest.
type Service struct {
	options Options
	metrics *metrics
	// handshakeSlots has one element for each RTMP or SRT connection that is not a session yet.
	handshakeSlots chan struct{}
	quotas         uploadQuotas
	pending        pendingSegments
	failures       failedAttempts
	uploadMonitors uploadMonitors
	openUploads    openUploads
	lateUploads    lateUploads
	openings       openingQueues
	receiver       spool.Receiver
	readAhead      socket.ReadAhead

	mutex         sync.Mutex
	sessions      map[*session]struct{}
	sessionCounts map[channel.ID]int
	stopReports   context.CancelFunc // Of runReports, which runs while there are sessions.
}

// New returns a Service. It receives nothing until RegisterRoutes or a Serve method is called.
func New(options Options) (*Service, error) {
	if options.Registry == nil || options.Objects == nil || options.Router == nil {
		return nil, errors.New("ingest options Registry, Objects and Router are required")
	}
	if options.MaxConnections < 0 || options.MaxBitrate < 0 || options.IdleTimeout < 0 {
		return nil, fmt.Errorf("ingest options MaxConnections %d, MaxBitrate %d and IdleTimeout %v must not be negative",
			options.MaxConnections, options.MaxBitrate, options.IdleTimeout)
	}
	options.MaxConnections = cmp.Or(options.MaxConnections, defaultMaxConnections)
	options.MaxBitrate = cmp.Or(options.MaxBitrate, media.MaxBitrate)
	options.MaxReservedBytes = cmp.Or(options.MaxReservedBytes, defaultUploadBytes)
	options.MaxSpooledBytes = cmp.Or(options.MaxSpooledBytes, defaultUploadBytes)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, defaultIdleTimeout)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.GetRevision == nil {
		options.GetRevision = func() int64 { return 0 }
	}
	if options.AdvanceRevision == nil {
		options.AdvanceRevision = func(context.Context) (int64, error) { return 0, nil }
	}
	return &Service{
		options:        options,
		metrics:        newMetrics(options.Registerer),
		handshakeSlots: make(chan struct{}, options.MaxConnections),
		quotas:         uploadQuotas{channels: map[channel.ID]*uploadQuota{}},
		receiver:       spool.Receiver{MaxReservedBytes: options.MaxReservedBytes, MaxSpooledBytes: options.MaxSpooledBytes, EvictionAge: media.MaxSegmentDuration},
		readAhead:      socket.ReadAhead{MaxSilence: 3 * timing.Session / 2, MaxBytes: int64(options.MaxSpooledBytes / 2)},
		failures:       failedAttempts{byChannel: map[channel.ID]uploadAttempt{}},
		sessions:       map[*session]struct{}{},
		sessionCounts:  map[channel.ID]int{},
	}, nil
}

// CountPublishers returns the number of continuous streams. Publishers of numbered segments hold no
// connection that matters, so they are not counted.
func (s *Service) CountPublishers() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sessions)
}

// ClosePublishers disconnects every continuous stream; AdmitBroadcast can keep new ones out. It returns once
// what they sent is saved; if ctx ends first, the rest is abandoned. The broadcasts do not end, so a
// publisher that reconnects to another server continues its playlists.
func (s *Service) ClosePublishers(ctx context.Context) error {
	s.mutex.Lock()
	sessions := make([]*session, 0, len(s.sessions))
	for session := range s.sessions {
		session.stopReading(errDraining)
		sessions = append(sessions, session)
	}
	s.mutex.Unlock()
	var err error
	for _, session := range sessions {
		select {
		case <-session.done:
		case <-ctx.Done():
			session.abort(errDraining)
			err = fmt.Errorf("save the last segments of %d publishers: %w", len(sessions), context.Cause(ctx))
		}
	}
	return err
}

// recordRefusal publishes why a request or connection was refused. target is zero if it is unknown.
func (s *Service) recordRefusal(target channel.Channel, protocol string, err error) {
	status := getHTTPStatus(err)
	s.metrics.countRefusal(protocol, status)
	s.notifyRefusal(target, err)
	// Anybody can cause an unauthenticated refusal, and a retryable one comes in large numbers.
	level, isRoutine := slog.LevelWarn, isAbandonedUpload(err) || status == http.StatusPreconditionFailed
	if target.ID == 0 || status == http.StatusUnauthorized || isRetryable(err) || isRoutine {
		level = slog.LevelDebug
	}
	s.options.Logger.Log(context.Background(), level, "publisher refused", "channel", target.Name, "protocol", protocol, "error", err)
	if target.ID != 0 && !isRoutine && (hasType[*statusError](err) || status != http.StatusServiceUnavailable) {
		s.options.Registry.RecordDisconnect(target.ID, "", err.Error())
	}
}
