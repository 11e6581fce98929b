package routing

import (
	"context"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/shard"
)

const callsPath = "/peer/v1/shard/calls"

// maxViewerCalls keeps the rest of a stream's calls for the commits of sources and results.
const maxViewerCalls = peer.MaxStreams * 4 / 5

// The first byte of a reply says what follows.
const (
	replyResponse byte = iota
	replyFailure
)

// procedure is an operation that the owner of a channel's shard performs.
type procedure[Request, Response any] struct {
	name       string
	timeout    time.Duration
	getChannel func(request Request) channel.ID
	perform    func(ctx context.Context, manager *shard.Manager, request Request) (Response, error)
}

// serve holds a request while this server loads the shard. Refusing it would cause retries, which
// take the CPU that the load needs, and the last of which would come late.
func (p *procedure[Request, Response]) serve(ctx context.Context, manager *shard.Manager, request Request) (Response, error) {
	manager.WaitForClaim(ctx, p.getChannel(request))
	return p.perform(ctx, manager, request)
}

func (p *procedure[Request, Response]) register(procedures peer.Procedures, manager *shard.Manager) {
	procedures[p.name] = func(ctx context.Context, body []byte) ([]byte, error) {
		var request Request
		if err := decodeMessage(body, &request); err != nil {
			return nil, err
		}
		response, err := p.serve(ctx, manager, request)
		if err != nil {
			return appendMessage([]byte{replyFailure}, manager.GetFormatVersion(), newFailure(err))
		}
		return appendMessage([]byte{replyResponse}, manager.GetFormatVersion(), &response)
	}
}

func (p *procedure[Request, Response]) call(ctx context.Context, r *Router, request Request) (response Response, err error) {
	err = r.route(ctx, p.getChannel(request), p.timeout, func(ctx context.Context, peerURL string) error {
		response, err = p.callOwner(ctx, r, peerURL, request)
		return err
	})
	return response, err
}

// callOwner makes one attempt. peerURL is empty for this server.
func (p *procedure[Request, Response]) callOwner(ctx context.Context, r *Router, peerURL string, request Request) (response Response, err error) {
	if peerURL == "" {
		return p.serve(ctx, r.manager, request)
	}
	body, err := appendMessage(nil, r.manager.GetFormatVersion(), &request)
	if err != nil {
		return response, err
	}
	reply, err := r.calls.Call(ctx, peerURL+callsPath, p.name, body)
	if err != nil {
		return response, fmt.Errorf("%w: %w", errUnreachable, err)
	}
	err = decodeReply(reply, &response)
	return response, err
}

// callOwnerForViewer is callOwner within maxViewerCalls.
func (p *procedure[Request, Response]) callOwnerForViewer(ctx context.Context, r *Router, peerURL string, request Request) (response Response, _ error) {
	if peerURL != "" {
		value, _ := r.viewerCallCounts.LoadOrStore(peerURL, new(atomic.Int64))
		callCount := value.(*atomic.Int64)
		defer callCount.Add(-1)
		if callCount.Add(1) > maxViewerCalls {
			return response, fmt.Errorf("server has its limit of %d distinct waits for playlists and parts of this channel's owner", maxViewerCalls)
		}
	}
	return p.callOwner(ctx, r, peerURL, request)
}

// decodeReply fills response, or returns the owner's error.
func decodeReply(reply []byte, response any) error {
	if len(reply) == 0 {
		return fmt.Errorf("%w: reply is empty", wire.ErrMalformed)
	}
	if reply[0] == replyResponse {
		return decodeMessage(reply[1:], response)
	}
	var f failure
	if err := decodeMessage(reply[1:], &f); err != nil {
		return err
	}
	return &f
}

// appendMessage uses the binary format for the frequent messages, which have one, and JSON for the others.
func appendMessage(buffer []byte, version byte, message any) ([]byte, error) {
	if binary, isBinary := message.(wire.Message); isBinary {
		return wire.Append(buffer, version, binary), nil
	}
	text, err := json.Marshal(message)
	return append(buffer, text...), err
}

func decodeMessage(data []byte, message any) error {
	if binary, isBinary := message.(wire.Message); isBinary {
		return wire.Decode(data, wire.LatestVersion, binary)
	}
	return json.Unmarshal(data, message)
}
