package provision

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

type serverLocation struct {
	name string
	config.PortRange
}

func (s serverLocation) getURL(template config.Config, portOffset int) string {
	return template.TLS.GetScheme() + "://" + s.GetAddress(portOffset)
}

func listPublicURLs(template config.Config, servers []serverLocation) (urls []string) {
	for _, server := range servers {
		urls = append(urls, server.getURL(template, config.HTTPPortOffset))
	}
	return urls
}

var hostNamePattern = regexp.MustCompile(`^\w[\w-]*(\.[\w-]+)*\.?$`)

func isValidHost(host string) bool {
	return net.ParseIP(host) != nil || hostNamePattern.MatchString(host)
}

func parseServer(argument string) (serverLocation, error) {
	name, address, _ := strings.Cut(argument, "=")
	server := serverLocation{name, config.PortRange{Host: strings.Trim(address, "[]"), BasePort: config.DefaultBasePort}}
	if host, port, err := net.SplitHostPort(address); err == nil {
		server.Host = host
		server.BasePort, _ = strconv.Atoi(port) // 0 is refused below.
	}
	if !isValidHost(server.Host) || server.BasePort < 1 || server.BasePort+config.PortsPerServer > 1<<16 {
		return server, fmt.Errorf("--server is %q, expected NAME=HOST or NAME=HOST:PORT, such as a=10.0.0.1", argument)
	}
	return server, channel.ValidateName("server", name)
}

func parseServers(options Options) (servers []serverLocation, err error) {
	for _, argument := range options.Servers {
		server, err := parseServer(argument)
		if err != nil {
			return nil, err
		}
		for _, other := range servers {
			if distance := server.BasePort - other.BasePort; other.name == server.name || (other.Host == server.Host && max(distance, -distance) < config.PortsPerServer) {
				return nil, fmt.Errorf("--server %q has the name or the ports of server %s; servers on one host need HOST:PORT with ports at least %d apart", argument, other.name, config.PortsPerServer)
			}
		}
		servers = append(servers, server)
	}
	for name := range options.Zones {
		if !slices.ContainsFunc(servers, func(server serverLocation) bool { return server.name == name }) {
			return nil, fmt.Errorf("--zone names %q, which no --server does", name)
		}
	}
	for _, host := range options.ExtraHosts {
		if !isValidHost(strings.TrimPrefix(host, "*.")) {
			return nil, fmt.Errorf("--extra-host is %q, expected a host name or an IP address", host)
		}
	}
	return servers, nil
}
