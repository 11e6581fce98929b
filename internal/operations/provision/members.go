package provision

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

// preferredMemberCount survives a death during a planned restart without an operator.
const preferredMemberCount = 5

// selectMembers returns the servers of a new cluster that run an etcd member, in their given order.
func selectMembers(options Options, servers []serverLocation) ([]serverLocation, error) {
	count := cmp.Or(options.MemberCount, config.GetDefaultMemberCount(len(servers)))
	if count < 1 || count > len(servers) {
		return nil, fmt.Errorf("--members is %d, expected 1 to the server count %d", count, len(servers))
	}
	if count%2 == 0 { // A server accepts an even count, which a change of the members passes through.
		return nil, fmt.Errorf("members has %d entries, which tolerate no more failures than %d; pass an odd --members", count, count-1)
	}
	members := spreadMembers(options.Zones, servers, count)
	if options.MemberCount == 0 && len(servers) >= preferredMemberCount {
		// With zones of 3, 1 and 1 servers, only three members survive the loss of any zone.
		if more := spreadMembers(options.Zones, servers, preferredMemberCount); len(listQuorumDomains(options.Zones, more)) <= len(listQuorumDomains(options.Zones, members)) {
			return more, nil
		}
	}
	return members, nil
}

// spreadMembers takes each member from the zone, and then from the host, that has the fewest so far.
func spreadMembers(zones map[string]string, servers []serverLocation, count int) []serverLocation {
	zoneCounts, hostCounts, remaining := map[string]int{}, map[string]int{}, slices.Clone(servers)
	for range count {
		next := slices.MinFunc(remaining, func(a, b serverLocation) int {
			return cmp.Or(cmp.Compare(zoneCounts[zones[a.name]], zoneCounts[zones[b.name]]), cmp.Compare(hostCounts[a.getHost()], hostCounts[b.getHost()]))
		})
		if hostCounts[next.getHost()]++; zones[next.name] != "" {
			zoneCounts[zones[next.name]]++
		}
		remaining = slices.DeleteFunc(remaining, func(server serverLocation) bool { return server == next })
	}
	return slices.DeleteFunc(slices.Clone(servers), func(server serverLocation) bool { return slices.Contains(remaining, server) })
}

func (s serverLocation) getHost() string { return redundancy.NormalizeHost(s.Host) }

// listQuorumDomains describes each zone and host whose loss leaves no majority of members.
func listQuorumDomains(zones map[string]string, members []serverLocation) (domains []string) {
	var memberZones, memberHosts []string
	for _, member := range members {
		memberZones, memberHosts = append(memberZones, zones[member.name]), append(memberHosts, member.getHost())
	}
	for index := range members {
		if zone := memberZones[index]; zone != "" && redundancy.HoldsQuorum(memberZones, zone) {
			domains = append(domains, "zone "+zone)
		}
		if host := memberHosts[index]; redundancy.HoldsQuorum(memberHosts, host) {
			domains = append(domains, "host "+host)
		}
	}
	slices.Sort(domains)
	return slices.Compact(domains)
}

// warnAboutMembers names the failures that would stop a new cluster.
func warnAboutMembers(w io.Writer, options Options, template config.Config, servers []serverLocation) {
	members := slices.DeleteFunc(slices.Clone(servers), func(server serverLocation) bool {
		return !slices.ContainsFunc(template.Members, func(member config.Member) bool { return member.Name == server.name })
	})
	if len(template.Members) < 3 {
		fmt.Fprintln(w, "\nWarning: this cluster has one etcd member, and stops when that server fails. Use three servers or more.")
		return
	}
	for _, domain := range listQuorumDomains(options.Zones, members) {
		fmt.Fprintf(w, "\nWarning: %s has a majority of the etcd members, so its loss stops this cluster.\n", domain)
	}
}
