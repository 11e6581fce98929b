package ingest

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/streamid"
)

const (
	// discardTimeout bounds the reading of a refused segment.
	discardTimeout   = timing.Failure / 2
	streamBufferSize = 128 << 10
)

// RegisterRoutes registers the routes under /v1/ingest/. They need http.ResponseController's deadlines.
func (s *Service) RegisterRoutes(router httpapi.Router) {
	router.HandleFunc("PUT /v1/ingest/{channel}/{broadcast}/{index}", s.newHandler(protocolNumbered, s.putSegment))
	router.HandleFunc("HEAD /v1/ingest/{channel}/{broadcast}/{index}", s.newHandler(protocolNumbered, s.queryHedge))
	router.HandleFunc("DELETE /v1/ingest/{channel}/{broadcast}", s.newHandler(protocolNumbered, s.deleteBroadcast))
	router.HandleFunc("GET /v1/ingest/{channel}", s.newHandler(protocolNumbered, s.getTimeline))
	router.HandleFunc("POST /v1/ingest/{channel}", s.newHandler(protocolMPEGTS, s.postStream))
}

// newHandler authenticates the publisher, calls handle, and turns its error into the response.
func (s *Service) newHandler(protocol string, handle func(http.ResponseWriter, *http.Request, publisher) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		p := publisher{arrivedAt: time.Now()}
		if s.options.WaitForCore != nil {
			s.options.WaitForCore(r.PathValue("channel"), strings.TrimSuffix(r.PathValue("index"), ".ts") == "0")
		}
		err := newInputError(channel.ValidateName("channel", r.PathValue("channel")))
		if err == nil {
			p.channel, err = s.options.Registry.AuthenticatePublisher(r.Context(), r.PathValue("channel"), httpapi.GetBearerToken(r))
		}
		if err == nil {
			err = handle(w, r, p)
		}
		if err != nil {
			if status := getHTTPStatus(err); status == http.StatusServiceUnavailable && r.Method == http.MethodPut && p.channel.ID != 0 {
				s.measureLateness(r, p, status)
			}
			s.recordRefusal(p.channel, protocol, err)
			writeRefusal(w, r, err)
		}
	}
}

func writeRefusal(w http.ResponseWriter, r *http.Request, err error) {
	// Many clients read the response only after sending the whole body, and would otherwise see a
	// reset instead of the cause. The deadline also bounds what net/http reads after the handler.
	if r.ContentLength != 0 && http.NewResponseController(w).SetReadDeadline(time.Now().Add(discardTimeout)) == nil &&
		r.Method == http.MethodPut && r.Header.Get("Expect") == "" {
		_, _ = io.CopyN(io.Discard, r.Body, 2*media.MaxSegmentSize)
	}
	status := getHTTPStatus(err)
	switch status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		w.Header().Set("Retry-After", "1")
	}
	if conflict, isConflict := errors.AsType[*timeline.IndexConflictError](err); isConflict {
		httpapi.WriteJSON(w, status, struct {
			httpapi.ErrorBody
			ExpectedIndex int64 `json:"expected_index"`
		}{httpapi.ErrorBody{Error: err.Error()}, conflict.ExpectedIndex})
		return
	}
	httpapi.WriteError(w, status, err)
}

func (s *Service) deleteBroadcast(w http.ResponseWriter, r *http.Request, p publisher) error {
	broadcast := r.PathValue("broadcast")
	if err := channel.ValidateName("broadcast", broadcast); err != nil {
		return newInputError(err)
	}
	if err := s.options.Router.EndBroadcast(r.Context(), p.channel.ID, broadcast); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *Service) postStream(w http.ResponseWriter, r *http.Request, p publisher) error {
	if r.ProtoMajor == 1 {
		w.Header().Set("Connection", "close") // An interrupted read leaves the connection unusable.
	}
	controller := http.NewResponseController(w)
	if err := errors.Join(controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})); err != nil {
		return err
	}
	options, err := streamid.ParseOptions(r.URL.RawQuery)
	if err != nil {
		return newInputError(err)
	}
	if options.IsBandwidthTest {
		s.postBandwidthTest(w, r, p)
		return nil
	}
	// FFmpeg closes the connection after the last byte, which must not cancel the saving of the tail.
	session, err := s.openSession(context.WithoutCancel(r.Context()), p, protocolMPEGTS, options.IsTakeover)
	if err != nil {
		return err
	}
	session.isConfirmed.Store(options.IsTakeover && hasRecentData(r))
	session.isConnected = func() bool { return isClientConnected(r) }
	err = session.run(
		func(writer media.SampleWriter) error {
			socket.BatchBodyReads(r, &s.readAhead)
			return readTransportStream(r.Body, writer)
		},
		func() {
			if !session.hasCleanEnd.Load() { // The deadline would also cancel the request's context.
				_ = controller.SetReadDeadline(time.Now())
			}
		},
	)
	if err != nil {
		writeRefusal(w, r, err) // The session has recorded it.
		return nil
	}
	httpapi.WriteJSON(w, http.StatusOK, struct {
		Broadcast    string `json:"broadcast"`
		SegmentCount int64  `json:"segment_count"`
	}{session.broadcast, session.savedCount.Load()})
	return nil
}

// readTransportStream returns nil at the end of reader, even inside a packet: the publisher meant to
// stop, and every complete frame has been passed on.
func readTransportStream(reader io.Reader, writer media.SampleWriter) error {
	demuxer := mpegts.NewLiveDemuxer(writer)
	if _, err := io.CopyBuffer(demuxer, bodyReader{reader}, make([]byte, streamBufferSize)); err != nil {
		if failure, isReadError := errors.AsType[*bodyReadError](err); isReadError {
			_ = demuxer.FlushCompleteFrames() // The failed read is the cause to report.
			return failure.error
		}
		return err
	}
	if err := demuxer.Flush(); !errors.Is(err, mpegts.ErrTruncated) {
		return err
	}
	return nil
}
