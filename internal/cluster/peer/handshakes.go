package peer

import (
	"context"
	"net/http"
	"sync"

	"golang.org/x/time/rate"

	"github.com/pocket-arena/sparecast/internal/platform/budget"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

// A transfer that finds no idle connection opens one, so slow responses cause TLS handshakes, and these slow down
// the responses further. The reserve covers a start and a failover.
const responsesPerHandshake, reservedHandshakeCount = 10, 1024

type requestContextKey struct{}

// handshakeLimiter delays the dials of one client while the server's budget is spent. Most of their requests
// then get a connection that has become idle, and the dial is dropped.
type handshakeLimiter struct {
	http.RoundTripper
	budget *budget.Budget
	rates  sync.Map // Address to the *rate.Limiter of the dials beyond the budget.
}

func (l *handshakeLimiter) RoundTrip(request *http.Request) (*http.Response, error) {
	// The context of a dial has the request's values, but outlasts it.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	response, err := l.RoundTripper.RoundTrip(request.WithContext(context.WithValue(request.Context(), requestContextKey{}, ctx)))
	if err == nil {
		l.budget.RecordSuccess()
	}
	return response, err
}

// waitForDial takes the context of a dial, and fails if its request has ended or has a response.
func (l *handshakeLimiter) waitForDial(ctx context.Context, address string) error {
	value, _ := l.rates.LoadOrStore(address, rate.NewLimiter(rate.Every(timing.Tick), 1))
	request, _ := ctx.Value(requestContextKey{}).(context.Context)
	// A reservation would delay new requests behind those that no longer wait.
	for !l.budget.TryWithdraw() && !value.(*rate.Limiter).Allow() {
		if !monotonic.Sleep(request, timing.Tick) {
			return request.Err()
		}
	}
	return nil
}
