package archive

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pocket-arena/sparecast/internal/archive/catalog"
)

type metrics struct {
	archivedBytes, spooledBytes, lostFiles, corruptReads, purged prometheus.Counter
	completed                                                    map[catalog.Kind]prometheus.Counter
}

func newMetrics(s *Service) *metrics {
	factory := promauto.With(s.options.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "sparecast_archive_" + name, Help: help})
	}
	addGauge := func(name, help string, read func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sparecast_archive_" + name, Help: help}, func() float64 { return float64(read()) })
	}
	addGauge("recordings", "Recordings that this server is writing.", s.recordingCount.Load)
	addGauge("spool_bytes", "Size of this server's copies in the spool.", s.options.Spool.GetUsedBytes)
	addGauge("spool_limit_bytes", "This server's quota for the spool.", s.options.Spool.GetQuota)
	addFlag := func(name, help string, isSet func() bool) {
		addGauge(name, help, func() int64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addFlag("failing", "1 while this server's uploads to archive.url or its reads fail.", func() bool { return s.storage.getFailure() != "" })
	addFlag("purge_failing", "1 while this server's purges fail.", func() bool { return s.storage.purgeFailure.Load() != nil })
	written := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "sparecast_archive_written_bytes_total", Help: "Size of the files written to the archive, and to the spool instead.",
	}, []string{"destination"})
	completed := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "sparecast_archive_completed_total", Help: "Recordings, clips and evidence of bans that became ready.",
	}, []string{"kind"})
	m := &metrics{
		archivedBytes: written.WithLabelValues("archive"), spooledBytes: written.WithLabelValues("spool"),
		lostFiles:    newCounter("lost_segments_total", "Sources and renditions that expired before they were stored. Each is a gap in a recording."),
		corruptReads: newCounter("corrupt_reads_total", "Reads that failed because a stored file does not match its checksums."),
		purged:       newCounter("purged_total", "Recordings, clips and evidence of bans whose files were deleted."),
		completed:    map[catalog.Kind]prometheus.Counter{},
	}
	for _, kind := range []catalog.Kind{catalog.KindRecording, catalog.KindClip, catalog.KindEvidence} {
		m.completed[kind] = completed.WithLabelValues(string(kind))
	}
	return m
}

// Status is one server's view of the archive.
type Status struct {
	Recordings      int   `json:"recordings"` // That this server is writing.
	SpoolBytes      int64 `json:"spool_bytes"`
	SpoolLimitBytes int64 `json:"spool_limit_bytes"`
	// Error says why uploads or reads fail, while they do, and PurgeError why purges do.
	Error      string `json:"error,omitempty"`
	PurgeError string `json:"purge_error,omitempty"`
	// KeepsPurgedFiles is set if the bucket's versioning outlasts purges.
	KeepsPurgedFiles bool `json:"keeps_purged_files,omitempty"`
	// UnknownSpoolDirectories are some of those in the spool that belong to no item of the catalog.
	UnknownSpoolDirectories []string `json:"unknown_spool_directories,omitempty"`
	// FilesWithoutRoom counts the under-replicated spooled files that neither another spool nor the archive can take.
	FilesWithoutRoom int `json:"files_without_room,omitempty"`
	PurgeStatus
}

// GetStatus needs no quorum. It returns nil while there is neither an archive nor evidence.
func (s *Service) GetStatus() *Status {
	if s.options.Bucket == nil && s.options.Spool.GetUsedBytes() == 0 && s.storage.getFailure() == "" {
		return nil
	}
	status := &Status{
		Recordings: int(s.recordingCount.Load()), SpoolBytes: s.options.Spool.GetUsedBytes(), SpoolLimitBytes: s.options.Spool.GetQuota(),
		Error: s.storage.getFailure(), PurgeError: *cmp.Or(s.storage.purgeFailure.Load(), new("")), KeepsPurgedFiles: s.storage.keepsPurgedFiles.Load(),
		UnknownSpoolDirectories: *cmp.Or(s.storage.unknownDirectories.Load(), new([]string)), PurgeStatus: s.getPurgeStatus(),
	}
	if s.options.Bucket == nil || status.Error != "" { // Otherwise they are about to be uploaded.
		status.FilesWithoutRoom = s.options.Spool.CountFilesWithoutRoom()
	}
	return status
}
