package admin

// This file reports the placements of servers and etcd members that one host's or zone's loss would stop.

import (
	"slices"

	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

func (d *diagnosis) checkLayout() {
	getHost, getZone := func(s ServerStatus) string { return s.Host }, func(s ServerStatus) string { return s.Zone }
	var memberHosts, memberZones []string
	for _, member := range d.Metadata.Members {
		memberHosts, memberZones = append(memberHosts, member.Host), append(memberZones, member.Zone)
	}
	hosts, zones := listDomains(d.Servers, getHost), listDomains(d.Servers, getZone)
	if len(d.Servers) < 2 || hosts[0] == "" { // An earlier release reports no hosts.
		return
	}
	live := slices.DeleteFunc(slices.Clone(d.Servers), func(s ServerStatus) bool { return !s.Live })
	liveHosts, liveZones := listDomains(live, getHost), listDomains(live, getZone)
	switch {
	case len(hosts) == 1:
		d.addProblem(SeverityInfo, "One host", "All servers run on %s. A segment's copies are in two processes, and that host's loss loses both.", hosts[0])
	case len(liveHosts) == 1:
		d.addProblem(SeverityCritical, "Only one host is live", "No segment can be saved, because each needs copies on two hosts. Start a server outside %s, or remove those that will not return.", liveHosts[0])
	default:
		d.checkDomainLoss("host", memberHosts, getHost)
	}
	if len(zones) == 1 {
		return
	}
	if len(liveZones) == 1 && liveZones[0] != "" {
		d.addProblem(SeverityWarning, "Only one zone is live", "New segments have both copies in zone %s, until another returns.", liveZones[0])
	}
	if zones[0] == "" {
		var names []string
		for _, server := range d.Servers {
			if server.Zone == "" {
				names = append(names, server.Name)
			}
		}
		d.addProblem(SeverityWarning, "Zone missing", "No zone is set on %s, so both copies of a segment may be in one zone. Set it on all servers or on none.", joinNames(names))
	}
	d.checkDomainLoss("zone", memberZones, getZone)
}

// checkDomainLoss reports each host or zone without which the cluster has no quorum, or no two hosts for copies.
func (d *diagnosis) checkDomainLoss(kind string, memberDomains []string, getDomain func(ServerStatus) string) {
	getHost := func(s ServerStatus) string { return s.Host }
	domains := slices.Concat(memberDomains, listDomains(d.Servers, getDomain))
	slices.Sort(domains)
	for _, domain := range slices.Compact(domains) {
		others := slices.DeleteFunc(slices.Clone(d.Servers), func(s ServerStatus) bool { return getDomain(s) == domain })
		switch title := "Depends on one " + kind; {
		case domain == "":
		case redundancy.HoldsQuorum(memberDomains, domain):
			d.addProblem(SeverityWarning, title, "The loss of %s %s would stop the cluster, because the other etcd members are no majority. Spread the members over three %[1]ss.", kind, domain)
		case len(listDomains(others, getHost)) < min(2, len(listDomains(d.Servers, getHost))):
			d.addProblem(SeverityWarning, title, "The loss of %s %s would stop the cluster, because a segment needs two hosts. Add a server elsewhere.", kind, domain)
		}
	}
}

// listDomains returns the distinct hosts or zones of servers, sorted.
func listDomains(servers []ServerStatus, getDomain func(ServerStatus) string) (domains []string) {
	for _, server := range servers {
		domains = append(domains, getDomain(server))
	}
	slices.Sort(domains)
	return slices.Compact(domains)
}
