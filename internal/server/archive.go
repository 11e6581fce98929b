package server

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/archive/bucket"
	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
)

const (
	// spooledTime is five minutes of a tenth of the channels, as a time of all of them.
	spooledTime = 5 * time.Minute / 10
	// evidenceDivisor gives the evidence of bans a share of the disk beyond the spool's quota. It is within what admission leaves free.
	evidenceDivisor = 20
	// maxClipBytes leaves room for the index of its MP4 file below spool.MaxFileSize.
	maxClipBytes = 256 << 20
)

func (s *server) buildArchive() (err error) {
	options := archive.Options{
		GetRetention:        func() time.Duration { return time.Duration(s.getSettings().Archive.RetentionDays) * day },
		GetLiveRetention:    func() time.Duration { return s.getSettings().Retention },
		GetOldestCheckpoint: s.shards.GetOldestCheckpoint,
		// An MP4 file is built from a copy of the source, so clips take at most half of the heap.
		MaxUploadBytes: s.capacity.bufferBytes / 8, MaxClipBytes: min(maxClipBytes, s.capacity.heapBytes/4),
		MaxExportBytes: min(s.capacity.heapBytes, s.capacity.bufferBytes) / 8, IsSaturated: s.isSaturated,
		Store: s.metadata, Membership: s.membership, Clock: s.clock, Shards: s.shards, Owners: s.router, Registry: s.registry,
		Format: &s.format, IsExpired: s.replica.IsExpired, GetRevision: s.membership.GetRevision, PeerClient: s.peerClient, Logger: s.logger, Registerer: s.metrics,
	}
	if s.config.Archive.URL != "" && !s.config.MetadataOnly {
		location, err := bucket.ParseURL(s.config.Archive.URL)
		if err == nil {
			options.BucketURL = s.config.Archive.URL
			options.Bucket, err = bucket.Open(location, bucket.Options{CredentialsFile: s.config.Secrets.ArchiveCredentialsFile, DialContext: s.environment.DialContext})
		}
		if err != nil {
			return fmt.Errorf("archive.url: %w", err)
		}
	}
	directory, err := s.environment.OpenDirectory(filepath.Join(s.config.DataDirectory, "spool"))
	if err != nil {
		return fmt.Errorf("open the spool: %w", err)
	}
	s.spool, err = spool.Open(spool.Options{
		Directory: directory, MaxMemoryBytes: s.capacity.bufferBytes / 16, Membership: s.membership, Client: s.credentials.NewDataClient(), Logger: s.logger,
		IsDiskFailing: func() bool { return s.replica.GetStatus().Failing },
		GetQuota: func() spool.Quota {
			_, quota, _ := s.divideDisk() // It is 0 until the filesystem has reported its space.
			return quota
		},
	})
	if err != nil {
		return err
	}
	options.Spool, options.Live = s.spool, s.origin
	if s.archive, err = archive.New(options); err == nil {
		s.origin.SetArchive(s.archive)
		s.admin.SetArchive(s.archive)
	}
	return err
}

func (s *server) addSpoolCounts(status *replica.Status) {
	status.UnderReplicated += s.spool.CountUnderReplicated()
	status.Corruptions += s.spool.CountCorruptions()
}

// divideDisk returns the space of the object store, by which admission counts, and the spool's quota. Without
// an archive, the spool has only the evidence of bans, and admission counts what that has taken.
// So it does with evidence beyond the quota.
func (s *server) divideDisk() (storeBytes int64, quota spool.Quota, err error) {
	availableBytes, err := s.replica.MeasureAvailableBytes()
	if err != nil {
		return 0, quota, err
	}
	usedBytes := s.spool.GetUsedBytes()
	totalBytes := s.replica.GetStatus().DiskBytes + availableBytes + usedBytes
	if limit := int64(s.config.Storage.DiskLimit); limit > 0 {
		totalBytes = min(totalBytes, limit)
	}
	spoolBytes := int64(float64(totalBytes) * spooledTime.Seconds() / (spooledTime + computeStorageTime(s.getSettings())).Seconds())
	if limit := int64(s.config.Archive.SpoolLimit); limit > 0 {
		spoolBytes = min(limit, totalBytes/2)
	}
	if s.config.Archive.URL != "" {
		usedBytes = max(usedBytes, spoolBytes)
	}
	return max(1, totalBytes-usedBytes), spool.Quota{Bytes: spoolBytes, EvidenceBytes: totalBytes / evidenceDivisor}, nil
}
