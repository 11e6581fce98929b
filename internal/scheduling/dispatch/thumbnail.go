package dispatch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/delivery/thumbnail"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/scheduling/scheduler"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

// Thumbnails keeps the newest thumbnail of each channel.
type Thumbnails interface {
	Write(ctx context.Context, picture thumbnail.Picture) error
}

// needsThumbnail reports whether a bundle's encode should yield a thumbnail, which it does unless those are shed. A
// broadcast's start has one even then, so that no live channel lacks a picture.
func (d *Dispatcher) needsThumbnail(bundle job.Bundle, isProtected, isBroadcastStart bool) bool {
	if grant := (workerproto.Grant{Bundle: bundle}); d.options.Thumbnails == nil || !grant.AllowsThumbnail() {
		return false
	}
	d.trackerMutex.Lock()
	defer d.trackerMutex.Unlock()
	if d.tracker.GetLine().ShedsThumbnails(isProtected) && !isBroadcastStart {
		d.metrics.thumbnails.WithLabelValues("shed").Inc()
		return false
	}
	return true
}

// requestThumbnail precedes the queuing of an assignment. The caller holds the mutex.
func (d *Dispatcher) requestThumbnail(s *session, action scheduler.Action) {
	if lowest := action.Jobs[0]; !d.needsThumbnail(action.Bundle, lowest.IsProtected, lowest.IsBroadcastStart) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outbox.thumbnails = append(s.outbox.thumbnails, action.Bundle)
}

// serveThumbnail does not ask the job's owner: a picture replaces only that of an earlier segment.
func (d *Dispatcher) serveThumbnail(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(workerproto.TransferTimeout)) // Fails only if the connection is broken.
	err := d.runTransfer(r.Context(), httpapi.GetBearerToken(r), func(ctx context.Context, grant *workerproto.Grant) error {
		file, err := readThumbnail(r, grant)
		if errors.Is(err, replica.ErrInvalid) {
			d.logger.Warn("refused a thumbnail", "pool", grant.Holder.Pool, "worker", grant.Holder.Name, "error", err)
		}
		if err != nil {
			return err
		}
		return d.options.Thumbnails.Write(ctx, thumbnail.Picture{Channel: grant.Bundle.Channel, Sequence: grant.Bundle.Sequence, Revision: grant.Source.Revision, File: file})
	})
	if err != nil {
		status, outcome := classifyError(err)
		d.metrics.thumbnails.WithLabelValues(outcome).Inc()
		httpapi.WriteError(w, status, err)
		return
	}
	d.metrics.thumbnails.WithLabelValues("accepted").Inc()
}

func readThumbnail(r *http.Request, grant *workerproto.Grant) ([]byte, error) {
	switch {
	case !grant.AllowsThumbnail():
		return nil, fmt.Errorf("%w: bundle %v has no thumbnail", errForbidden, grant.Bundle)
	case r.ContentLength <= 0 || r.ContentLength > media.MaxThumbnailSize:
		return nil, fmt.Errorf("%w: thumbnail has Content-Length %d, expected 1 to %d", replica.ErrInvalid, r.ContentLength, media.MaxThumbnailSize)
	}
	file := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, file); err != nil {
		return nil, fmt.Errorf("%w: %w", replica.ErrTruncated, err)
	}
	if err := encoder.ValidateThumbnail(grant.Info.Format, file); err != nil {
		return nil, fmt.Errorf("%w: %w", replica.ErrInvalid, err)
	}
	return file, nil
}
