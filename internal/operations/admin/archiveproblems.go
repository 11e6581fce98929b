package admin

import "slices"

// spoolWarningPercent equals the threshold in deploy/prometheus/alerts.yaml.
const spoolWarningPercent = 75

// SpoolRoomAdvice says how to make room for the copies of spooled files.
const SpoolRoomAdvice = "set or repair archive.url, add a server, or raise archive.spool_limit on the others"

// checkArchive reports each condition once, because all servers share the archive.
func (d *diagnosis) checkArchive() {
	var failingNames, fullNames, blockedNames, unknownNames, unknownDirectories []string
	var failure, purgeFailure string
	var keepsPurgedFiles bool
	for _, server := range d.Servers {
		if server.Archive == nil {
			continue
		}
		if server.Archive.Error != "" {
			failingNames, failure = append(failingNames, server.Name), server.Archive.Error
		}
		if server.Archive.PurgeError != "" {
			purgeFailure = server.Archive.PurgeError
		}
		if len(server.Archive.UnknownSpoolDirectories) > 0 {
			unknownNames, unknownDirectories = append(unknownNames, server.Name), append(unknownDirectories, server.Archive.UnknownSpoolDirectories...)
		}
		if server.Archive.FilesWithoutRoom > 0 {
			blockedNames = append(blockedNames, server.Name)
		}
		keepsPurgedFiles = keepsPurgedFiles || server.Archive.KeepsPurgedFiles
		if server.Archive.SpoolLimitBytes > 0 && server.Archive.SpoolBytes > server.Archive.SpoolLimitBytes/100*spoolWarningPercent {
			fullNames = append(fullNames, server.Name)
		}
	}
	if len(failingNames) > 0 {
		d.addProblem(SeverityWarning, "Archive failing", "Requests from %s fail, so new files wait in the spool, or archived ones cannot be read: %s", joinNames(failingNames), failure)
	}
	if purgeFailure != "" {
		d.addProblem(SeverityWarning, "Archive purge failing", "Expired and deleted recordings stay in the archive: %s", purgeFailure)
	}
	if keepsPurgedFiles {
		d.addProblem(SeverityWarning, "Archive keeps purged files", "The bucket has versioning, so purged recordings remain as noncurrent versions. "+
			"Add a lifecycle rule that expires those, and let the servers read the rules.")
	}
	if slices.Sort(unknownDirectories); len(unknownNames) > 0 {
		d.addProblem(SeverityWarning, "Spool has unknown files", "The spool of %s has files of %s, which the catalog lacks. They may be the only copies. "+
			"Restore a backup that lists them, or delete the files with these IDs from DATA_DIR/spool on all of these servers.", joinNames(unknownNames), joinNames(slices.Compact(unknownDirectories)))
	}
	if len(blockedNames) > 0 {
		d.addProblem(SeverityWarning, "No room for spool copies", "No other server has room for spooled files of %s, so their repair or drain cannot end. Resume or start the other servers, %s.",
			joinNames(blockedNames), SpoolRoomAdvice)
	}
	if len(fullNames) > 0 {
		d.addProblem(SeverityCritical, "Spool almost full", "The spool of %s is over %d%% full. Once it is full, recordings get gaps. Check archive.url, or raise archive.spool_limit.",
			joinNames(fullNames), spoolWarningPercent)
	}
}
