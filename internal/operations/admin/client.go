package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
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
	// roundDelay makes the rounds outlast an election.
	roundDelay     = timing.Failure
	defaultTimeout = timing.Failover + timing.Failure
	bulkTimeout    = timing.Housekeeping
)

// ClientOptions configures a Client.
type ClientOptions struct {
	Servers    []string // Base URLs.
	Token      string
	HTTPClient *http.Client // Defaults to http.DefaultClient.
	// LoadSeed, if set, is called if the cluster has no valid admin token, or only the tokens of its servers' files.
	LoadSeed func() (SeedCredentials, error)
}

// Client calls the admin API, and tries the next server after a timeout, a connection error or a
// 5xx status. It is safe for concurrent use.
type Client struct {
	options        ClientOptions
	preferredIndex atomic.Int64 // The server that last answered.
	hasOfferedSeed atomic.Bool  // To a cluster whose seed is pending.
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
	timeout      time.Duration // Of the first attempt, since its last byte was sent or received.
	header       http.Header
}

// reply describes the final response to a request, also a refusal.
type reply struct {
	body []byte
	etag string
	// isRetry says that an earlier attempt failed, and so may have taken effect.
	isRetry       bool
	isSeedPending bool
}

// callAPI returns a refusal as an *httpapi.ResponseError.
func callAPI[Response any](ctx context.Context, c *Client, r request) (Response, error) {
	return decodeReply[Response](c.sendRequest(ctx, r))
}

func decodeReply[Response any](received reply, err error) (response Response, _ error) {
	if len(received.body) > 0 {
		err = json.Unmarshal(received.body, &response)
	}
	return response, err
}

func (c *Client) sendWithRetries(ctx context.Context, r request) (_ reply, err error) {
	body, isEncoded := r.body.([]byte)
	if !isEncoded && r.body != nil {
		if body, err = json.Marshal(r.body); err != nil {
			return reply{}, fmt.Errorf("encode request: %w", err)
		}
	}
	servers, firstIndex := c.options.Servers, int(c.preferredIndex.Load())
	errs := make([]error, len(servers))
	for round := range roundCount {
		for offset := range servers {
			index := (firstIndex + offset) % len(servers)
			received, err := c.sendToServer(ctx, strings.TrimSuffix(servers[index], "/"), r, body, round)
			if status := httpapi.GetErrorStatus(err); err == nil || (status != 0 && status < http.StatusInternalServerError) {
				c.preferredIndex.Store(int64(index))
				received.isRetry = round > 0 || offset > 0
				return received, err
			}
			errs[index] = fmt.Errorf("%s: %w", servers[index], err)
		}
		if round < roundCount-1 && !monotonic.Sleep(ctx, roundDelay<<round) {
			return reply{}, ctx.Err()
		}
	}
	return reply{}, fmt.Errorf("no server completed the request:\n%w", errors.Join(errs...))
}

// sendToServer precedes a request that has a long timeout by a probe, so that a silent server costs only the default one.
func (c *Client) sendToServer(ctx context.Context, baseURL string, r request, body []byte, round int) (reply, error) {
	if r.timeout > defaultTimeout && len(c.options.Servers) > 1 {
		if _, err := c.sendAttempt(ctx, baseURL, request{method: http.MethodGet, path: "/healthz"}, nil, round); err != nil && httpapi.GetErrorStatus(err) == 0 {
			return reply{}, err
		}
	}
	return c.sendAttempt(ctx, baseURL, r, body, round)
}

func (c *Client) sendAttempt(ctx context.Context, baseURL string, r request, body []byte, round int) (reply, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := cmp.Or(r.timeout, defaultTimeout) << round
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	resetTimer := func() { timer.Reset(timeout) }
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, baseURL+r.path, bytes.NewReader(body))
	if err != nil {
		return reply{}, err
	}
	if len(body) > progressWriteSize { // net/http sends any other reader in a packet of its own.
		httpRequest.Body = progressReader{httpRequest.Body, resetTimer}
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.options.Token)
	httpRequest.Header.Set("Content-Type", "application/json")
	maps.Copy(httpRequest.Header, r.header)
	response, err := c.options.HTTPClient.Do(httpRequest)
	if err != nil {
		return reply{}, errors.Unwrap(err) // The *url.Error only repeats the URL.
	}
	defer response.Body.Close()
	received := reply{etag: response.Header.Get("ETag"), isSeedPending: response.Header.Get(seedHeader) != ""}
	if response.StatusCode >= http.StatusMultipleChoices {
		return received, httpapi.ReadError(response)
	}
	received.body, err = io.ReadAll(progressReader{response.Body, resetTimer})
	return received, err
}
