package registry

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// overwriteTimeout is how long after its arrival a request may still overwrite what others write.
	// Together with the longest undetected pause, it is the time after which a client tries another server.
	overwriteTimeout = timing.Failure / 2
	// minOutage is the shortest time without a confirmation of the mirror that counts as an outage.
	minOutage = timing.Failure
)

// errSuperseded is retryable: a client that still waits sends the request again.
var errSuperseded = fmt.Errorf("%w: the request was delayed, and could undo a later one; send it again", kv.ErrUnavailable)

// caller is the sender of an admin request.
type caller struct {
	tokenHash string
	// deadline is the instant from which the caller may have abandoned the request and sent later ones.
	deadline time.Time
}

type callerKey struct{}

// WithCaller returns the context for an admin request that has just arrived with the token secret.
// Its reads and writes fail with ErrInvalidToken unless the token is valid in the state that they use,
// and its writes replace no record that has changed since the caller may have abandoned the request.
func (r *Registry) WithCaller(ctx context.Context, secret string) context.Context {
	sentAt := r.pauses.GetEarliestArrival()
	if instant := r.outages.GetEarliestArrival(); instant.Before(sentAt) {
		sentAt = instant
	}
	return context.WithValue(ctx, callerKey{}, &caller{hashSecret(secret), sentAt.Add(overwriteTimeout)})
}

// getCaller returns nil for the server's own work.
func getCaller(ctx context.Context) *caller {
	c, _ := ctx.Value(callerKey{}).(*caller)
	return c
}

// ConfirmCaller precedes a change outside the registry, whose order among other changes is unknown. It
// fails if the caller's token has been revoked, or if the caller may have abandoned the request.
func (r *Registry) ConfirmCaller(ctx context.Context) error {
	_, err := readCurrent(ctx, r, func() (any, error) {
		if getCaller(ctx).isSupersededAt(time.Now()) {
			return nil, errSuperseded
		}
		return nil, nil
	})
	return err
}

// isSupersededAt reports whether a change at instant may stem from a later request of the caller.
func (c *caller) isSupersededAt(instant time.Time) bool { return c != nil && instant.After(c.deadline) }

// draftRequest adds the writes of request to the draft, unless its caller may no longer make them.
func (d *draft) draftRequest(request *writeRequest) error {
	c := getCaller(request.ctx)
	if c != nil && !d.tokens.getDrafted(d, c.tokenHash).isValidFor(RoleAdmin) {
		return ErrInvalidToken
	}
	if !request.isFenced || !c.isSupersededAt(time.Now()) {
		request.mutate(d)
		return nil
	}
	previous := maps.Clone(d.records)
	request.mutate(d)
	for key, record := range d.records {
		previousRecord, isDrafted := previous[key]
		if isDrafted && previousRecord != record || !isDrafted && c.isSupersededAt(d.versions[key].appliedAt) {
			d.records = previous
			return errSuperseded
		}
	}
	return nil
}
