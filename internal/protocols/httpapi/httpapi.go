// Package httpapi holds the response and authentication conventions of every HTTP route.
package httpapi

import (
	"encoding/json"
	"net/http"
	"strings"
)

// WriteJSON sends an uncacheable JSON response.
func WriteJSON(w http.ResponseWriter, status int, body any) {
	WriteJSONHeader(w, status)
	_ = json.NewEncoder(w).Encode(body) // A failure means that the client has disconnected.
}

// WriteEncodedJSON is WriteJSON for a result of json.Marshal.
func WriteEncodedJSON(w http.ResponseWriter, status int, content []byte) {
	WriteJSONHeader(w, status)
	_, _ = w.Write(content) // A failure means that the client has disconnected.
	_, _ = w.Write([]byte{'\n'})
}

// WriteJSONHeader starts a response whose body the caller encodes.
func WriteJSONHeader(w http.ResponseWriter, status int) {
	header := w.Header()
	header.Set("Content-Type", "application/json")
	header.Set("X-Content-Type-Options", "nosniff")
	if header.Get("Cache-Control") == "" {
		header.Set("Cache-Control", "no-store")
	}
	w.WriteHeader(status)
}

// ErrorBody is the body of every error response.
type ErrorBody struct {
	Error string `json:"error"`
}

// WriteError sends err as an error response. Status 503 tells the client to retry on any server.
func WriteError(w http.ResponseWriter, status int, err error) {
	WriteJSON(w, status, ErrorBody{Error: err.Error()})
}

// GetBearerToken returns the request's bearer token, or "".
func GetBearerToken(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// Router is the part of http.ServeMux on which a package registers its routes.
type Router interface {
	HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request))
}
