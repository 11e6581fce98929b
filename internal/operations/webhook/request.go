package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// Request headers.
const (
	IDHeader        = "Sparecast-Event-Id"
	TimestampHeader = "Sparecast-Timestamp" // Unix seconds of this attempt.
	SignatureHeader = "Sparecast-Signature"
)

const (
	requestTimeout  = timing.Session
	maxResponseSize = 64 << 10
)

// ComputeSignature returns the value of SignatureHeader: "v1=" and the HMAC-SHA256 of
// ID.TIMESTAMP.BODY in hex.
func ComputeSignature(secret, id, timestamp string, body []byte) string {
	mac := hmac.New(sha256.New, []byte(secret))
	fmt.Fprintf(mac, "%s.%s.%s", id, timestamp, body)
	return fmt.Sprintf("v1=%x", mac.Sum(nil))
}

func (s *Sender) postEvent(ctx context.Context, id string, body []byte) (status int, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.options.GetSettings().URL, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(IDHeader, id)
	request.Header.Set(TimestampHeader, timestamp)
	request.Header.Set(SignatureHeader, ComputeSignature(s.options.Secret, id, timestamp, body))
	response, err := s.client.Do(request)
	if err != nil {
		return 0, errors.Unwrap(err) // The *url.Error would log the URL.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseSize) // Only lets the connection be reused.
	return response.StatusCode, nil
}
