// Package admin is the HTTP API through which the site and the operators control a cluster, and its client.
package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// Limits of request bodies, in bytes.
const (
	maxBodySize     = 16 << 10
	maxSeedBodySize = 1 << 20 // About 18,000 revocations.
	maxBulkBodySize = 128 << 20
)

// responseTimeout bounds a request from its headers to the end of its response. A restore needs
// longer than the listener allows by default.
const responseTimeout = 5 * timing.Housekeeping

// Describer asks a channel's owner for its recent segments.
type Describer interface {
	DescribeChannel(ctx context.Context, id channel.ID) (timeline.Description, error)
}

// Options configures a Handler.
type Options struct {
	Registry    *registry.Registry
	Describer   Describer
	CollectRuns RunCollector
	Ladder      media.Ladder
	Logger      *slog.Logger
	// DerivePassphrase, if set, returns a channel's SRT passphrase.
	DerivePassphrase func(channel.Channel) string
	Lenders          Lenders
	// ResolveSettings returns the values in effect under the overrides, by key.
	ResolveSettings func(overrides registry.Settings) map[string]any
	// GetLatencyMode, if set, returns the cluster's default.
	GetLatencyMode func() channel.LatencyMode
	// RunListing decides when work may take CPU time. MaxListingBytes bounds the large lists that clients are reading.
	RunListing      func(ctx context.Context, work func()) error
	MaxListingBytes int64
	// MaxRestoreBytes raises the limit of a restore's body above that of the other bulk requests.
	MaxRestoreBytes int64
}

// Handler serves the admin routes that the registry backs.
type Handler struct {
	registry    *registry.Registry
	describer   Describer
	collectRuns RunCollector
	ladder      media.Ladder
	logger      *slog.Logger

	derivePassphrase func(channel.Channel) string
	lenders          Lenders
	resolveSettings  func(registry.Settings) map[string]any
	getLatencyMode   func() channel.LatencyMode
	archive          *archive.Service

	runListing      func(context.Context, func()) error
	listingBytes    *semaphore.Weighted
	maxListingBytes int64
	maxRestoreBytes int64
	bulkBytes       *semaphore.Weighted
	backupSlots     *semaphore.Weighted
}

// NewHandler validates options.
func NewHandler(options Options) (*Handler, error) {
	if options.Registry == nil || options.Describer == nil || options.CollectRuns == nil || options.Logger == nil || options.RunListing == nil || options.MaxListingBytes <= 0 {
		return nil, errors.New("admin options Registry, Describer, CollectRuns, Logger, RunListing and MaxListingBytes are required")
	}
	return &Handler{
		registry: options.Registry, describer: options.Describer, collectRuns: options.CollectRuns, ladder: options.Ladder, logger: options.Logger,
		derivePassphrase: options.DerivePassphrase, lenders: options.Lenders, resolveSettings: options.ResolveSettings, getLatencyMode: options.GetLatencyMode,
		runListing: options.RunListing, listingBytes: semaphore.NewWeighted(options.MaxListingBytes), maxListingBytes: options.MaxListingBytes,
		backupSlots: semaphore.NewWeighted(maxBackupCount), bulkBytes: semaphore.NewWeighted(max(maxBulkBytes, options.MaxRestoreBytes)),
		maxRestoreBytes: max(maxBulkBodySize, options.MaxRestoreBytes),
	}, nil
}

// route returns the status and the JSON body of a success, which may be a listing. A versionedBody also counts beside an error.
type route func(r *http.Request) (status int, body any, err error)

// RegisterRoutes registers the routes, each behind requireRole.
func (h *Handler) RegisterRoutes(router httpapi.Router) {
	h.registerExports(router)
	for pattern, serve := range map[string]route{
		"GET /v1/channels":                            h.listChannels,
		"PUT /v1/channels/{channel}":                  h.putChannel,
		"GET /v1/channels/{channel}":                  h.getChannel,
		"GET /v1/channels/{channel}/history":          h.getChannelHistory,
		"DELETE /v1/channels/{channel}":               h.deleteChannel,
		"POST /v1/channels/{channel}/rotate-key":      h.rotateKey,
		"POST /v1/channels/{channel}/playback-tokens": h.createPlaybackToken,
		"GET /v1/signing-keys":                        h.listSigningKeys,
		"POST /v1/signing-keys":                       h.createSigningKey,
		"DELETE /v1/signing-keys/{id}":                h.revokeSigningKey,
		"GET /v1/channels/{channel}/recordings":       h.listArchive(catalog.KindRecording),
		"GET /v1/channels/{channel}/clips":            h.listArchive(catalog.KindClip),
		"GET /v1/channels/{channel}/evidence":         h.listArchive(catalog.KindEvidence),
		"POST /v1/channels/{channel}/clips":           h.createClip,
		"GET /v1/recordings/{id}":                     h.getRecording,
		"DELETE /v1/recordings/{id}":                  h.deleteRecording,
		"PUT /v1/viewers":                             h.updateViewers,
		"GET /v1/ladders":                             h.listLadders,
		"GET /v1/ladders/{name}":                      h.getLadder,
		"PUT /v1/ladders/{name}":                      h.putLadder,
		"DELETE /v1/ladders/{name}":                   h.deleteLadder,
		"GET /v1/pools":                               h.listPools,
		"GET /v1/pools/{pool}":                        h.getPool,
		"PUT /v1/pools/{pool}":                        h.putPool,
		healthPattern:                                 h.getChannelHealth,
		usagePattern:                                  h.getPoolUsage,
		"GET /v1/workers":                             h.listWorkers,
		"GET /v1/tokens":                              h.listTokens,
		"POST /v1/tokens":                             h.createToken,
		"DELETE /v1/tokens/{id}":                      h.revokeToken,
		"POST /v1/revocations":                        h.addRevocations,
		"GET /v1/settings":                            h.getSettings,
		"PUT /v1/settings":                            h.putSettings,
		"GET /v1/archive/orphans":                     h.listOrphans,
		backupPattern:                                 h.createBackup,
		restorePattern:                                h.restoreBackup,
	} {
		handle := func(w http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(responseTimeout)) // Fails only without a connection.
			if pattern == backupPattern || pattern == restorePattern {
				w = extendDeadlines(w, r)
			}
			if err := validateQuery(r, writeParameters[pattern]); err != nil {
				WriteError(w, err)
				return
			}
			if r.ContentLength < 0 || r.ContentLength > maxBodySize {
				budgeted := &budgetedBody{ReadCloser: r.Body, budget: h.bulkBytes}
				r.Body = budgeted
				defer budgeted.releaseBytes()
			}
			status, body, err := serve(r)
			if versioned, hasVersion := body.(versionedBody); hasVersion {
				SetETag(w, versioned.version)
				body = versioned.body
			}
			switch buildBody, isListing := body.(listing); {
			case err != nil:
				WriteError(w, err)
			case isListing:
				h.writeListing(w, r, status, buildBody)
			case pattern == backupPattern:
				writeBackup(w, body.(backupFile))
			case status == http.StatusNoContent:
				w.WriteHeader(status)
			default:
				httpapi.WriteJSON(w, status, body)
			}
		}
		if pattern == backupPattern {
			handle = h.limitBackups(handle)
		}
		if handle = h.requireRole(pattern, handle); pattern == healthPattern {
			handle = allowAnyOrigin(handle)
		}
		router.HandleFunc(pattern, handle)
	}
}

// RequireAdmin calls next only for a request with a valid admin token. A valid token is accepted without a quorum.
func (h *Handler) RequireAdmin(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		secret := httpapi.GetBearerToken(r)
		err := h.registry.AuthenticateAdmin(r.Context(), secret)
		if errors.Is(err, registry.ErrInvalidToken) && h.registry.IsReadToken(secret) {
			err = fmt.Errorf("%w: this route needs an admin token, not a read token", registry.ErrForbidden)
		}
		if h.registry.IsSeedPending() {
			w.Header().Set(seedHeader, "pending")
		}
		if err != nil {
			WriteError(w, err)
		} else {
			next(w, r.WithContext(registry.WithCaller(r.Context(), secret)))
		}
	}
}

// RequireCurrentAdmin is RequireAdmin for a change outside the registry. It needs a quorum.
func (h *Handler) RequireCurrentAdmin(next http.HandlerFunc) http.HandlerFunc {
	return h.RequireAdmin(func(w http.ResponseWriter, r *http.Request) {
		if err := DiscardBody(r); err != nil {
			WriteError(w, err)
		} else if err := h.registry.ConfirmCaller(r.Context()); err != nil {
			WriteError(w, err)
		} else {
			next(w, r)
		}
	})
}

// logChange records an administrative change with the ID of the token that made it.
func (h *Handler) logChange(r *http.Request, message string, attributes ...any) {
	h.logger.Info(message, append(attributes, "admin_token_id", registry.ComputeTokenID(httpapi.GetBearerToken(r)))...)
}

// WriteError answers with the HTTP status that corresponds to err.
func WriteError(w http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	if tooLarge, found := errors.AsType[*http.MaxBytesError](err); found {
		status, err = http.StatusRequestEntityTooLarge, fmt.Errorf("request body exceeds %d bytes", tooLarge.Limit)
	}
	switch {
	case errors.Is(err, registry.ErrInvalidToken):
		w.Header().Set("WWW-Authenticate", "Bearer")
		status, err = http.StatusUnauthorized, fmt.Errorf("admin %w", err)
	case errors.Is(err, registry.ErrForbidden):
		status = http.StatusForbidden
	case errors.Is(err, errBackupTooLarge):
		status = http.StatusRequestEntityTooLarge
	case errors.Is(err, archive.ErrTooManyExports):
		w.Header().Set("Retry-After", "1")
	case errors.Is(err, errBodyTimeout):
		status = http.StatusRequestTimeout
	case errors.Is(err, registry.ErrInvalidArgument), errors.Is(err, archive.ErrInvalidArgument):
		status = http.StatusBadRequest
	case errors.Is(err, registry.ErrNotFound), errors.Is(err, channel.ErrNotFound), errors.Is(err, archive.ErrNotFound):
		status = http.StatusNotFound
	case errors.Is(err, registry.ErrConflict), errors.Is(err, archive.ErrConflict):
		status = http.StatusConflict
	case errors.Is(err, registry.ErrPreconditionFailed):
		status = http.StatusPreconditionFailed
	case errors.Is(err, registry.ErrPreconditionRequired):
		status = http.StatusPreconditionRequired
	}
	httpapi.WriteError(w, status, err)
}
