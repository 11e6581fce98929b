package registry

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
)

const (
	// overwriteTimeout is how long after its arrival a request may still overwrite what others write.
	// Together with the longest undetected pause, it is the time after which a client tries another server.
	overwriteTimeout = timing.Failure / 2
	// minOutage is the shortest time without a confirmation of the mirror that counts as an outage.
	minOutage = timing.Failure
	// closeTimeout is how long after a retransmitted request its client's close may arrive: a round trip and a delayed ACK.
	closeTimeout = 3 * timing.Poll
)

// errSuperseded is retryable: a client that still waits sends the request again.
var errSuperseded = fmt.Errorf("%w: the request was delayed, and could undo a later one; send it again", kv.ErrUnavailable)

// caller is the sender of an admin request.
type caller struct {
	tokenHash string
	arrivedAt time.Time
	// deadline is the instant from which the caller may have abandoned the request and sent later ones.
	deadline time.Time
	// connectionDeadline is deadline if the network has delayed the request unnoticed. Usually the
	// connection was only idle, so it refuses a write only if the caller turns out to have left.
	connectionDeadline time.Time
}

type callerKey struct{}

// WithCaller returns the context for an admin request that has just arrived with the token secret, on
// a connection that was last active at sentAfter. ctx must end when the caller closes the connection.
// Its reads and writes fail with ErrInvalidToken unless the token is valid in the state that they use,
// and its writes replace no record that has changed since the caller may have abandoned the request.
func (r *Registry) WithCaller(ctx context.Context, secret string, sentAfter time.Time) context.Context {
	sentAt := r.pauses.GetEarliestArrival()
	if instant := r.outages.GetEarliestArrival(); instant.Before(sentAt) {
		sentAt = instant
	}
	if sentAfter.After(sentAt) {
		sentAfter = sentAt
	} else if r.IsInterruptedSince(sentAfter) {
		sentAt = sentAfter
	}
	return context.WithValue(ctx, callerKey{}, &caller{hashSecret(secret), time.Now(), sentAt.Add(overwriteTimeout), sentAfter.Add(overwriteTimeout)})
}

// IsInterruptedSince reports whether this server has been paused or cut off from the store since instant.
func (r *Registry) IsInterruptedSince(instant time.Time) bool {
	return r.pauses.HasResumedWithin(time.Since(instant)) || r.outages.HasResumedWithin(time.Since(instant))
}

// waitForClose fails if the caller has closed its connection behind the request.
func (c *caller) waitForClose(ctx context.Context) error {
	if !monotonic.Sleep(ctx, closeTimeout-time.Since(c.arrivedAt)) {
		return newUnavailableError(ctx)
	}
	return nil
}

// getCaller returns nil for the server's own work.
func getCaller(ctx context.Context) *caller {
	c, _ := ctx.Value(callerKey{}).(*caller)
	return c
}

// ConfirmCaller precedes a change outside the registry, whose order among other changes is unknown. It
// fails if the caller's token has been revoked, or if the caller may have abandoned the request.
func (r *Registry) ConfirmCaller(ctx context.Context) error {
	c := getCaller(ctx)
	switch _, err := readCurrent(ctx, r, func() (any, error) { return nil, nil }); {
	case err != nil:
		return err
	case c.arrivedAt.After(c.deadline), time.Since(c.arrivedAt) > timing.Failure: // The read may take several round trips.
		return errSuperseded
	case c.arrivedAt.After(c.connectionDeadline):
		return c.waitForClose(ctx)
	}
	return nil
}

// CheckOverwrite fails if a change outside the registry, made at least age ago, may stem from a later request of the caller.
func CheckOverwrite(ctx context.Context, age time.Duration) error {
	if c := getCaller(ctx); c != nil && age < time.Since(c.deadline) {
		return errSuperseded
	}
	return nil
}

// isSupersededAt reports whether a change at instant may stem from a later request of the caller.
func (d *draft) isSupersededAt(instant time.Time) bool {
	return !d.deadline.IsZero() && instant.After(d.deadline)
}

// draftRequest adds the writes of request to the draft, unless its caller may no longer make them.
func (d *draft) draftRequest(request *writeRequest) error {
	c := getCaller(request.ctx)
	if c != nil && !d.tokens.getDrafted(d, c.tokenHash).isValidFor(RoleAdmin) {
		return ErrInvalidToken
	}
	if d.deadline = request.deadline; !request.isFenced || !d.isSupersededAt(time.Now()) {
		request.mutate(d)
		return nil
	}
	previous := maps.Clone(d.records)
	request.mutate(d)
	for key, record := range d.records {
		if strings.HasPrefix(key, fencePrefix) {
			continue // A fence undoes nothing.
		}
		previousRecord, isDrafted := previous[key]
		if isDrafted && previousRecord != record || !isDrafted && d.isSupersededAt(d.versions[key].appliedAt) {
			d.records = previous
			return errSuperseded
		}
	}
	return nil
}
