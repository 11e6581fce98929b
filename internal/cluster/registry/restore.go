package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// ConflictPolicy decides about a channel or pool that exists with other settings than in the backup.
type ConflictPolicy string

// Conflict policies.
const (
	ConflictFail      ConflictPolicy = "fail"
	ConflictSkip      ConflictPolicy = "skip"
	ConflictOverwrite ConflictPolicy = "overwrite"
)

// RestoreOptions decides about the entries of a backup that the registry has changed since.
type RestoreOptions struct {
	OnConflict ConflictPolicy
	// RevivesDeleted creates deleted channels again, with their old keys. Otherwise a channel that has a tombstone
	// is skipped, and one whose tombstone may have expired is a conflict.
	RevivesDeleted bool
	// ReplacesOriginal is the operator's confirmation that the backup's cluster no longer runs. The registry ignores it.
	ReplacesOriginal bool
	// Precondition, unless nil, is needed to loosen access. Its version is from GetVersion, and no later write is undone that way.
	Precondition *Precondition
}

// RestoreResult counts the channels, pools and tokens of a backup by what happened to them.
type RestoreResult struct {
	Created     int `json:"created"`
	Unchanged   int `json:"unchanged"`
	Skipped     int `json:"skipped"`
	Overwritten int `json:"overwritten"`
}

// Restore adds the backup's contents, and deletes only what restoreDeletion does. It checks the whole backup first, so an
// invalid backup or a conflict changes nothing. It commits in batches, and can be repeated after an
// interruption. A token that is revoked in the registry, in the backup or by AddRevocations ends up revoked.
func (r *Registry) Restore(ctx context.Context, backup Backup, options RestoreOptions) (RestoreResult, error) {
	if !slices.Contains([]ConflictPolicy{ConflictFail, ConflictSkip, ConflictOverwrite}, options.OnConflict) {
		return RestoreResult{}, fmt.Errorf("%w: on_conflict is %.80q, expected fail, skip or overwrite", ErrInvalidArgument, options.OnConflict)
	}
	if err := cmp.Or(backup.validate(), backup.validatePlaybackIDs(), backup.validateOrigins(), r.checkSpace()); err != nil {
		return RestoreResult{}, err
	}
	steps, err := r.planKeyRestore(backup.SigningKeys)
	if err != nil {
		return RestoreResult{}, err
	}
	// The plan of the settings depends on the current ones.
	settingsSteps, err := readCurrent(ctx, r, func() ([]func(*restoration), error) { return r.planSettingsRestore(backup) })
	if err != nil {
		return RestoreResult{}, err
	}
	steps = append(steps, settingsSteps...)
	// Ladders precede their channels. Like a running cluster, a restored one keeps a ladder whatever the default one has become.
	ladderSteps, err := r.mirror.ladders.planRestore(r, "ladders", backup.Ladders)
	if err != nil {
		return RestoreResult{}, err
	}
	steps = append(steps, ladderSteps...)
	plan := restorePlan{RestoreOptions: options, nonce: rand.Text(), savedChannels: map[string]ChannelSettings{}, backup: backup, storesOrigins: r.HasBackupExtensions()}
	// Pools come first, so that a repeated restore, which finds channels, has no seeded pool left to replace.
	for _, pool := range backup.Pools {
		steps = append(steps, func(s *restoration) { s.restorePool(pool) })
	}
	for _, name := range slices.Sorted(maps.Keys(backup.DeletedChannels)) { // This frees their keys for other channels.
		steps = append(steps, func(s *restoration) { s.restoreDeletion(name, backup.DeletedChannels[name]) })
	}
	for _, settings := range backup.Channels {
		settings.Features = settings.Normalize()
		if err := r.checkFeatures(settings.Features); err != nil {
			return RestoreResult{}, fmt.Errorf("channel %q: %w", settings.Name, err)
		}
		plan.savedChannels[settings.Name] = settings
		steps = append(steps, func(s *restoration) { s.restoreChannel(settings) })
	}
	var finalSteps []func(*restoration)
	for _, record := range backup.Tokens {
		if err := r.checkRole(record.Role); err != nil {
			return RestoreResult{}, err
		}
		step := func(s *restoration) { s.restoreToken(*record) }
		if getCaller(ctx) == record.Hash {
			finalSteps = append(finalSteps, step) // The backup may revoke the caller's token.
		} else {
			steps = append(steps, step)
		}
	}
	steps = append(steps, finalSteps...)
	result := RestoreResult{}
	if _, err := readCurrent(ctx, r, func() (RestoreResult, error) {
		plan.isUnused = r.CountChannels().Total == 0
		plan.mayLackTombstones = r.mirror.mayLackTombstonesSince(backup.CreatedAt)
		var throttle monotonic.Throttle // Each commit checks its steps again, so this run needs no single revision.
		return runRestoreSteps(newDraft(r.mirror), steps, plan, result, func() { r.mirror.countReadStep(&throttle) })
	}); err != nil {
		return result, err
	}
	for chunk := range slices.Chunk(steps, maxBatchKeyCount/keysPerChannelWrite) {
		total, err := commitWrite(ctx, r, keysPerChannelWrite*len(chunk), func(d *draft) (RestoreResult, error) {
			return runRestoreSteps(d, chunk, plan, result, func() {})
		})
		if err != nil {
			return result, fmt.Errorf("restore is incomplete and can be repeated: %w", err)
		}
		result = total
	}
	return result, nil
}

// restorePlan is what the batches of one restore share.
type restorePlan struct {
	RestoreOptions
	nonce         string
	savedChannels map[string]ChannelSettings // Normalized, by name.
	backup        Backup
	storesOrigins bool
	isUnused      bool // The registry had no channel.
	// mayLackTombstones says that an unknown channel may have been deleted since the backup.
	mayLackTombstones bool
}

// mayLackTombstonesSince reports whether a channel may have been deleted after instant, and its tombstone
// has expired. A cluster is no older than its tokens. A list of channels to import has the zero instant.
func (m *mirror) mayLackTombstonesSince(instant time.Time) bool {
	now := m.getTime()
	isOld := func(record *token) bool { return now.Sub(record.CreatedAt) > tombstoneLifetime }
	return !instant.IsZero() && now.Sub(instant) > tombstoneLifetime && (m.adminTokens.containsRecord(isOld) || m.tokens.containsRecord(isOld))
}

// getInterimKeyHash matches no stream key. A channel has it from the loss of its key to another until its own restoration.
func (p restorePlan) getInterimKeyHash(name string) string { return hashSecret(p.nonce + "/" + name) }

type restoration struct {
	*draft
	restorePlan
	result    RestoreResult
	conflicts []string
	refusal   error // Of the precondition.
}

// runRestoreSteps adds to counts. After a conflict the draft still holds the other steps' writes,
// each of which is valid by itself.
func runRestoreSteps(d *draft, steps []func(*restoration), plan restorePlan, counts RestoreResult, afterStep func()) (RestoreResult, error) {
	s := restoration{draft: d, restorePlan: plan, result: counts}
	for _, step := range steps {
		step(&s)
		afterStep()
	}
	if len(s.conflicts) > 0 {
		examples := strings.Join(s.conflicts[:min(len(s.conflicts), 5)], "; ")
		return counts, fmt.Errorf("%w in %d entries, with on_conflict=%s: %s", ErrConflict, len(s.conflicts), s.OnConflict, examples)
	}
	if s.refusal != nil {
		return counts, s.refusal
	}
	return s.result, nil
}

// GetVersion returns, from memory, a version that no record exceeds, and that each later write does.
func (r *Registry) GetVersion() Version {
	r.mirror.mutex.RLock()
	defer r.mirror.mutex.RUnlock()
	return Version(r.mirror.revisions[headKey] * versionsPerRevision)
}

// mayLoosen reports whether the precondition allows action on a record with version. A restore may be delayed like any write.
func (s *restoration) mayLoosen(action string, version Version) bool {
	switch p := s.Precondition; {
	case p == nil || p.RequiresPresence || slices.ContainsFunc(p.Versions, func(seen Version) bool { return version <= seen }):
		return true
	case p.Versions == nil:
		s.refusal = fmt.Errorf("%w: to %s, repeat the restore with this response's ETag in If-Match", ErrPreconditionRequired, action)
	default:
		s.refusal = fmt.Errorf("%w: the restore would %s, which has changed since the ETag in If-Match", ErrPreconditionFailed, action)
	}
	return false
}

// decideWrite counts one entry and reports whether to store it. An equal one is stored too, which raises its version.
func (s *restoration) decideWrite(entry string, exists, isEqual bool) bool {
	switch {
	case !exists:
		s.result.Created++
	case isEqual:
		s.result.Unchanged++
	case s.OnConflict == ConflictOverwrite:
		s.result.Overwritten++
	default:
		s.recordConflict(entry + " exists with other settings")
		return false
	}
	return true
}

func (s *restoration) recordConflict(description string) {
	if s.OnConflict == ConflictSkip {
		s.result.Skipped++
	} else {
		s.conflicts = append(s.conflicts, description)
	}
}

func (s *restoration) restoreChannel(settings ChannelSettings) {
	existing := s.channels.getDrafted(s.draft, settings.Name)
	if !s.RevivesDeleted && existing != nil && !existing.exists() {
		s.result.Skipped++
		return
	}
	if !s.RevivesDeleted && existing == nil && s.mayLackTombstones {
		s.recordConflict("channel " + settings.Name + " may have been deleted since the backup, and needs skip_deleted=false (--revive)")
		return
	}
	// releaseKey has made these checks for a channel with an interim key.
	if (existing == nil || existing.KeyHash != s.getInterimKeyHash(settings.Name)) && !s.mayReplaceChannel(existing, settings) {
		return
	}
	if s.checkLadder(settings.Ladder) != nil {
		s.recordConflict("channel " + settings.Name + " has the unknown ladder " + settings.Ladder)
		return
	}
	if s.isKeyTaken(settings) && !s.releaseKey(settings.KeyHash) {
		if s.refusal == nil {
			s.recordConflict("the stream key of channel " + settings.Name + " belongs to another channel")
		}
		return
	}
	if existing.exists() {
		settings.Viewers = existing.Viewers // The backup's count is outdated, and no conflict.
	}
	if s.decideWrite("channel "+settings.Name, existing.exists(), existing.exists() && existing.ChannelSettings == settings) {
		record := *s.replaceChannel(existing, settings)
		// An origin from a key does not replace a real one.
		if origin := s.backup.getOrigin(settings); s.storesOrigins && origin != record.getOrigin() && (!existing.exists() || !strings.HasPrefix(origin, keyOriginPrefix)) {
			record.Origin = origin
			s.channels.putDrafted(s.draft, record.Name, record)
		}
		s.restoreFormerIDs(record)
	}
}

// mayReplaceChannel records why settings must not replace existing, which may be nil or a tombstone. decideWrite handles the other conflicts.
func (s *restoration) mayReplaceChannel(existing *channelRecord, settings ChannelSettings) bool {
	if existing.exists() && s.OnConflict != ConflictOverwrite {
		return true
	} else if description := s.describeOtherChannel(settings, existing); description != "" {
		s.recordConflict(description)
		return false
	}
	action := describeGuardedChange(existing, settings, false)
	return action == "" || s.mayLoosen(action+" "+describeChannel(settings.Name), existing.Version)
}

func (s *restoration) replaceChannel(existing *channelRecord, settings ChannelSettings) *channelRecord {
	return s.putChannel(settings, s.createStamp(existing.getStamp(), ""))
}

// releaseKey takes a stream key from its channel, if the restore will overwrite that channel.
func (s *restoration) releaseKey(keyHash string) bool {
	name := *s.keyOwners.getDrafted(s.draft, keyHash)
	owner := s.channels.getDrafted(s.draft, name)
	if s.OnConflict != ConflictOverwrite || s.savedChannels[name].KeyHash == "" || !owner.exists() {
		return false
	} else if !s.mayReplaceChannel(owner, s.savedChannels[name]) {
		return false
	}
	settings := owner.ChannelSettings
	settings.KeyHash = s.getInterimKeyHash(name)
	s.replaceChannel(owner, settings)
	return true
}

func (s *restoration) restorePool(pool Pool) {
	existing := s.pools.getDrafted(s.draft, pool.Name)
	isEqual := existing != nil && existing.Pool == pool
	if s.OnConflict == ConflictOverwrite && existing != nil && existing.Disabled && !pool.Disabled && !s.mayLoosen("enable pool "+pool.Name, existing.Version) {
		return
	}
	if s.decideWrite("pool "+pool.Name, isEqual || existing != nil && (!s.isUnused || !s.isSeededPool(existing.Pool)), isEqual) {
		s.putPool(pool, "")
	}
}

// isSeededPool reports whether the pool is unchanged since the commit that stored a configured join token.
// No operator has chosen its setting, so it is no conflict in an unused cluster.
func (m *mirror) isSeededPool(pool Pool) bool {
	if pool != (Pool{Name: DefaultPool}) {
		return false
	}
	revision := m.revisions[m.pools.prefix+pool.Name]
	for record := range m.tokens.iterate() {
		if record.Description == seedDescription && m.revisions[m.tokens.prefix+record.Hash] == revision {
			return true
		}
	}
	return false
}

func (s *restoration) restoreToken(record token) {
	switch existing := s.tokens.getDrafted(s.draft, record.Hash); {
	case !s.rebindScope(&record) && record.RevokedAt.IsZero():
		s.result.Skipped++
		return
	case existing == nil:
		s.result.Created++
	case existing.RevokedAt.IsZero() && (!record.RevokedAt.IsZero() || existing.isSeedOf(record) || existing.ChannelID != record.ChannelID):
		s.result.Overwritten++
	default:
		s.result.Unchanged++
		return
	}
	s.putToken(record)
}

// isSeedOf reports whether t came from a file of the configuration, and so lacks the expiry, pool or
// description with which saved was created.
func (t *token) isSeedOf(saved token) bool {
	return t.Description == seedDescription && saved.Description != seedDescription
}
