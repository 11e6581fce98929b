package admin

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// seedHeader is in the responses of a cluster for which registry.Registry.IsSeedPending holds.
const seedHeader = "Sparecast-Seed"

// SeedCredentials let a client give a cluster its first tokens.
type SeedCredentials struct {
	Seed          registry.Seed
	ClusterSecret string
}

// computeProof shows knowledge of the cluster secret, and is valid only for this seed's tokens. Their holder can revoke any other.
func (c SeedCredentials) computeProof() string {
	signature := hmac.New(sha256.New, []byte(c.ClusterSecret))
	fmt.Fprintf(signature, "seed\n%s\n%s", c.Seed.AdminToken, c.Seed.JoinToken)
	return hex.EncodeToString(signature.Sum(nil))
}

// RecoveryProofHeader holds the result of ComputeRecoveryProof.
const RecoveryProofHeader = "Sparecast-Recovery-Proof"

// ComputeRecoveryProof shows knowledge of the cluster secret to a server that cannot tell which admin tokens are revoked.
func ComputeRecoveryProof(clusterSecret string) string {
	signature := hmac.New(sha256.New, []byte(clusterSecret))
	signature.Write([]byte("recover"))
	return hex.EncodeToString(signature.Sum(nil))
}

// NewSeedHandler serves POST /v1/seed, the only admin route that takes no admin token.
func (h *Handler) NewSeedHandler(clusterSecret string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		seed, err := decodeBody[registry.Seed](r, maxSeedBodySize)
		if err != nil {
			WriteError(w, err)
			return
		}
		if clusterSecret == "" || !hmac.Equal([]byte(httpapi.GetBearerToken(r)), []byte(SeedCredentials{seed, clusterSecret}.computeProof())) {
			w.Header().Set("WWW-Authenticate", "Bearer")
			httpapi.WriteError(w, http.StatusUnauthorized, errors.New("the seed is not signed with this cluster's secret"))
			return
		}
		if err := h.registry.AddSeed(r.Context(), seed); err != nil {
			WriteError(w, err)
			return
		}
		h.logger.Info("first tokens added", "admin_token_id", registry.ComputeTokenID(seed.AdminToken))
		w.WriteHeader(http.StatusNoContent)
	}
}

// sendRequest seeds a cluster that has no tokens or only those of its servers' files, and then repeats a refused request.
func (c *Client) sendRequest(ctx context.Context, r request) (reply, error) {
	received, err := c.sendWithRetries(ctx, r)
	isRefused := httpapi.GetErrorStatus(err) == http.StatusUnauthorized
	isUnseeded := isRefused && strings.Contains(err.Error(), registry.SeedAdvice)
	switch {
	case c.options.LoadSeed == nil:
	case isUnseeded:
		if seedErr := c.offerSeed(ctx); seedErr != nil {
			return received, fmt.Errorf("%w; this command cannot add the tokens: %w", err, seedErr)
		}
		return c.sendWithRetries(ctx, r)
	case received.isSeedPending && !c.hasOfferedSeed.Swap(true):
		// The cluster works without this seed, and the next command tries again. So a lost quorum must not delay 'status' for long.
		seedCtx, cancel := context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
		if c.offerSeed(seedCtx) == nil && isRefused {
			return c.sendWithRetries(ctx, r)
		}
	}
	return received, err
}

func (c *Client) offerSeed(ctx context.Context) error {
	credentials, err := c.options.LoadSeed()
	if err != nil {
		return err
	}
	header := http.Header{"Authorization": {"Bearer " + credentials.computeProof()}}
	_, err = c.sendWithRetries(ctx, request{method: http.MethodPost, path: "/v1/seed", body: credentials.Seed, header: header})
	if httpapi.GetErrorStatus(err) == http.StatusConflict {
		return nil // Another command has seeded the cluster.
	}
	return err
}
