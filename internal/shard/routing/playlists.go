package routing

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/peer"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/batch"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/shard"
)

const (
	readPlaylistsPath = "/peer/v1/shard/read-playlists"
	maxReadBatchSize  = 4 << 20
	readBatchTimeout  = 2 * timing.Failure
	// maxReadBatchWait keeps a read from waiting for two round trips to a slow owner.
	maxReadBatchWait = timing.Poll
	// blockingTimeout is the limit of three target durations that HLS sets for a blocking reload.
	blockingTimeout = 3 * media.TargetDuration
)

type waitRequest struct {
	Query       shard.Query
	MinSequence int64
}

func (r *waitRequest) CodeFields(c *wire.Codec) {
	r.Query.CodeFields(c)
	wire.Int(c, &r.MinSequence)
}

type playlistText []byte

func (t *playlistText) CodeFields(c *wire.Codec) { wire.Bytes(c, t) }

var waitForPlaylist = procedure[waitRequest, playlistText]{
	"wait-for-playlist", blockingTimeout,
	func(request waitRequest) channel.ID { return request.Query.Channel },
	func(ctx context.Context, m *shard.Manager, request waitRequest) (playlistText, error) {
		return m.ReadPlaylist(ctx, request.Query, request.MinSequence)
	},
}

// WaitForPlaylist is ReadPlaylist, delayed until the playlist has the entry minSequence or has ended.
// Equal requests share their calls to the owner.
func (r *Router) WaitForPlaylist(ctx context.Context, query shard.Query, minSequence int64) ([]byte, error) {
	request := waitRequest{query, minSequence}
	return r.playlistCalls.Do(ctx, request, func(ctx context.Context) (text []byte, err error) {
		err = r.route(ctx, query.Channel, waitForPlaylist.timeout, func(ctx context.Context, peerURL string) error {
			view, _ := r.membership.GetView()
			if err = view.CheckViewerAccess(); err == nil {
				text, err = waitForPlaylist.callOwnerForViewer(ctx, r, peerURL, request)
			}
			return err
		})
		return text, err
	})
}

var findPart = procedure[shard.PartQuery, timeline.Piece]{
	"find-part", blockingTimeout,
	func(query shard.PartQuery) channel.ID { return query.Channel },
	func(ctx context.Context, m *shard.Manager, query shard.PartQuery) (timeline.Piece, error) {
		return m.FindPart(ctx, query)
	},
}

// FindPart returns where a part is stored. It waits for the part that a playlist hints at.
// Equal requests share their calls and the result, which the caller must not modify.
func (r *Router) FindPart(ctx context.Context, query shard.PartQuery) (timeline.Piece, error) {
	return r.partCalls.Do(ctx, query, func(ctx context.Context) (piece timeline.Piece, err error) {
		err = r.route(ctx, query.Channel, findPart.timeout, func(ctx context.Context, peerURL string) error {
			piece, err = findPart.callOwnerForViewer(ctx, r, peerURL, query)
			return err
		})
		return piece, err
	})
}

// ReadPlaylist returns a playlist that is no older than any that was served, by any server, before
// the call. The caller must not modify it. Concurrent reads from one owner share a request.
func (r *Router) ReadPlaylist(ctx context.Context, query shard.Query) (text []byte, err error) {
	// Batches have their own timeouts, so the first attempt needs no context and no timer of its own.
	view, _ := r.membership.GetView()
	ownership := r.manager.GetOwnership(query.Channel)
	if peerURL, isKnown := findPeerURL(view, ownership.GetServer()); isKnown && view.HasQuorum {
		if text, err = r.readFromOwner(ownership.Context, peerURL, query); !isRetryable(err) {
			return text, err
		}
	}
	return r.readThroughFailover(ctx, query)
}

// readThroughFailover lets equal requests share their retries.
func (r *Router) readThroughFailover(ctx context.Context, query shard.Query) ([]byte, error) {
	return r.playlistCalls.Do(ctx, waitRequest{query, -1}, func(ctx context.Context) (text []byte, err error) {
		err = r.route(ctx, query.Channel, failoverTimeout, func(ctx context.Context, peerURL string) error {
			text, err = r.readFromOwner(ctx, peerURL, query)
			return err
		})
		return text, err
	})
}

func (r *Router) readFromOwner(ctx context.Context, peerURL string, query shard.Query) ([]byte, error) {
	if peerURL == "" {
		return r.manager.ReadPlaylist(ctx, query, -1)
	}
	result, err := r.getReader(peerURL).Do(ctx, query)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreachable, err)
	}
	if result.failure.Message != "" {
		return nil, new(result.failure)
	}
	return result.text, nil
}

type playlistReader = batch.Group[shard.Query, readResult]

type readQueries []shard.Query

func (q *readQueries) CodeFields(c *wire.Codec) {
	wire.Slice(c, (*[]shard.Query)(q), (*shard.Query).CodeFields)
}

type readResult struct {
	text    []byte
	failure failure // Has no message after a success.
}

type readResults []readResult

func (r *readResults) CodeFields(c *wire.Codec) {
	wire.Slice(c, (*[]readResult)(r), func(result *readResult, c *wire.Codec) {
		wire.Bytes(c, &result.text)
		wire.Int(c, &result.failure.Sentinel)
		wire.Bytes(c, &result.failure.Message)
	})
}

func (r *Router) getReader(peerURL string) *playlistReader {
	reader, exists := r.readers.Load(peerURL)
	if !exists {
		reader, _ = r.readers.LoadOrStore(peerURL, batch.NewGroup(0, maxReadBatchWait, func(queries []shard.Query) ([]readResult, error) {
			return r.fetchReadBatch(peerURL, queries)
		}))
	}
	return reader.(*playlistReader)
}

func (r *Router) fetchReadBatch(peerURL string, queries readQueries) (results readResults, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), readBatchTimeout)
	defer cancel()
	body, err := peer.Post(ctx, r.client, peerURL+readPlaylistsPath, wire.Append(nil, r.manager.GetFormatVersion(), &queries))
	if err == nil {
		err = wire.Decode(body, wire.LatestVersion, &results)
	}
	if err == nil && len(results) != len(queries) {
		err = fmt.Errorf("response has %d playlists, expected %d", len(results), len(queries))
	}
	return results, err
}

func (r *Router) serveReadBatch(w http.ResponseWriter, request *http.Request) {
	var queries readQueries
	body, err := io.ReadAll(http.MaxBytesReader(w, request.Body, maxReadBatchSize))
	if err == nil {
		err = wire.Decode(body, wire.LatestVersion, &queries)
	}
	if err != nil {
		httpapi.WriteError(w, http.StatusBadRequest, err)
		return
	}
	confirmation, err := r.manager.Confirm(request.Context())
	if err != nil {
		httpapi.WriteError(w, http.StatusServiceUnavailable, err)
		return
	}
	results := make(readResults, len(queries))
	size := 0
	for index, query := range queries {
		if results[index].text, err = confirmation.ReadPlaylist(request.Context(), query, -1); err != nil {
			results[index].failure = *newFailure(err)
		}
		size += len(results[index].text) + 8
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(wire.Append(make([]byte, 0, size), r.manager.GetFormatVersion(), &results)) // The caller retries after a failure.
}
