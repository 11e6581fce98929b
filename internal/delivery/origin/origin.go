// Package origin serves playlists and segments to viewers and their caches.
package origin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/delivery/playbacktoken"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// Header values are shared by all responses, so that setting them does not allocate.
var (
	anyOrigin      = []string{"*"}
	shortLivedRule = []string{"max-age=1"}
)

// Registry finds channels by name.
type Registry interface {
	playbacktoken.Keys
	FindChannel(ctx context.Context, name string) (channel.Channel, error)
	// IsLive becomes true some seconds after a broadcast's first playlist is available.
	IsLive(id channel.ID) bool
}

// Playlists reads playlists from their owners.
type Playlists interface {
	// ReadPlaylist returns no text for a playlist that is not ready.
	ReadPlaylist(ctx context.Context, query shard.Query) ([]byte, error)
	WaitForPlaylist(ctx context.Context, query shard.Query, minSequence int64) ([]byte, error)
	FindPart(ctx context.Context, query shard.PartQuery) (timeline.Piece, error)
}

// Objects reads stored segments from any server that has them.
type Objects interface {
	Read(ctx context.Context, ref object.Ref) (*buffer.Buffer, error)
}

// Pacer delays requests while the server lacks CPU time.
type Pacer interface {
	Wait(ctx context.Context, responseSize int) error
	WaitForHotChannel(ctx context.Context) error
	WaitAfterReload(ctx context.Context, isHot bool) error
	WaitForArchive(ctx context.Context) error
	WaitToContinue(ctx context.Context, size int, isCharged bool)
	WaitToGenerate(ctx context.Context, size int, isForArchive bool) error
	WaitWhileOffline(ctx context.Context, isLive func() bool) error
}

// Options configure an Origin.
type Options struct {
	Ladder media.Ladder
	Format *wire.Format
	// MasterListsGaps, if set, reports whether master.m3u8 is the same as master-gaps.m3u8.
	MasterListsGaps func() bool
	// These limits keep what viewers hold away from publishers and workers. MaxSegmentBytes bounds
	// the distinct segments that are being sent.
	MaxConnections, MaxRequests, MaxSegmentBytes int
	// MaxHeapBytes bounds the responses that are generated for live channels, and again those of recordings and clips.
	// The cache of playback tokens gets a quarter as much, and thumbnails an eighth.
	MaxHeapBytes int
	// IsStored, if set, may verify a ref without a read.
	IsStored func(context.Context, object.Ref) bool

	Registry   Registry
	Playlists  Playlists
	Objects    Objects
	Thumbnails Thumbnails
	Pacer      Pacer
	Membership cluster.Membership
	Registerer prometheus.Registerer
}

// Origin handles the routes under /hls/.
type Origin struct {
	options      Options
	connections  socket.Quota
	requestCount atomic.Int64
	offline      offlineChannels
	hot          hotChannels
	archive      Archive
	tokens       *playbacktoken.Verifier
	// Each kind of response has a limit of its own, so that it cannot displace the others.
	transfers, generatedTransfers, archiveTransfers, thumbnailTransfers *transferSet
	// copyJoins is a semaphore of ReadSegment, for which no viewer of a live channel waits.
	copyJoins chan struct{}

	playlistCount, segmentCount, partCount, thumbnailCount, scopeCount, segmentBytes prometheus.Counter
	errorCounts                                                                      *prometheus.CounterVec
}

// New returns an origin.
func New(options Options) (*Origin, error) {
	if options.Ladder.FindIndex(hls.SegmentDirectory) >= 0 {
		return nil, fmt.Errorf("ladder name %q is reserved for segment URIs", hls.SegmentDirectory)
	}
	if min(options.MaxConnections, options.MaxRequests, options.MaxSegmentBytes, options.MaxHeapBytes) < 1 {
		return nil, fmt.Errorf("MaxConnections %d, MaxRequests %d, MaxSegmentBytes %d and MaxHeapBytes %d must be positive",
			options.MaxConnections, options.MaxRequests, options.MaxSegmentBytes, options.MaxHeapBytes)
	}
	factory := promauto.With(options.Registerer)
	responses := factory.NewCounterVec(prometheus.CounterOpts{Name: "sparecast_origin_responses_total", Help: "Playlists, segments, parts and thumbnails served, and edges' checks answered."}, []string{"kind"})
	return &Origin{
		options:     options,
		connections: socket.Quota{Limit: int64(options.MaxConnections)},
		transfers:   newTransferSet("segments", options.MaxSegmentBytes),
		// A join holds its stored objects until it is done.
		generatedTransfers: newTransferSet("joined and audio-only segments", min(options.MaxSegmentBytes, options.MaxHeapBytes)),
		archiveTransfers:   newTransferSet("recordings and clips", options.MaxHeapBytes),
		thumbnailTransfers: newTransferSet("thumbnails", options.MaxHeapBytes/8),
		copyJoins:          make(chan struct{}, maxCopyJoins),
		playlistCount:      responses.WithLabelValues("playlist"),
		segmentCount:       responses.WithLabelValues("segment"),
		thumbnailCount:     responses.WithLabelValues("thumbnail"),
		partCount:          responses.WithLabelValues("part"),
		scopeCount:         responses.WithLabelValues("cache_scope"),
		tokens:             playbacktoken.NewVerifier(options.Registry, options.MaxHeapBytes/4),
		segmentBytes:       factory.NewCounter(prometheus.CounterOpts{Name: "sparecast_origin_segment_bytes_total", Help: "Size of the segments and parts served."}),
		errorCounts:        factory.NewCounterVec(prometheus.CounterOpts{Name: "sparecast_origin_errors_total", Help: "Error responses under /hls/."}, []string{"status"}),
	}, nil
}

// RegisterRoutes adds the viewers' routes. ExtractToken must precede router.
func (o *Origin) RegisterRoutes(router httpapi.Router) {
	router.HandleFunc("GET /hls/{channel}/master.m3u8", o.forChannel(o.serveMultivariant(o.options.MasterListsGaps)))
	router.HandleFunc("GET /hls/{channel}/master-gaps.m3u8", o.forChannel(o.serveMultivariant(func() bool { return true })))
	router.HandleFunc("GET /hls/{channel}/"+hls.ThumbnailFileName, o.forChannel(o.serveThumbnail))
	router.HandleFunc("GET /hls/{channel}/{rendition}/{playlist}", o.forChannel(o.serveMedia))
	router.HandleFunc("GET /hls/{channel}/"+hls.SegmentDirectory+"/{segment}", o.forChannel(o.serveSegment))
	router.HandleFunc("GET /hls/{channel}/"+hls.RewindFileName, o.forChannel(o.serveArchive))
	router.HandleFunc("GET /hls/{channel}/{recording}/{directory}/{file}", o.forChannel(o.serveArchive))
	router.HandleFunc("GET /hls/{channel}/cache-scope", o.serveCacheScope)
	o.LimitRoutes(router).HandleFunc("OPTIONS /hls/", servePreflight)
}

// LimitRoutes returns a router for viewers' other routes, whose requests and connections count against the same limits.
func (o *Origin) LimitRoutes(router httpapi.Router) httpapi.Router { return limitedRouter{router, o} }

type limitedRouter struct {
	router httpapi.Router
	origin *Origin
}

func (l limitedRouter) HandleFunc(pattern string, handle func(http.ResponseWriter, *http.Request)) {
	l.router.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		l.origin.serveWithinLimits(w, r, func() error {
			handle(w, r)
			return nil
		})
	})
}

// channelHandler writes a response, or returns an error without having written one.
type channelHandler func(w http.ResponseWriter, r *http.Request, target channel.Channel) error

func (o *Origin) forChannel(handle channelHandler) func(http.ResponseWriter, *http.Request) {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header()["Access-Control-Allow-Origin"] = anyOrigin
		r, release := applyWaitLimit(r)
		defer release()
		o.serveWithinLimits(w, r, func() error {
			target, err := o.findChannel(r)
			if err != nil {
				return err
			}
			return handle(w, r, target)
		})
	}
}

// serveWithinLimits responds with the error of a limit or of serve, if there is one.
func (o *Origin) serveWithinLimits(w http.ResponseWriter, r *http.Request, serve func() error) {
	defer o.requestCount.Add(-1)
	var err error
	switch requestCount := o.requestCount.Add(1); {
	case !o.connections.Charge(r):
		w.Header().Set("Connection", "close")
		err = fmt.Errorf("server has its limit of %d viewer connections", o.options.MaxConnections)
	case requestCount > int64(o.options.MaxRequests):
		err = fmt.Errorf("server has its limit of %d viewer requests in progress", o.options.MaxRequests)
	case isArchiveRequest(r):
		err = o.options.Pacer.WaitForArchive(r.Context())
	default:
		channelCount := o.hot.getRequestCount(r)
		defer channelCount.Add(-1)
		if channelCount.Add(1) > maxOrdinaryRequests {
			err = o.options.Pacer.WaitForHotChannel(r.Context())
		} else {
			err = o.options.Pacer.Wait(r.Context(), 0)
		}
	}
	if err == nil {
		err = serve()
	}
	if err != nil && !answerWaitLimit(w, r) {
		o.writeError(w, err)
	}
}

// lookUpChannel checks no token.
func (o *Origin) lookUpChannel(r *http.Request) (channel.Channel, error) {
	// Without a quorum the registry's mirror may have missed a ban.
	view, _ := o.options.Membership.GetView()
	if err := view.CheckViewerAccess(); err != nil {
		return channel.Channel{}, err
	}
	return o.options.Registry.FindChannel(r.Context(), r.PathValue("channel"))
}

func servePreflight(w http.ResponseWriter, _ *http.Request) {
	header := w.Header()
	header["Access-Control-Allow-Origin"] = anyOrigin
	header.Set("Access-Control-Allow-Methods", "GET, HEAD")
	header.Set("Access-Control-Allow-Headers", "*")
	header.Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
}

var (
	errNotFound       = errors.New("not found")
	errInvalidRequest = errors.New("invalid request")
)

func (o *Origin) writeError(w http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	switch {
	case errors.Is(err, shard.ErrOffline):
		w.Header()["Cache-Control"] = shortLivedRule
		status = http.StatusNotFound
	case errors.Is(err, errNotFound), errors.Is(err, channel.ErrNotFound), errors.Is(err, shard.ErrWindowExpired), errors.Is(err, timeline.ErrPartNotFound),
		errors.Is(err, shard.ErrUnknownRendition):
		status = http.StatusNotFound
	case errors.Is(err, playbacktoken.ErrRefused):
		status = http.StatusForbidden
	case errors.Is(err, channel.ErrGone):
		status = http.StatusGone
	case errors.Is(err, errInvalidRequest), errors.Is(err, shard.ErrSequenceTooLarge):
		status = http.StatusBadRequest
	}
	o.errorCounts.WithLabelValues(fmt.Sprint(status)).Inc()
	httpapi.WriteError(w, status, err)
}
