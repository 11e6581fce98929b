package ingest

import (
	"context"
	"errors"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/pocket-arena/sparecast/internal/protocols/srt"
)

// ServeSRT is ServeRTMP for SRT.
func (s *Service) ServeSRT(ctx context.Context, listener *srt.Listener) error {
	return serveListener(ctx, s, listener, listener.Accept, s.serveSRTRequest, func(request *srt.Request) { request.Reject(http.StatusServiceUnavailable) })
}

func (s *Service) serveSRTRequest(ctx context.Context, request *srt.Request, endHandshake func()) {
	session, err := s.openSessionByKey(ctx, protocolSRT, request.StreamKey)
	if err != nil {
		request.Reject(getHTTPStatus(err))
		return
	}
	endHandshake()
	request.OnCleanEnd = func() { session.hasCleanEnd.Store(true) }
	conn, err := request.Accept()
	if err != nil {
		s.closeSession(session)
		s.recordRefusal(session.channel, protocolSRT, err)
		return
	}
	session.latency.Store(int64(conn.GetLatency()))
	session.countArrivedPackets = conn.CountArrivedPackets
	session.probe = &inputProbe{service: s, peekPackets: conn.PeekPackets}
	// SRT cannot carry a reason after the handshake; the session has recorded it.
	_ = session.run(func(writer media.SampleWriter) error { return readTransportStream(conn, writer) }, func() {
		// The other causes must disconnect the caller even if the reader is blocked, so that it reconnects or stops.
		if errors.Is(context.Cause(session.readContext), errReplaced) {
			conn.ReleasePackets(session.saveContext)
		}
		conn.Close()
	})
}
