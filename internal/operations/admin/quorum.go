package admin

import (
	"fmt"
	"slices"
)

// CheckStop returns an error if the server name has a vote that etcd's quorum needs once the servers in draining have stopped too.
func (m MetadataStatus) CheckStop(name string, draining []string) error {
	var voters, remaining []string
	for _, member := range m.Members {
		if member.Role == EtcdLearner {
			continue
		}
		voters = append(voters, member.Name)
		if member.Role != EtcdLagging && member.Name != name && !slices.Contains(draining, member.Name) {
			remaining = append(remaining, member.Name)
		}
	}
	if !slices.Contains(voters, name) || len(remaining) > len(voters)/2 {
		return nil
	}
	return fmt.Errorf("stopping server %q would end the metadata quorum: of the voters %q, only %q replicate and are not draining", name, voters, remaining)
}
