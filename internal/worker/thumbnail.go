package worker

import (
	"bytes"
	"context"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

const thumbnailUploadTimeout = 2 * timing.Failure

// getThumbnailWriter returns nil unless the server has asked for a thumbnail.
func (a *attempt) getThumbnailWriter() encoder.ThumbnailWriter {
	if !a.needsThumbnail {
		return nil
	}
	return func(file []byte) { a.thumbnail.Store(&file) }
}

// sendThumbnail starts the upload of the attempt's thumbnail, if it has one that is unsent. It follows an upload of
// results, with which it must not compete. There is no retry, since the next segment has another.
func (w *Worker) sendThumbnail(ctx context.Context, a *attempt) {
	if file := a.thumbnail.Swap(nil); file != nil {
		w.attemptRoutines.Go(func() {
			if err := w.uploadThumbnail(ctx, a.capability, *file); err != nil {
				w.logger.Debug("thumbnail upload failed", "bundle", a.grant.Bundle, "error", err)
			}
		})
	}
}

func (w *Worker) uploadThumbnail(ctx context.Context, capability string, file []byte) error {
	ctx, cancel := context.WithTimeout(ctx, thumbnailUploadTimeout)
	defer cancel()
	current, err := w.waitForRoute(ctx)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, current.url+workerproto.ThumbnailPath, bytes.NewReader(file))
	if err != nil {
		return err
	}
	request.Header = newRequestHeader(current.endpoint, capability)
	return w.doRequest(request, func(*http.Response) error { return nil })
}
