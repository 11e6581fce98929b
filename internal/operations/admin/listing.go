package admin

import (
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// smallListingSize bytes fit a socket's buffer, so no slow client makes the server hold them.
const smallListingSize = 64 << 10

// listing is the body of a route whose cost depends on the request or on stored data. The route
// has waited for the store and for other servers, and leaves its CPU time to this function.
type listing func() any

// deferEncoding returns the listing of a body that costs only its encoding.
func deferEncoding(body any) listing { return func() any { return body } }

func (h *Handler) writeListing(w http.ResponseWriter, r *http.Request, status int, buildBody listing) {
	var content []byte
	var encodingErr error
	if err := h.runListing(r.Context(), func() { content, encodingErr = json.Marshal(buildBody()) }); err != nil {
		WriteError(w, err)
		return
	} else if encodingErr != nil {
		httpapi.WriteError(w, http.StatusInternalServerError, encodingErr)
		return
	}
	if size := min(int64(len(content)), h.maxListingBytes); len(content) > smallListingSize {
		if !h.listingBytes.TryAcquire(size) {
			WriteError(w, fmt.Errorf("a list of %d bytes and those that other clients are reading exceed %d bytes; retry, or lower limit", len(content), h.maxListingBytes))
			return
		}
		defer h.listingBytes.Release(size)
	}
	httpapi.WriteEncodedJSON(w, status, content)
}
