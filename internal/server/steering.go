package server

import (
	"context"
	"net/http"
	"strconv"

	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// publisherRouter adds httpapi.WeightHeader to the responses of its routes.
type publisherRouter struct {
	httpapi.Router
	steering *admission.Steering
}

func (p publisherRouter) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	p.Router.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if weight := p.steering.GetWeight(); weight < 1 {
			w.Header().Set(httpapi.WeightHeader, strconv.FormatFloat(weight, 'f', 2, 64))
		}
		handler(w, r)
	})
}

// viewerPacer refuses the segments that other servers should send, and paces the rest.
type viewerPacer struct {
	*admission.Pacer
	steering *admission.Steering
}

func (p viewerPacer) Wait(ctx context.Context, responseSize int) error {
	if err := p.steering.AdmitViewerBytes(responseSize); err != nil {
		return err
	}
	return p.Pacer.Wait(ctx, responseSize)
}
