package admin

// spoolWarningPercent equals the threshold in deploy/prometheus/alerts.yaml.
const spoolWarningPercent = 75

// checkArchive reports each condition once, because all servers share the archive.
func (d *diagnosis) checkArchive() {
	var failingNames, fullNames []string
	var failure string
	for _, server := range d.Servers {
		if server.Archive == nil {
			continue
		}
		if server.Archive.Error != "" {
			failingNames, failure = append(failingNames, server.Name), server.Archive.Error
		}
		if server.Archive.SpoolLimitBytes > 0 && server.Archive.SpoolBytes > server.Archive.SpoolLimitBytes/100*spoolWarningPercent {
			fullNames = append(fullNames, server.Name)
		}
	}
	if len(failingNames) > 0 {
		d.addProblem(SeverityWarning, "Archive failing", "Uploads from %s fail, so recordings wait in the spool: %s", joinNames(failingNames), failure)
	}
	if len(fullNames) > 0 {
		d.addProblem(SeverityCritical, "Spool almost full", "The spool of %s is over %d%% full. Once it is full, recordings get gaps. Check archive.url, or raise archive.spool_limit.",
			joinNames(fullNames), spoolWarningPercent)
	}
}
