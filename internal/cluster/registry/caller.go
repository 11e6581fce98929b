package registry

import "context"

type callerKey struct{}

// WithCaller returns the context for an admin request with the token secret. Its reads and writes
// fail with ErrInvalidToken unless the token is valid in the state that they use.
func WithCaller(ctx context.Context, secret string) context.Context {
	return context.WithValue(ctx, callerKey{}, hashSecret(secret))
}

// getCaller returns the hash of the caller's token, or "" for the server's own work.
func getCaller(ctx context.Context) (tokenHash string) {
	tokenHash, _ = ctx.Value(callerKey{}).(string)
	return tokenHash
}

// ConfirmCaller precedes a change outside the registry. It fails if the caller's token has been revoked.
func (r *Registry) ConfirmCaller(ctx context.Context) error {
	_, err := readCurrent(ctx, r, func() (any, error) { return nil, nil })
	return err
}

// draftRequest adds the writes of request to the draft, unless its caller may no longer make them.
func (d *draft) draftRequest(request *writeRequest) error {
	if caller := getCaller(request.ctx); caller != "" && !d.isValidFor(d.tokens.getDrafted(d, caller), RoleAdmin) {
		return ErrInvalidToken
	}
	request.mutate(d)
	return nil
}
