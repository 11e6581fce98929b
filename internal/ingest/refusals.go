package ingest

import (
	"errors"
	"io"
	"net"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/protocols/srt"
)

// notifyRefusal calls Options.OnRefusal if err turns the channel's publisher away. A broken connection, a
// takeover, and what a publisher corrects or retries by itself are no refusals.
func (s *Service) notifyRefusal(target channel.Channel, err error) {
	if s.options.OnRefusal == nil || target.ID == 0 || hasType[*bodyReadError](err) || hasType[net.Error](err) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		hasType[srt.ConnectionLostError](err) {
		return
	}
	switch getHTTPStatus(err) {
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusGone, http.StatusPreconditionFailed, http.StatusTooManyRequests, http.StatusServiceUnavailable:
		if !errors.Is(err, channel.ErrGone) && !errors.Is(err, channel.ErrOverloaded) {
			return
		}
	}
	s.options.OnRefusal(target, err.Error())
}
