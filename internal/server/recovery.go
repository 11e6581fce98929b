package server

import (
	"context"
	"crypto/hmac"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/cluster/etcd"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// recoveryTimeout covers the copy of a large database to the other members.
const recoveryTimeout = 3 * timing.Session

// requireOperator is RequireAdmin, except that a server that has started without a quorum accepts the tokens
// that were valid when it last ran. If it has saved none, as after release 0.2, the configured token may be revoked:
// that suffices for reading, and a change also needs a proof of the cluster secret.
func (s *server) requireOperator(next http.HandlerFunc) http.HandlerFunc {
	requireAdmin := s.admin.RequireAdmin(next)
	return func(w http.ResponseWriter, r *http.Request) {
		if s.isStarted.Load() || s.metadata.GetStatus().Leader != "" {
			requireAdmin(w, r)
			return
		}
		secret := httpapi.GetBearerToken(r)
		saved, err := s.environment.ReadFile(s.getSavedTokensPath())
		isConfigured := secret != "" && subtle.ConstantTimeCompare([]byte(secret), []byte(s.secrets.AdminToken)) == 1 && s.revocations.IsValid(secret)
		isUnverified := errors.Is(err, fs.ErrNotExist) && isConfigured
		hasProof := s.secrets.ClusterSecret != "" && hmac.Equal([]byte(r.Header.Get(admin.RecoveryProofHeader)), []byte(admin.ComputeRecoveryProof(s.secrets.ClusterSecret)))
		switch {
		case registry.ContainsAdminToken(saved, secret), isUnverified && (r.Method == http.MethodGet || hasProof):
			next(w, r)
		case isUnverified:
			httpapi.WriteError(w, http.StatusServiceUnavailable, errors.New("this server has no quorum and no record of the admin tokens; run the command with the client.yaml beside cluster.secret"))
		default: // The token may be newer than this server's copy.
			httpapi.WriteError(w, http.StatusServiceUnavailable, errors.New("this server has no quorum, and did not know the admin token when it last ran; use another server"))
		}
	}
}

// serveRecovery resumes the metadata store without an unreachable member that may hold newer commits.
func (s *server) serveRecovery(w http.ResponseWriter, r *http.Request) {
	if value := r.URL.Query().Get("accept_data_loss"); value != "true" {
		httpapi.WriteError(w, http.StatusBadRequest, fmt.Errorf("accept_data_loss is %.20q, expected true: commits that only an unreachable member holds will be lost", value))
		return
	}
	if err := admin.DiscardBody(r); err != nil {
		admin.WriteError(w, err)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), recoveryTimeout)
	defer cancel()
	switch err := s.metadata.ForceRecovery(ctx); {
	case errors.Is(err, etcd.ErrNotForceable):
		httpapi.WriteError(w, http.StatusConflict, err)
	case err != nil:
		httpapi.WriteError(w, http.StatusServiceUnavailable, err)
	default:
		s.logger.Warn("forced a metadata recovery", "admin_token_id", registry.ComputeTokenID(httpapi.GetBearerToken(r)))
		w.WriteHeader(http.StatusNoContent)
	}
}
