package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

const (
	// roundCount is how often each server is tried. The timeout and the delay double with each round.
	roundCount = 3
	// roundDelay makes the rounds outlast the refusals that follow a pause or an outage.
	roundDelay     = monotonic.BacklogDuration / 2
	defaultTimeout = timing.Failover + timing.Failure
	bulkTimeout    = timing.Housekeeping
	// ExpectContinueTimeout is the value for the http.Transport of a Client. It outlasts every attempt.
	ExpectContinueTimeout = bulkTimeout << roundCount
)

// ClientOptions configures a Client.
type ClientOptions struct {
	Servers    []string // Base URLs.
	Token      string
	HTTPClient *http.Client // Defaults to http.DefaultClient.
}

// Client calls the admin API, and tries the next server after a timeout, a connection error or a
// 5xx status. It is safe for concurrent use.
type Client struct {
	options        ClientOptions
	preferredIndex atomic.Int64 // The server that last answered.
}

// NewClient validates options. It sends nothing.
func NewClient(options ClientOptions) (*Client, error) {
	if err := httpapi.ValidateServers(options.Servers); err != nil {
		return nil, err
	}
	if options.Token == "" {
		return nil, errors.New("admin client option Token is required")
	}
	options.HTTPClient = httpapi.DisableRedirects(options.HTTPClient)
	return &Client{options: options}, nil
}

type request struct {
	method, path string
	body         any           // A []byte is sent unchanged.
	timeout      time.Duration // Of the first attempt.
}

// callAPI returns a refusal as an *httpapi.ResponseError.
func callAPI[Response any](ctx context.Context, c *Client, r request) (response Response, err error) {
	body, isEncoded := r.body.([]byte)
	if !isEncoded && r.body != nil {
		if body, err = json.Marshal(r.body); err != nil {
			return response, fmt.Errorf("encode request: %w", err)
		}
	}
	if r.body == nil && r.method != http.MethodGet {
		body = []byte("{}") // See sendAttempt.
	}
	servers, firstIndex := c.options.Servers, int(c.preferredIndex.Load())
	errs := make([]error, len(servers))
	for round := range roundCount {
		for offset := range servers {
			index := (firstIndex + offset) % len(servers)
			data, err := c.sendToServer(ctx, strings.TrimSuffix(servers[index], "/"), r, body, round)
			if status := httpapi.GetErrorStatus(err); err == nil || (status != 0 && status < http.StatusInternalServerError) {
				c.preferredIndex.Store(int64(index))
				if len(data) > 0 {
					err = json.Unmarshal(data, &response)
				}
				return response, err
			}
			errs[index] = fmt.Errorf("%s: %w", servers[index], err)
		}
		if round < roundCount-1 && !monotonic.Sleep(ctx, roundDelay<<round) {
			return response, ctx.Err()
		}
	}
	return response, fmt.Errorf("no server completed the request:\n%w", errors.Join(errs...))
}

// sendToServer precedes a request that has a long timeout by a probe, so that a silent server costs only the default one.
func (c *Client) sendToServer(ctx context.Context, baseURL string, r request, body []byte, round int) ([]byte, error) {
	if r.timeout > defaultTimeout && len(c.options.Servers) > 1 {
		if _, err := c.sendAttempt(ctx, http.MethodGet, baseURL+"/healthz", nil, defaultTimeout<<round); err != nil && httpapi.GetErrorStatus(err) == 0 {
			return nil, err
		}
	}
	return c.sendAttempt(ctx, r.method, baseURL+r.path, body, cmp.Or(r.timeout, defaultTimeout)<<round)
}

func (c *Client) sendAttempt(ctx context.Context, method, requestURL string, body []byte, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	httpRequest, err := http.NewRequestWithContext(ctx, method, requestURL, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.options.Token)
	httpRequest.Header.Set("Content-Type", "application/json")
	if method != http.MethodGet {
		// The body waits until a server has dated the request, so a write that is abandoned in a proxy stays incomplete.
		httpRequest.Header.Set("Expect", "100-continue")
	}
	response, err := c.options.HTTPClient.Do(httpRequest)
	if err != nil {
		return nil, errors.Unwrap(err) // The *url.Error only repeats the URL.
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return nil, httpapi.ReadError(response)
	}
	return io.ReadAll(response.Body)
}
