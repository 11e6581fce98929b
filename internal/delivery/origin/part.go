package origin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// servePart asks the owner where a part is stored, since its URL precedes its bytes.
func (o *Origin) servePart(w http.ResponseWriter, r *http.Request, target channel.Channel) error {
	name := r.PathValue("playlist")
	rendition, renditionName, err := o.parseRendition(r)
	partName, isAudio := strings.CutPrefix(name, hls.AudioPrefix)
	window, position, isValid := hls.ParsePartName(partName)
	switch {
	case err != nil:
		return err
	case !isValid || isAudio && rendition != timeline.SourceIndex:
		return fmt.Errorf("%w: part %.64q, expected a URI from a playlist", errNotFound, name)
	case o.options.Format.GetVersion() < 4:
		return fmt.Errorf("part %q needs format version 4, which this server does not write yet", name)
	}
	piece, err := o.options.Playlists.FindPart(r.Context(), shard.PartQuery{Channel: target.ID, Rendition: rendition, Name: renditionName, Window: window, PartPosition: position})
	err = cmp.Or(o.waitAfterReload(r), err) // One commit wakes all requests for a hinted part.
	// The channel may have been banned or deleted during the wait. A window's ID is the revision of its first object.
	if current, lookupErr := o.findChannel(r); lookupErr != nil {
		return lookupErr
	} else if current.ID != target.ID || int64(window) < current.BanEndRevision || err == nil && piece.Object.Revision < current.BanEndRevision {
		return fmt.Errorf("part precedes a ban: %w", channel.ErrGone)
	} else if err == nil {
		err = checkSignedObjects(piece.ListObjects(), &current)
	}
	if err == nil && piece.Object.IsChained() && piece.JoinSize == 0 {
		piece, err = o.findChunk(r.Context(), piece)
	}
	if err != nil {
		return err
	}
	return o.sendMedia(w, r, mediaResponse{refs: piece.ListObjects(), pieces: []timeline.Piece{piece}, isPart: true, isAudio: isAudio, tag: name})
}

// findChunk narrows a piece to the one chunk that holds it, so that no segment is joined for a part.
func (o *Origin) findChunk(ctx context.Context, piece timeline.Piece) (timeline.Piece, error) {
	last, err := o.readObject(ctx, piece.Object.GetLastChunk())
	if err != nil {
		return piece, err
	}
	defer last.Release()
	chunks, err := piece.Object.ListChunks(last.Bytes())
	if chunk, isFound := object.NarrowChunk(chunks, piece.Offset, piece.Size); isFound {
		return timeline.Piece{Object: chunk.Object, Offset: chunk.Offset, Size: chunk.DataSize}, nil
	}
	return piece, err
}

// parsePiecesName returns the response for a segment whose parts have several suppliers.
func parsePiecesName(name string, id channel.ID) (response mediaResponse, isValid bool) {
	response.pieces, isValid = hls.ParsePieces(name)
	for _, piece := range response.pieces {
		response.refs = append(response.refs, piece.ListObjects()...)
	}
	response.tag = strconv.FormatUint(object.ComputeChecksum([]byte(name)), 16)
	return response, isValid && belongToChannel(response.refs, id)
}

// joinPieces returns the concatenation of pieces, each with the preroll that it needs. It takes the contents of all their objects.
func joinPieces(pieces []timeline.Piece, contents [][]byte) (joined []byte, err error) {
	for _, piece := range pieces {
		if joined, err = appendPiece(joined, contents, piece); err != nil {
			return nil, err
		}
		contents = contents[len(piece.Preroll)+1:]
	}
	return joined, nil
}

// appendPiece takes the contents of piece.ListObjects.
func appendPiece(joined []byte, contents [][]byte, piece timeline.Piece) ([]byte, error) {
	preroll, content := slices.Clip(contents[:len(piece.Preroll)]), contents[len(piece.Preroll)]
	if piece.Offset > 0 {
		preroll = append(preroll, content[:piece.Offset])
	}
	data := content[piece.Offset:][:piece.Size]
	if piece.JoinSize == 0 {
		return append(joined, data...), nil
	}
	first, err := mpegts.JoinPartPreroll(preroll, data[:piece.JoinSize], len(piece.Preroll) > 0)
	return slices.Concat(joined, first, data[piece.JoinSize:]), err
}
