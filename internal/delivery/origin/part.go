package origin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/delivery/hls"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/shard"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// servePart asks the owner where a part is stored, since its URL precedes its bytes.
func (o *Origin) servePart(w http.ResponseWriter, r *http.Request, target channel.Channel) error {
	name := r.PathValue("playlist")
	window, position, isValid := hls.ParsePartName(name)
	switch {
	case !isValid || r.PathValue("rendition") != media.SourceName:
		return fmt.Errorf("%w: rendition %.64q has no part %.64q", errNotFound, r.PathValue("rendition"), name)
	case o.options.Format.GetVersion() < 4:
		return fmt.Errorf("part %q needs format version 4, which this server does not write yet", name)
	}
	location, err := o.options.Playlists.FindPart(r.Context(), shard.PartQuery{Channel: target.ID, Window: window, PartPosition: position})
	// The channel may have been banned or deleted during the wait. A window's ID is the revision of its first object.
	if current, lookupErr := o.findChannel(r); lookupErr != nil {
		return lookupErr
	} else if current.ID != target.ID || int64(window) < current.BanEndRevision || err == nil && location.Object.Revision < current.BanEndRevision {
		return fmt.Errorf("part precedes a ban: %w", channel.ErrGone)
	}
	if err == nil && location.Object.IsChained() {
		location, err = o.findChunk(r.Context(), location)
	}
	if err != nil {
		return err
	}
	return o.sendMedia(w, r, mediaResponse{refs: []object.Ref{location.Object}, offset: location.Offset, size: location.Size, tag: name})
}

// findChunk narrows a location to the one chunk that holds it, so that no segment is joined for a part.
func (o *Origin) findChunk(ctx context.Context, location timeline.PartLocation) (timeline.PartLocation, error) {
	last, err := o.readObject(ctx, location.Object.GetLastChunk())
	if err != nil {
		return location, err
	}
	defer last.Release()
	chunks, err := location.Object.ListChunks(last.Bytes())
	offset := location.Offset
	for _, chunk := range chunks {
		if offset >= 0 && offset+location.Size <= chunk.DataSize {
			return timeline.PartLocation{Object: chunk.Object, Offset: offset, Size: location.Size}, nil
		}
		offset -= chunk.DataSize
	}
	return location, err
}
