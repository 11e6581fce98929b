package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/catalog"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/operations/usage"
)

const (
	backupPattern  = "GET /v1/backup"
	restorePattern = "POST /v1/restore"
	webhookURLKey  = "webhook.url"
	decodeCostKey  = "encoder.synthetic.decode_cost"
)

var errBackupTooLarge = errors.New("the backup exceeds this server's limit")

// catalogBackup lets backupFile embed two types of one name.
type catalogBackup = archive.Backup

// backupFile is the body of GET /v1/backup and POST /v1/restore.
type backupFile struct {
	registry.Backup
	catalogBackup
	Usage []usage.Day `json:"usage,omitempty"`
}

// RestoreResult counts a backup's entries by what happened to them. Usage is not counted.
type RestoreResult struct {
	registry.RestoreResult
	// Recordings is the part of the counts that is for recordings, clips and evidence.
	Recordings registry.RestoreResult `json:"recordings,omitzero"`
	// Warnings say what was not restored, or differs from the original, and what to do about it.
	Warnings []string `json:"warnings,omitempty"`
}

func (r *RestoreResult) addRecordings(counts registry.RestoreResult) {
	for _, total := range []*registry.RestoreResult{&r.RestoreResult, &r.Recordings} {
		total.Created, total.Unchanged = total.Created+counts.Created, total.Unchanged+counts.Unchanged
		total.Skipped, total.Overwritten = total.Skipped+counts.Skipped, total.Overwritten+counts.Overwritten
	}
}

func (r *RestoreResult) warnIf(condition bool, format string, arguments ...any) {
	if condition {
		r.Warnings = append(r.Warnings, fmt.Sprintf(format, arguments...))
	}
}

func (h *Handler) createBackup(r *http.Request) (int, any, error) {
	backup, err := h.registry.CreateBackup(r.Context())
	file := backupFile{Backup: backup}
	if err == nil && backup.Settings[webhookURLKey] == "" {
		err = h.addWithheldURL(r.Context(), &file.Backup)
	}
	if err == nil && h.archive != nil {
		file.catalogBackup, err = h.archive.CreateBackup(r.Context())
	}
	if !h.registry.HasBackupExtensions() {
		file.Deleted, file.Unfinished, file.UnverifiedBans = nil, nil, nil
		file.removeImpliedSignedMarks()
	} else if err == nil && h.lenders != nil {
		pools := make([]string, len(backup.Pools))
		for index, pool := range backup.Pools {
			pools[index] = pool.Name
		}
		file.Usage, err = h.lenders.CreateBackup(r.Context(), pools)
	}
	return http.StatusOK, file, err
}

// addWithheldURL keeps the original's webhook.url in the backups of a cluster that has not replaced that yet.
func (h *Handler) addWithheldURL(ctx context.Context, backup *registry.Backup) error {
	url, err := h.registry.ReadWithheldSetting(ctx, webhookURLKey)
	if url != "" && !h.registry.HasTextSetting(webhookURLKey) {
		settings := registry.Settings{}
		maps.Copy(settings, backup.Settings)
		settings[webhookURLKey], backup.Settings = url, settings
	}
	return err
}

// removeImpliedSignedMarks leaves the marks that a restore cannot take from the channel's policy. Release 0.4
// refuses a backup with one, but would make that item public.
func (f *backupFile) removeImpliedSignedMarks() {
	isSigned := f.mapSignedChannels()
	for index, item := range f.Recordings {
		if item.IsSigned && (item.Kind == catalog.KindEvidence || isSigned[item.ChannelName]) {
			f.Recordings[index] = new(*item)
			f.Recordings[index].IsSigned = false
		}
	}
}

func (f *backupFile) mapSignedChannels() map[string]bool {
	isSigned := map[string]bool{}
	for _, saved := range f.Channels {
		isSigned[saved.Name] = saved.IsSigned()
	}
	return isSigned
}

// validateLists checks what a client may send in several requests.
func (f *backupFile) validateLists() error {
	if err := usage.ValidateBackup(f.Usage); err != nil {
		return fmt.Errorf("%w: %w", registry.ErrInvalidArgument, err)
	}
	return f.Validate()
}

func parseRestoreOptions(r *http.Request) (options registry.RestoreOptions, _ error) {
	options.OnConflict = cmp.Or(registry.ConflictPolicy(r.URL.Query().Get("on_conflict")), registry.ConflictFail)
	skipsDeleted, skipErr := parseFlag(r, "skip_deleted")
	options.RevivesDeleted = r.URL.Query().Has("skip_deleted") && !skipsDeleted
	replacesOriginal, replaceErr := parseFlag(r, "replaces_original")
	options.ReplacesOriginal = replacesOriginal
	precondition, err := ParsePrecondition(r)
	options.Precondition = &precondition
	return options, cmp.Or(skipErr, replaceErr, err)
}

func (h *Handler) restoreBackup(r *http.Request) (int, any, error) {
	ctx := r.Context()
	backup, err := decodeBody[backupFile](r, h.maxRestoreBytes)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		err = fmt.Errorf("%w of %d bytes; raise limits.memory, since the servers could not hold its channels and tokens", errBackupTooLarge, h.maxRestoreBytes)
	} else if err == nil {
		err = backup.validateLists()
	}
	if err != nil {
		return 0, nil, err
	}
	options, err := parseRestoreOptions(r)
	if err != nil {
		return 0, nil, err
	}
	var archiveErr error // It is reported last, because broadcasts need no archive.
	if h.archive != nil {
		if err := h.archive.CheckBackup(ctx, backup.catalogBackup); !errors.Is(err, archive.ErrConflict) {
			archiveErr = err
		} else if options.OnConflict != registry.ConflictSkip {
			return 0, nil, err
		}
	}
	var result RestoreResult
	if cost, err := strconv.ParseFloat(backup.Settings[decodeCostKey], 64); err == nil && !(cost >= 0 && cost <= synthetic.MaxDecodeCost) {
		delete(backup.Settings, decodeCostKey) // Release 0.4 stored any number, and servers now ignore this one.
		result.warnIf(true, "The setting %s was not restored: it is %v, expected 0 to %d.", decodeCostKey, cost, synthetic.MaxDecodeCost)
	}
	var withheldURL string
	hasOtherSecrets := h.registry.HasOtherSecrets(ctx, backup.Backup)
	result.warnIf(hasOtherSecrets && len(backup.Channels) > 0, "The backup is from a cluster with other secrets. Unless cluster.secret is the same, every SRT passphrase has changed. "+
		"To keep them, stop all servers and start them with the original's cluster.secret; otherwise 'sparecast channel rotate-key' gives a broadcaster a new one.")
	if options.ReplacesOriginal {
		if withheldURL, err = h.registry.ReadWithheldSetting(ctx, webhookURLKey); err != nil {
			return 0, nil, err
		}
	} else if hasOtherSecrets || !h.registry.HasTextSetting(webhookURLKey) { // A copy with the original's secrets looks like the emptied original.
		withheldURL = backup.Settings[webhookURLKey]
	}
	if backup.Settings[webhookURLKey] == withheldURL {
		delete(backup.Settings, webhookURLKey)
	}
	if result.RestoreResult, err = h.registry.Restore(ctx, backup.Backup, options); errors.Is(err, registry.ErrPreconditionRequired) {
		return 0, versionedBody{version: h.registry.GetVersion()}, err
	} else if err != nil {
		return 0, nil, err
	}
	if err := h.restoreWithheldURL(ctx, withheldURL, options, &result); err != nil {
		return 0, nil, fmt.Errorf("the channels are restored, but not %s; a repeated restore continues: %w", webhookURLKey, err)
	}
	ladderNames := h.registry.ListOversizedLadders(backup.Backup)
	result.warnIf(len(ladderNames) > 0, "The lowest rendition of the ladders %q is larger than the default ladder's, and is never shed. 'sparecast ladder put' can reduce it.", ladderNames)
	if h.lenders != nil {
		err = h.lenders.RestoreBackup(ctx, backup.Usage)
	}
	if h.archive != nil {
		err = cmp.Or(err, h.restoreRecordings(ctx, &backup, options, &result), archiveErr)
	}
	if err != nil {
		return 0, nil, fmt.Errorf("the channels are restored, but not all recordings and usage; a repeated restore continues: %w", err)
	}
	isEarlierFormat := len(backup.Tokens) > 0 && backup.SecretFingerprint == "" && h.lenders != nil
	result.warnIf(isEarlierFormat && result.Created > 0, "The backup has an earlier release's format. It lacks the pools' usage, and an archive.retention_days that a configuration file had set.")
	h.logChange(r, "backup restored", "created", result.Created, "overwritten", result.Overwritten, "skipped", result.Skipped,
		"replaces_original", options.ReplacesOriginal, "warnings", result.Warnings)
	return http.StatusOK, result, nil
}

// restoreWithheldURL keeps the original's webhook.url from applying until this cluster replaces that.
func (h *Handler) restoreWithheldURL(ctx context.Context, url string, options registry.RestoreOptions, result *RestoreResult) error {
	if url == "" {
		return nil
	} else if !options.ReplacesOriginal {
		result.warnIf(true, "The setting %s was not restored, so that a rehearsal sends no event to the original's receiver. "+
			"If this cluster replaces the original, 'sparecast restore --replace-original' sets it.", webhookURLKey)
		return h.registry.WithholdSetting(ctx, webhookURLKey, url)
	}
	isApplied, err := h.registry.ApplyWithheldSetting(ctx, webhookURLKey)
	if errors.Is(err, registry.ErrInvalidArgument) {
		result.warnIf(true, "The original's %s was not set: %v. Correct that, and repeat 'sparecast restore --replace-original'.", webhookURLKey, err)
		return nil
	}
	result.warnIf(err == nil && !isApplied, "The original's %s was not set, because this cluster has another.", webhookURLKey)
	return err
}

// restoreRecordings skips those of a channel that is not known to be the backup's. It may be another broadcaster's, and public.
func (h *Handler) restoreRecordings(ctx context.Context, backup *backupFile, options registry.RestoreOptions, result *RestoreResult) (err error) {
	archiveOptions, isSigned := archive.RestoreOptions{RevivesDeleted: options.RevivesDeleted}, backup.mapSignedChannels()
	if len(backup.Channels) > 0 { // A backup without channels supersedes none.
		archiveOptions.CreatedAt = backup.CreatedAt
	}
	for _, item := range backup.Recordings { // Release 0.4 marked none.
		item.IsSigned = item.IsSigned || isSigned[item.ChannelName]
	}
	if archiveOptions.ChannelIDs, err = h.registry.MatchChannels(ctx, backup.Backup); err != nil {
		return err
	}
	counts, err := h.archive.RestoreBackup(ctx, backup.catalogBackup, archiveOptions)
	if err == nil && options.ReplacesOriginal {
		err = h.archive.ConfirmReplacement(ctx)
	}
	result.addRecordings(registry.RestoreResult{
		Created: counts.Created, Unchanged: counts.Unchanged, Overwritten: counts.Merged,
		Skipped: counts.Deleted + counts.WithoutChannel + counts.WithoutFiles + counts.Superseded + counts.InProgress + counts.Unverified,
	})
	result.warnIf(counts.WithoutChannel > 0, "Recordings were skipped because their channel is missing, was deleted, or is not the backup's channel of that name.")
	result.warnIf(counts.WithoutFiles > 0, "Recordings were skipped because the archive lacks their files. They were purged or still in the spool, or archive.url is not the original's.")
	result.warnIf(counts.Superseded > 0, "Recordings were skipped because a newer backup that was restored lacks them, so they may have been deleted. --revive adds them.")
	result.warnIf(len(backup.UnverifiedBans) > 0, UnverifiedBansFormat, backup.UnverifiedBans)
	result.warnIf(counts.InProgress > 0, "Recordings were skipped because this cluster has not yet ended them. Repeat the restore once they are ready.")
	result.warnIf(counts.Created > 0 && !options.ReplacesOriginal, "%s", replacementAdvice)
	result.warnIf(counts.Unfinished > 0,
		"%d recordings were in progress at the backup, which cannot restore them. A later backup has those that have ended.", counts.Unfinished)
	if h.resolveSettings != nil && backup.RetentionDays != nil {
		days := h.resolveSettings(h.registry.GetSettings().Value)[registry.RetentionDaysKey]
		result.warnIf(days != *backup.RetentionDays, "%s is %v, and was %d in the original.", registry.RetentionDaysKey, days, *backup.RetentionDays)
	}
	return err
}

// UnverifiedBansFormat takes archive.Backup.UnverifiedBans.
const UnverifiedBansFormat = "The shards of the channels %q did not answer during the backup, so it marks the recordings and clips that a ban may cover with ban_unverified, " +
	"and a restore skips them. Take another backup, or remove that field from the entries that viewers may see, and restore the file again."

// replacementAdvice is in the result of a restore, and in the status.
const replacementAdvice = "No restored recording is purged, even if it expires or is deleted, because the original cluster may still use its files. " +
	"If this cluster replaces the original, check archive.retention_days and run 'sparecast restore --replace-original'."

func (h *Handler) listOrphans(r *http.Request) (int, any, error) {
	if h.archive == nil {
		return http.StatusOK, archive.OrphanPage{Directories: []string{}}, nil
	}
	if err := h.registry.ConfirmCaller(r.Context()); err != nil {
		return 0, nil, err
	}
	page, err := h.archive.ListOrphans(r.Context(), r.URL.Query().Get("after"))
	return http.StatusOK, page, err
}

// IsWebhookWithheld reports, from memory, whether the cluster sends no events because a restore has withheld webhook.url.
func IsWebhookWithheld(r *registry.Registry) bool {
	return r.HasWithheldSetting(webhookURLKey) && !r.HasTextSetting(webhookURLKey)
}

func (d *diagnosis) checkWithheldWebhook() {
	if d.IsWebhookWithheld {
		d.addProblem(SeverityWarning, "Webhooks are off", "A restore has withheld %s, as for a rehearsal. If this cluster replaces the original, run 'sparecast restore --replace-original'.", webhookURLKey)
	}
}

// checkPurges reports what delays purges, which all servers share.
func (d *diagnosis) checkPurges() {
	for _, server := range d.Servers {
		if server.Archive == nil {
			continue
		}
		if server.Archive.AwaitsReplacement {
			d.addProblem(SeverityInfo, "Restored recordings are kept", "%s", replacementAdvice)
		}
		if at := server.Archive.ShorterRetentionAt; !at.IsZero() {
			d.addProblem(SeverityInfo, "Recordings will be purged", "From %s on, recordings older than archive.retention_days are purged. Raise it before then to keep them.", at.Format(time.RFC3339))
		}
		return
	}
}
