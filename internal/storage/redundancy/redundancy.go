// Package redundancy defines how far apart the copies of an object must be. Writes, hedges, repair and the
// status all use this definition. Which of the sufficient servers to prefer is up to the caller.
//
// A write is confirmed only at TwoHosts or above, and at Full unless no server that would raise it to
// Full is responsive and writable, which replica/availability.go defines.
// An object below Full is under-replicated until repair has raised it.
package redundancy

import (
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

// Level says which failures a set of copies survives.
type Level int

// The levels, in ascending order.
const (
	// Insufficient copies are lost with one host.
	Insufficient Level = iota
	// TwoHosts copies survive the loss of a host, but not that of a zone.
	TwoHosts
	// Full copies survive the loss of the largest failure domain of which the cluster has two.
	Full
)

// Location names a server's failure domains. Only equality has a meaning.
type Location struct{ host, zone string }

// Spread summarizes the locations of a set of copies. The zero value is the empty set.
type Spread struct {
	first                    Location
	hasTwoHosts, hasTwoZones bool
}

// Add returns the spread with a further copy at location.
func (s Spread) Add(location Location) Spread {
	if s.first == (Location{}) {
		s.first = location
	}
	s.hasTwoHosts = s.hasTwoHosts || location.host != s.first.host
	s.hasTwoZones = s.hasTwoZones || location.zone != s.first.zone
	return s
}

// IsEmpty reports whether the set has no copy.
func (s Spread) IsEmpty() bool { return s == Spread{} }

// GetLevel returns the level of the set. Some pair of its copies has the same level.
func (s Spread) GetLevel() Level {
	switch {
	case !s.hasTwoHosts:
		return Insufficient
	case !s.hasTwoZones:
		return TwoHosts
	}
	return Full
}

// Locate returns the location of each of a cluster's registered servers, live or not.
//
// If the cluster has one host, its processes stand in for hosts. If it has one zone, its hosts stand in
// for zones, and so does the host of a server without a zone.
func Locate(servers []cluster.Server) []Location {
	hosts := IdentifyHosts(servers)
	hasOneHost := !slices.ContainsFunc(hosts, func(host string) bool { return host != hosts[0] })
	hasOneZone := !slices.ContainsFunc(servers, func(server cluster.Server) bool { return server.Zone != servers[0].Zone })
	locations := make([]Location, len(servers))
	for index, server := range servers {
		host := "host " + hosts[index]
		if hasOneHost {
			host = "server " + server.Name
		}
		locations[index] = Location{host: host, zone: "zone " + server.Zone}
		if hasOneZone || server.Zone == "" {
			locations[index].zone = host
		}
	}
	return locations
}

// MeasureLevel returns the level that copies on the selected ones of a cluster's registered servers would have.
func MeasureLevel(servers []cluster.Server, isSelected func(cluster.Server) bool) Level {
	var spread Spread
	for index, location := range Locate(servers) {
		if isSelected(servers[index]) {
			spread = spread.Add(location)
		}
	}
	return spread.GetLevel()
}

// IdentifyHosts returns, for each server, one address of its host.
//
// Servers share a host if their peer URLs have the same address, or if they run on the same kernel.
// Where all run on one kernel, as in a test, only the addresses can tell hosts apart.
func IdentifyHosts(servers []cluster.Server) []string {
	hosts, firstIndexes := make([]string, len(servers)), map[uint64]int{} // The latter by boot ID.
	for index, server := range servers {
		hosts[index] = ParseHost(server.PeerURL)
		if _, isKnown := firstIndexes[server.BootID]; !isKnown && server.BootID != 0 {
			firstIndexes[server.BootID] = index
		}
	}
	if len(firstIndexes) < 2 {
		return hosts
	}
	for index, server := range servers {
		if firstIndex, isKnown := firstIndexes[server.BootID]; isKnown && hosts[index] != hosts[firstIndex] {
			replaceAll(hosts, hosts[index], hosts[firstIndex])
		}
	}
	return hosts
}

func replaceAll(hosts []string, oldHost, newHost string) {
	for index, host := range hosts {
		if host == oldHost {
			hosts[index] = newHost
		}
	}
}

// ParseHost returns the normalized host of a URL, or the whole text if it is invalid.
func ParseHost(peerURL string) string {
	parsed, err := url.Parse(peerURL)
	if err != nil {
		return peerURL
	}
	return NormalizeHost(parsed.Hostname())
}

// NormalizeHost returns the same text for all spellings of a host name or an IP address.
func NormalizeHost(host string) string {
	host = strings.TrimSuffix(strings.ToLower(host), ".")
	if address, err := netip.ParseAddr(host); err == nil {
		host = address.Unmap().String()
	}
	if host == "localhost" || host == "::1" {
		return "127.0.0.1"
	}
	return host
}
