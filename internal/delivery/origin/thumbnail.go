package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/delivery/thumbnail"
)

var (
	thumbnailType = []string{"image/jpeg"}
	noSniffing    = []string{"nosniff"}
	// thumbnailRule adds 2 s to an age that is usually under 8 s.
	thumbnailRule = []string{"max-age=2"}
)

// Thumbnails reads the newest picture of a live channel from any server that has it.
type Thumbnails interface {
	Read(ctx context.Context, target channel.Channel) (thumbnail.Picture, error)
}

func (o *Origin) serveThumbnail(w http.ResponseWriter, r *http.Request, target channel.Channel) error {
	picture, err := o.options.Thumbnails.Read(r.Context(), target)
	header := w.Header()
	if errors.Is(err, thumbnail.ErrNotFound) {
		header["Cache-Control"] = shortLivedRule
		return fmt.Errorf("%w: %w", errNotFound, err)
	} else if err != nil {
		return err
	}
	header["Content-Type"], header["X-Content-Type-Options"], header["Cache-Control"] = thumbnailType, noSniffing, thumbnailRule
	header.Set("ETag", fmt.Sprintf(`"%s-%d"`, picture.Channel, picture.Sequence))
	http.ServeContent(&errorRewriter{ResponseWriter: w}, r, "", time.Time{}, bytes.NewReader(picture.File))
	o.thumbnailCount.Inc()
	return nil
}
