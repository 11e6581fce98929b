// Package peer is the authenticated HTTP transport between servers. With TLS, a stream starts with a
// mutual TLS 1.3 handshake, and then carries AES-128-GCM records with keys exported from it.
package peer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

const maxMessageSize = 64 << 20

// Method is a remote procedure with JSON messages. Its value is the path, such as /peer/v1/report.
// An error returned by the handler reaches the caller as text only; put outcomes that the caller
// must distinguish into Response.
type Method[Request, Response any] string

// Handle registers the procedure's implementation.
func (m Method[Request, Response]) Handle(router httpapi.Router, handle func(context.Context, Request) (Response, error)) {
	router.HandleFunc("POST "+string(m), func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxMessageSize)).Decode(&request); err != nil {
			httpapi.WriteError(w, http.StatusBadRequest, err)
			return
		}
		response, err := handle(r.Context(), request)
		if err != nil {
			httpapi.WriteError(w, http.StatusServiceUnavailable, err)
			return
		}
		httpapi.WriteJSON(w, http.StatusOK, response)
	})
}

// Call invokes the procedure on the server at peerURL.
func (m Method[Request, Response]) Call(ctx context.Context, client *http.Client, peerURL string, request Request) (Response, error) {
	var response Response
	body, err := json.Marshal(request)
	if err == nil {
		body, err = Post(ctx, client, peerURL+string(m), body)
	}
	if err == nil {
		err = json.Unmarshal(body, &response)
	}
	return response, err
}

// ErrUnknownPath is wrapped by Post and Call if the server has no such route.
var ErrUnknownPath = errors.New("status 404")

// Post sends body to url and returns the body of a 200 response.
func Post(ctx context.Context, client *http.Client, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxMessageSize))
	switch {
	case err != nil:
	case response.StatusCode == http.StatusNotFound:
		err = fmt.Errorf("POST %s: %w: %.200s", url, ErrUnknownPath, bytes.TrimSpace(body))
	case response.StatusCode != http.StatusOK:
		err = fmt.Errorf("POST %s: status %d: %.200s", url, response.StatusCode, bytes.TrimSpace(body))
	}
	return body, err
}
