package origin

import (
	"context"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// extractAudio returns the audio of a segment or part. It is made for each request, so no worker or stored copy is needed.
func (o *Origin) extractAudio(ctx context.Context, data []byte, hasParts bool) ([]byte, error) {
	select {
	case o.joins <- struct{}{}:
		defer func() { <-o.joins }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	extract := mpegts.ExtractAudio
	if hasParts || mpegts.HasOwnTables(data) { // The segmenter stores the parts of a stream's first segment as one object.
		extract = mpegts.ExtractPartAudio
	}
	audio, err := extract(data)
	if err != nil {
		return nil, fmt.Errorf("%w: audio of the segment: %w", errNotFound, err)
	}
	return audio, nil
}
