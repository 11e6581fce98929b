package admin

import (
	"cmp"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
)

func (h *Handler) createBackup(r *http.Request) (int, any, error) {
	backup, err := h.registry.CreateBackup(r.Context())
	return http.StatusOK, backup, err
}

func (h *Handler) restoreBackup(r *http.Request) (int, any, error) {
	backup, err := decodeBody[registry.Backup](r, maxBulkBodySize)
	if err != nil {
		return 0, nil, err
	}
	policy := cmp.Or(registry.ConflictPolicy(r.URL.Query().Get("on_conflict")), registry.ConflictFail)
	result, err := h.registry.Restore(r.Context(), backup, policy)
	if err == nil {
		h.logChange(r, "backup restored", "created", result.Created, "overwritten", result.Overwritten, "skipped", result.Skipped)
	}
	return http.StatusOK, result, err
}
