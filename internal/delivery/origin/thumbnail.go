package origin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/delivery/thumbnail"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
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
	return o.sendThumbnail(w, r, target, thumbnailRule, shortLivedRule)
}

// sendThumbnail takes the Cache-Control of a picture and of its absence.
func (o *Origin) sendThumbnail(w http.ResponseWriter, r *http.Request, target channel.Channel, pictureRule, absenceRule []string) error {
	startTime := monotonic.Now()
	picture, err := o.options.Thumbnails.Read(r.Context(), target)
	err = cmp.Or(o.waitAfterDelay(r, startTime), err)
	if err == nil && picture.Revision < target.SignedMedia.GetEndRevision() {
		err = fmt.Errorf("%w: the newest one was saved while the channel was signed", thumbnail.ErrNotFound)
	}
	header := w.Header()
	if errors.Is(err, thumbnail.ErrNotFound) {
		header["Cache-Control"] = absenceRule
		return fmt.Errorf("%w: %w", errNotFound, err)
	} else if err != nil {
		return err
	}
	download, _ := o.newDownload(w, r)
	defer download.end()
	if err := download.reserveMemory(o.thumbnailTransfers, 2*len(picture.File)); err != nil { // With the buffer of its copy.
		return err
	} else if err := download.waitToStart(int64(len(picture.File))); err != nil {
		return err
	}
	header["Content-Type"], header["X-Content-Type-Options"], header["Cache-Control"] = thumbnailType, noSniffing, pictureRule
	header.Set("ETag", fmt.Sprintf(`"%s-%d"`, picture.Channel, picture.Sequence))
	http.ServeContent(&errorRewriter{ResponseWriter: download}, r, "", time.Time{}, bytes.NewReader(picture.File))
	o.thumbnailCount.Inc()
	return nil
}

// ServeOperatorThumbnail needs no playback token. The caller has authenticated an operator.
func (o *Origin) ServeOperatorThumbnail(w http.ResponseWriter, r *http.Request) {
	uncachedRule := []string{"no-store"}
	target, err := o.options.Registry.FindChannel(r.Context(), r.PathValue("channel"))
	if err == nil {
		target.OpenAllMedia()
		err = o.sendThumbnail(w, r, target, uncachedRule, uncachedRule)
	}
	if err != nil {
		o.writeError(w, err)
	}
}
