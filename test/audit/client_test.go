package audit

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"time"
)

type client struct{ httpClient *http.Client }

func newClient(tlsConfig *tls.Config, useHTTP2 bool) *client {
	transport := &http.Transport{TLSClientConfig: tlsConfig.Clone(), MaxIdleConnsPerHost: 256, Protocols: new(http.Protocols)}
	transport.TLSClientConfig.NextProtos = nil
	transport.Protocols.SetHTTP1(!useHTTP2)
	transport.Protocols.SetHTTP2(useHTTP2)
	if useHTTP2 {
		transport.MaxConnsPerHost = 16
	}
	return &client{&http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

type request struct {
	method, url, token string
	body               []byte
	headers            map[string]string
	timeout            time.Duration // Default 15 s.
}

// response has status 0 if no complete response arrived.
type response struct {
	status int
	header http.Header
	body   []byte
	err    error
}

func (c *client) send(ctx context.Context, r request) response {
	if r.timeout == 0 {
		r.timeout = 15 * time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, r.url, bytes.NewReader(r.body))
	if err != nil {
		return response{err: err}
	}
	if r.token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+r.token)
	}
	for name, value := range r.headers {
		httpRequest.Header.Set(name, value)
	}
	httpResponse, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return response{err: err}
	}
	defer httpResponse.Body.Close()
	body, err := io.ReadAll(httpResponse.Body)
	if err != nil {
		return response{err: err}
	}
	return response{status: httpResponse.StatusCode, header: httpResponse.Header, body: body}
}

// decodeJSON returns the zero value for a body that is not a T.
func decodeJSON[T any](r response) (value T) {
	_ = json.Unmarshal(r.body, &value)
	return value
}

func isSuccess(status int) bool { return status/100 == 2 }

// isRetryable reports whether the documents tell a client to repeat the request.
func isRetryable(status int) bool {
	return status == 0 || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

// sleep returns false if ctx ended first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

var opaqueHeaders = map[string]string{"Content-Type": "application/octet-stream"}

func (c *testCluster) sendTo(server int, r request) response {
	r.url = c.servers[server].URL + r.url
	return c.client.send(context.Background(), r)
}

func (c *testCluster) sendAdmin(server int, method, path, body string) response {
	return c.sendTo(server, request{method: method, url: path, token: c.AdminToken, body: []byte(body)})
}

// sendConditionally is sendAdmin for the channel name, on condition of its present ETag.
func (c *testCluster) sendConditionally(server int, method, name, suffix, body string) response {
	path := "/v1/channels/" + name
	headers := map[string]string{"If-Match": c.sendAdmin(server, http.MethodGet, path, "").header.Get("ETag")}
	return c.sendTo(server, request{method: method, url: path + suffix, token: c.AdminToken, body: []byte(body), headers: headers})
}
