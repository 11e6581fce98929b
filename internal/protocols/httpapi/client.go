package httpapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

const maxErrorBodySize = 16 << 10

// ValidateServers checks that servers holds at least one base URL, and only HTTP or HTTPS ones.
func ValidateServers(servers []string) error {
	if len(servers) == 0 {
		return errors.New("no server is given, expected at least one base URL")
	}
	for _, server := range servers {
		if parsed, err := url.Parse(server); err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return fmt.Errorf("server is %q, expected http(s)://HOST:PORT", server)
		}
	}
	return nil
}

// DisableRedirects returns a copy of client, or of http.DefaultClient if it is nil, that returns a
// redirect as the response. Following one would turn a write into a GET, and could send the token unencrypted.
func DisableRedirects(client *http.Client) *http.Client {
	copied := *cmp.Or(client, http.DefaultClient)
	copied.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &copied
}

// ResponseError is an error response, as a client sees it.
type ResponseError struct {
	Status  int
	Message string
}

func (e *ResponseError) Error() string { return fmt.Sprintf("%s (status %d)", e.Message, e.Status) }

// ReadError returns the *ResponseError in a response of WriteError. Any other body, such as a
// proxy's error page, is quoted.
func ReadError(response *http.Response) error {
	if location := response.Header.Get("Location"); location != "" {
		return &ResponseError{response.StatusCode, fmt.Sprintf("server redirects to %.200q; use that server's URL", location)}
	}
	data, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodySize)) // The status is the answer, also without the body.
	var body ErrorBody
	_ = json.Unmarshal(data, &body)
	return &ResponseError{response.StatusCode, cmp.Or(body.Error, fmt.Sprintf("%.200q", data))}
}

// GetErrorStatus returns the status of the *ResponseError that err wraps, or 0.
func GetErrorStatus(err error) int {
	if response, found := errors.AsType[*ResponseError](err); found {
		return response.Status
	}
	return 0
}
