package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"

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
	query := r.URL.Query()
	options := registry.RestoreOptions{OnConflict: cmp.Or(registry.ConflictPolicy(query.Get("on_conflict")), registry.ConflictFail)}
	if options.SkipsDeleted, err = strconv.ParseBool(cmp.Or(query.Get("skip_deleted"), "false")); err != nil {
		return 0, nil, fmt.Errorf("%w: skip_deleted is %.80q, expected true or false", registry.ErrInvalidArgument, query.Get("skip_deleted"))
	}
	result, err := h.registry.Restore(r.Context(), backup, options)
	if err == nil {
		h.logChange(r, "backup restored", "created", result.Created, "overwritten", result.Overwritten, "skipped", result.Skipped)
	}
	return http.StatusOK, result, err
}
