package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/protocols/srt"
	"github.com/pocket-arena/sparecast/internal/protocols/streamid"
)

var (
	errWrongPassphrase = newStatusError(http.StatusUnauthorized,
		"SRT passphrase is wrong; use the srt_passphrase that came with the current stream key, not the key itself")
	errKeyInStreamID = newStatusError(http.StatusUnauthorized,
		"SRT caller has a passphrase, but its stream key is in the stream ID, which is never encrypted; set streamid to the channel's name, and rotate the key")
)

// authenticateSRTCaller is authenticateStream for any SRT request. It records a refusal.
func (s *Service) authenticateSRTCaller(ctx context.Context, request *srt.Request) (streamRequest, error) {
	if request.Refusal == nil && !request.IsEncrypted {
		return s.authenticateStream(ctx, protocolSRT, request.StreamID)
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	id, parseErr := streamid.Parse(request.StreamID)
	target, err := s.findChannelByKey(ctx, id.Candidates)
	switch {
	case errors.Is(err, channel.ErrInvalidKey):
		target, err = s.findChannelByPassphrase(ctx, id.Candidates, request)
	case err == nil:
		err = errKeyInStreamID
	}
	if request.Refusal != nil { // The status is that of any caller who has not proved a credential.
		err = &statusError{http.StatusUnauthorized, request.Refusal}
	}
	if err = cmp.Or(err, convertStreamIDError(parseErr)); err != nil {
		s.recordRefusal(target, protocolSRT, err)
	}
	return streamRequest{publisher: publisher{channel: target}, options: id.Options, protocol: protocolSRT}, err
}

// findChannelByPassphrase returns the channel among names whose passphrase the caller has. With an error,
// it returns the first one that exists, so that the refusal can be recorded.
func (s *Service) findChannelByPassphrase(ctx context.Context, names []string, request *srt.Request) (first channel.Channel, firstErr error) {
	for _, name := range names {
		found, err := s.options.Registry.FindChannel(ctx, name)
		switch {
		case errors.Is(err, channel.ErrNotFound):
			continue
		case err != nil && isRetryable(err):
			return found, err
		case err == nil && s.options.DerivePassphrase != nil && request.IsEncrypted && request.TryPassphrase(s.options.DerivePassphrase(found)):
			return found, nil
		case firstErr == nil:
			first, firstErr = found, cmp.Or(err, errWrongPassphrase)
		}
	}
	return first, cmp.Or(firstErr, fmt.Errorf("stream ID of an encrypted SRT caller must be a channel's name: %w", channel.ErrNotFound))
}
