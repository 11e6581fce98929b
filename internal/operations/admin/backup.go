package admin

import (
	"cmp"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
)

func (h *Handler) createBackup(r *http.Request) (int, any, error) {
	backup, err := h.registry.CreateBackup(r.Context())
	file := backupFile{Backup: backup}
	if err == nil && h.archive != nil {
		file.Recordings, err = h.archive.CreateBackup(r.Context())
	}
	return http.StatusOK, file, err
}

func (h *Handler) restoreBackup(r *http.Request) (int, any, error) {
	backup, err := decodeBody[backupFile](r, maxBulkBodySize)
	if err == nil {
		err = archive.ValidateBackup(backup.Recordings)
	}
	if err != nil {
		return 0, nil, err
	}
	options := registry.RestoreOptions{OnConflict: cmp.Or(registry.ConflictPolicy(r.URL.Query().Get("on_conflict")), registry.ConflictFail)}
	skipsDeleted, err := parseFlag(r, "skip_deleted")
	if err != nil {
		return 0, nil, err
	}
	options.RevivesDeleted = r.URL.Query().Has("skip_deleted") && !skipsDeleted
	result, err := h.registry.Restore(r.Context(), backup.Backup, options)
	if err == nil && len(backup.Recordings) > 0 {
		err = h.restoreRecordings(r.Context(), &backup, &result)
	}
	if err == nil {
		h.logChange(r, "backup restored", "created", result.Created, "overwritten", result.Overwritten, "skipped", result.Skipped)
	}
	return http.StatusOK, result, err
}
