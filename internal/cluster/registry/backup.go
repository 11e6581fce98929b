package registry

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
)

// BackupVersion is the latest format version of Backup. Version 2 added protected channels.
const BackupVersion = 2

// Backup is the registry at one revision. It holds hashes instead of secrets.
type Backup struct {
	Version   int               `json:"version"`
	CreatedAt time.Time         `json:"created_at"`
	Channels  []ChannelSettings `json:"channels"`
	Pools     []Pool            `json:"pools"`
	Tokens    []*token          `json:"tokens"`
	// The remaining fields need format version 4.
	SigningKeys []SigningKey `json:"signing_keys,omitempty"`
	Settings    Settings     `json:"settings,omitempty"`
	Ladders     []Ladder     `json:"ladders,omitempty"`
	// PlaybackIDs has, for each channel with signed media, the values of the claim channel_id that admit to it.
	PlaybackIDs map[string][]string `json:"playback_ids,omitempty"`

	// The remaining fields need format version 5.

	// ChannelOrigins identifies each channel, by its name.
	ChannelOrigins map[string]string `json:"channel_origins,omitempty"`
	// DeletedChannels has the ID of each channel that was deleted within tombstoneLifetime, by its name.
	DeletedChannels map[string]string `json:"deleted_channels,omitempty"`
	// RetentionDays is archive.retention_days in effect, also if a configuration file sets it.
	RetentionDays *int `json:"archive_retention_days,omitempty"`
	// SecretFingerprint tells whether a cluster has the same secret, and so derives the same SRT passphrases.
	SecretFingerprint string `json:"cluster_secret_fingerprint,omitempty"`
}

// CreateBackup returns the current registry.
func (r *Registry) CreateBackup(ctx context.Context) (Backup, error) {
	var channels *btree.BTreeG[indexEntry]
	var tokens []*token
	backup, err := readCurrent(ctx, r, func() (Backup, error) {
		all, _ := r.mirror.index.copyViews(OrderByName, false)
		channels = all.tree
		tokens = slices.Collect(r.mirror.tokens.iterate())
		backup := Backup{
			Version: BackupVersion, CreatedAt: r.GetTime().UTC().Truncate(time.Second),
			Pools: r.GetPools(), SigningKeys: r.mirror.listSigningKeys(), Settings: r.GetSettings().Value,
			Ladders: r.mirror.ladders.listValues(),
		}
		if r.HasBackupExtensions() {
			backup.ChannelOrigins, backup.SecretFingerprint = map[string]string{}, r.computeSecretFingerprint()
			backup.DeletedChannels = r.mirror.mapTombstoneIDs()
			if days, isKnown := r.getRetentionDays(backup.Settings); isKnown && r.options.HasArchive {
				backup.RetentionDays = &days
			}
		}
		return backup, nil
	})
	if err != nil {
		return backup, err
	}
	var throttle monotonic.Throttle
	backup.Tokens, backup.Channels = exportTokens(tokens, channels), make([]ChannelSettings, 0, channels.Len())
	channels.Scan(func(entry indexEntry) bool {
		throttle.CountStep()
		settings := entry.record.ChannelSettings
		settings.Viewers = r.mirror.getViewerCount(entry.record)
		backup.Channels = append(backup.Channels, settings)
		if backup.addPlaybackIDs(entry.record); backup.ChannelOrigins != nil {
			backup.ChannelOrigins[entry.Name] = entry.record.getOrigin()
		}
		return true
	})
	return backup, nil
}

// HasBackupExtensions reports whether every server accepts the fields that format version 5 added to a backup.
func (r *Registry) HasBackupExtensions() bool { return r.options.Format.GetVersion() >= 5 }

func (r *Registry) computeSecretFingerprint() string {
	if r.options.ClusterSecret == "" {
		return ""
	}
	mac := hmac.New(sha256.New, []byte(r.options.ClusterSecret))
	mac.Write([]byte("backup fingerprint"))
	return hex.EncodeToString(mac.Sum(nil)[:8])
}

// HasOtherSecrets reports whether backup is from a cluster that another 'sparecast init' has created. For a backup
// without a fingerprint, the sign is that it has tokens, but not the caller's.
func (r *Registry) HasOtherSecrets(ctx context.Context, backup Backup) bool {
	if backup.SecretFingerprint != "" {
		return backup.SecretFingerprint != r.computeSecretFingerprint()
	}
	caller := getCaller(ctx)
	return caller != "" && len(backup.Tokens) > 0 && !slices.ContainsFunc(backup.Tokens, func(saved *token) bool { return saved != nil && saved.Hash == caller })
}

var hashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

func (b Backup) validate() error {
	if b.Version < 1 || b.Version > BackupVersion {
		return fmt.Errorf("%w: backup version is %d, expected 1 to %d", ErrInvalidArgument, b.Version, BackupVersion)
	}
	seen := map[string]bool{}
	isRepeated := func(value string) bool {
		wasSeen := seen[value]
		seen[value] = true
		return wasSeen
	}
	for index, settings := range b.Channels {
		if err := settings.validate(); err != nil {
			return fmt.Errorf("channels[%d]: %w", index, err)
		}
		if isRepeated("channel "+settings.Name) || isRepeated("key "+settings.KeyHash) || !hashPattern.MatchString(settings.KeyHash) {
			return fmt.Errorf("%w: channel %q needs a unique name and a unique stream_key_sha256 of 64 hex digits", ErrInvalidArgument, settings.Name)
		}
	}
	for index, pool := range b.Pools {
		if err := validateName("pool", pool.Name); err != nil {
			return fmt.Errorf("pools[%d]: %w", index, err)
		}
		if isRepeated("pool " + pool.Name) {
			return fmt.Errorf("%w: pool %q is repeated", ErrInvalidArgument, pool.Name)
		}
	}
	for index, record := range b.Tokens {
		if record == nil || !hashPattern.MatchString(record.Hash) || record.ID != record.Hash[:tokenIDLength] || isRepeated("token "+record.Hash) {
			return fmt.Errorf("%w: tokens[%d] needs a unique sha256 of 64 hex digits that starts with its id", ErrInvalidArgument, index)
		}
		if err := record.validate(); err != nil {
			return fmt.Errorf("tokens[%d]: %w", index, err)
		}
	}
	return nil
}
