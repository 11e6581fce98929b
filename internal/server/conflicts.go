package server

import (
	"maps"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

// findSettingConflicts compares the cluster-wide settings in reports, whose indexes are those of servers. A server
// that differs is reported rather than refused, because a rolling restart changes a setting on one server at a time.
func findSettingConflicts(servers []admin.ServerStatus, reports []serverReport, witnessReports map[string]serverReport) (conflicts []admin.SettingConflict) {
	serversByKey := map[string]map[string][]string{}
	addReport := func(name string, report serverReport) {
		for key, value := range report.Settings {
			if serversByKey[key] == nil {
				serversByKey[key] = map[string][]string{}
			}
			serversByKey[key][value] = append(serversByKey[key][value], name)
		}
	}
	for index, report := range reports {
		addReport(servers[index].Name, report)
	}
	for _, name := range slices.Sorted(maps.Keys(witnessReports)) {
		addReport(name, witnessReports[name])
	}
	for _, key := range slices.Sorted(maps.Keys(serversByKey)) {
		if len(serversByKey[key]) > 1 {
			conflicts = append(conflicts, admin.SettingConflict{Key: key, ServersByValue: serversByKey[key]})
		}
	}
	return conflicts
}

// conflictingKeys holds the keys of the latest status, which a recorder collects periodically for its history.
type conflictingKeys struct {
	mutex sync.Mutex
	keys  []string
}

func (c *conflictingKeys) countKeys() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return float64(len(c.keys))
}

// recordSettingConflicts logs each conflict when it appears.
func (s *server) recordSettingConflicts(conflicts []admin.SettingConflict) {
	s.conflicts.mutex.Lock()
	defer s.conflicts.mutex.Unlock()
	var keys []string
	for _, conflict := range conflicts {
		if keys = append(keys, conflict.Key); !slices.Contains(s.conflicts.keys, conflict.Key) {
			s.logger.Warn("a cluster-wide setting differs between servers", "key", conflict.Key, "servers_by_value", conflict.ServersByValue)
		}
	}
	s.conflicts.keys = keys
}
