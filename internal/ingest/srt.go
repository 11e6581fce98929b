package ingest

import (
	"context"
	"io"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/srt"
)

// ServeSRT is ServeRTMP for SRT.
func (s *Service) ServeSRT(ctx context.Context, listener *srt.Listener) error {
	return serveListener(ctx, s, listener, listener.Accept, s.serveSRTRequest, func(request *srt.Request) { request.Reject(http.StatusServiceUnavailable) })
}

func (s *Service) serveSRTRequest(ctx context.Context, request *srt.Request, endHandshake func()) {
	stream, err := s.authenticateSRTCaller(ctx, request)
	if err != nil {
		request.Reject(getHTTPStatus(err))
		return
	}
	if stream.options.IsBandwidthTest {
		s.serveSRTBandwidthTest(ctx, request, stream)
		return
	}
	session, err := s.openStreamSession(ctx, stream)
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
	session.countArrivedPackets.Store(new(conn.CountArrivedPackets))
	// SRT cannot carry a reason after the handshake; the session has recorded it.
	_ = session.run(func(writer media.SampleWriter) error { return readTransportStream(conn, writer) }, func() {
		conn.ReleasePackets(session.saveContext) // They are acknowledged, and Close would discard them.
		conn.Close()
	})
}

func (s *Service) serveSRTBandwidthTest(ctx context.Context, request *srt.Request, stream streamRequest) {
	conn, err := request.Accept()
	if err != nil {
		s.options.Logger.Debug("SRT handshake failed", "channel", stream.publisher.channel.Name, "error", err)
		return
	}
	defer conn.Close()
	// SRT cannot carry a reason after the handshake; the test has logged it.
	_ = s.runBandwidthTest(ctx, stream, func(writer io.Writer) error {
		_, err := io.Copy(writer, conn)
		return err
	}, func() { conn.Close() })
}
