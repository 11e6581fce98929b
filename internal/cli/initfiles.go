package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/config"
	"github.com/pocket-arena/sparecast/internal/pki"
	"github.com/pocket-arena/sparecast/internal/registry"
)

// Names of the files that init writes.
const (
	templateName      = "template.yaml"
	clientFileName    = "client.yaml"
	serverConfigName  = "sparecast.yaml"
	caCertificateName = "ca.crt"
	caKeyName         = "ca.key"
	certificateName   = "server.crt"
	keyName           = "server.key"
	adminTokenName    = "admin.token"
	joinTokenName     = "join.token"
	clusterSecretName = "cluster.secret"
	webhookSecretName = "webhook.secret"
)

const defaultBasePort = 8100

// Offsets from a server's base port. Offset 6 is left for listen.viewer.
const (
	httpPortOffset = iota
	rtmpPortOffset
	srtPortOffset
	peerPortOffset
	etcdClientPortOffset
	etcdPeerPortOffset
	_
	rtmpsPortOffset
)

type initServer struct {
	name, host string
	basePort   int
}

func (s initServer) getAddress(portOffset int) string {
	return net.JoinHostPort(s.host, strconv.Itoa(s.basePort+portOffset))
}

func (s initServer) getURL(template config.Config, portOffset int) string {
	return template.TLS.GetScheme() + "://" + s.getAddress(portOffset)
}

func listPublicURLs(template config.Config, servers []initServer) (urls []string) {
	for _, server := range servers {
		urls = append(urls, server.getURL(template, httpPortOffset))
	}
	return urls
}

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

func isValidHost(host string) bool {
	return net.ParseIP(host) != nil || hostNamePattern.MatchString(host)
}

func parseInitServer(argument string) (initServer, error) {
	name, address, _ := strings.Cut(argument, "=")
	server := initServer{name: name, host: strings.Trim(address, "[]"), basePort: defaultBasePort}
	if host, port, err := net.SplitHostPort(address); err == nil {
		server.host = host
		server.basePort, _ = strconv.Atoi(port) // 0 is refused below.
	}
	if !isValidHost(server.host) || server.basePort < 1 || server.basePort+rtmpsPortOffset >= 1<<16 {
		return server, fmt.Errorf("--server is %q, expected NAME=HOST or NAME=HOST:PORT, such as a=10.0.0.1", argument)
	}
	return server, channel.ValidateName("server", name)
}

func parseInitServers(settings *initFlags) (servers []initServer, err error) {
	for _, argument := range settings.servers {
		server, err := parseInitServer(argument)
		if err != nil {
			return nil, err
		}
		for _, other := range servers {
			if distance := server.basePort - other.basePort; other.name == server.name || (other.host == server.host && max(distance, -distance) <= rtmpsPortOffset) {
				return nil, fmt.Errorf("--server %q has the name or the ports of server %s; servers on one host need HOST:PORT with ports at least %d apart", argument, other.name, rtmpsPortOffset+1)
			}
		}
		servers = append(servers, server)
	}
	for name := range settings.zones {
		if !slices.ContainsFunc(servers, func(server initServer) bool { return server.name == name }) {
			return nil, fmt.Errorf("--zone names %q, which no --server does", name)
		}
	}
	for _, host := range settings.extraHosts {
		if !isValidHost(strings.TrimPrefix(host, "*.")) {
			return nil, fmt.Errorf("--extra-host is %q, expected a host name or an IP address", host)
		}
	}
	return servers, nil
}

// clusterFiles is the top level of the output directory. The paths in template are as written.
type clusterFiles struct {
	template config.Config
	files    map[string][]byte
}

// listSharedFiles returns the files that every server's directory gets a copy of. A file that the
// template names by any other path is left to the operator.
func listSharedFiles(template config.Config) []string {
	secrets := template.Secrets
	return slices.DeleteFunc(
		[]string{template.TLS.CA, secrets.ClusterSecretFile, secrets.AdminTokenFile, secrets.JoinTokenFile, secrets.WebhookSecretFile},
		func(name string) bool {
			return !slices.Contains([]string{caCertificateName, clusterSecretName, adminTokenName, joinTokenName, webhookSecretName}, name)
		})
}

func createTemplate(settings *initFlags, servers []initServer) (config.Config, error) {
	t := config.NewDefault()
	t.ClusterID, t.ShardCount, t.Encoder.Kind = strings.ToLower(rand.Text()[:16]), settings.shardCount, settings.encoder
	t.Secrets = config.SecretFiles{ClusterSecretFile: clusterSecretName, AdminTokenFile: adminTokenName, JoinTokenFile: joinTokenName, WebhookSecretFile: webhookSecretName}
	if t.AllowPlaintext = settings.allowPlaintext; !t.AllowPlaintext {
		t.TLS = config.TLS{CA: caCertificateName, Certificate: certificateName, Key: keyName}
	}
	memberCount := cmp.Or(settings.memberCount, config.GetDefaultMemberCount(len(servers)))
	if memberCount < 1 || memberCount > len(servers) {
		return t, fmt.Errorf("--members is %d, expected 1 to the server count %d", memberCount, len(servers))
	}
	for _, s := range servers[:memberCount] {
		t.Members = append(t.Members, config.Member{
			Name: s.name, PeerURL: s.getURL(t, peerPortOffset), EtcdClientURL: s.getURL(t, etcdClientPortOffset), EtcdPeerURL: s.getURL(t, etcdPeerPortOffset),
		})
	}
	for _, assignment := range settings.overrides {
		if key, _, _ := strings.Cut(assignment, "="); perServerKeyPattern.MatchString(key) {
			return t, fmt.Errorf("--set %s: init derives that key for each server; edit the server's %s afterwards", key, serverConfigName)
		}
		if err := t.Set(assignment); err != nil {
			return t, err
		}
	}
	return t, nil
}

var perServerKeyPattern = regexp.MustCompile(`^(name|zone|data_directory|advertise\..*|listen\.(http|rtmps?|srt|peer|etcd_.*))$`)

func createClusterFiles(settings *initFlags, servers []initServer) (c clusterFiles, err error) {
	if settings.encoder == "" {
		return c, errors.New("--encoder is required: ffmpeg makes playable video, and synthetic only burns CPU for tests")
	}
	if c.template, err = createTemplate(settings, servers); err != nil {
		return c, err
	}
	c.files = map[string][]byte{
		adminTokenName:    []byte(registry.NewTokenSecret(registry.RoleAdmin) + "\n"),
		joinTokenName:     []byte(registry.NewTokenSecret(registry.RoleJoin) + "\n"),
		clusterSecretName: []byte(rand.Text() + "\n"),
		webhookSecretName: []byte(rand.Text() + "\n"),
	}
	if c.template.TLS.IsEnabled() {
		authority, err := pki.CreateAuthority(c.template.ClusterID)
		if err != nil {
			return c, err
		}
		c.files[caCertificateName], c.files[caKeyName] = authority.Certificate, authority.Key
	}
	client := config.Client{Servers: listPublicURLs(c.template, servers), AdminTokenFile: adminTokenName, CAFile: c.template.TLS.CA, AllowPlaintext: settings.allowPlaintext}
	if c.files[clientFileName], err = client.Render(); err != nil {
		return c, err
	}
	c.files[templateName], err = c.template.Render()
	return c, err
}

func loadClusterFiles(directory string) (c clusterFiles, err error) {
	if c.template, err = config.ReadFile(filepath.Join(directory, templateName)); err != nil {
		return c, fmt.Errorf("--add needs the --output-dir of an earlier init: %w", err)
	}
	names := listSharedFiles(c.template)
	if c.template.TLS.IsEnabled() {
		names = append(names, caKeyName)
	}
	c.files = map[string][]byte{}
	for _, name := range names {
		if c.files[name], err = os.ReadFile(filepath.Join(directory, name)); err != nil {
			return c, err
		}
	}
	return c, nil
}

func (c clusterFiles) buildServerConfig(server initServer, settings *initFlags) config.Config {
	configuration, listener := c.template, server
	if !config.IsLoopback(server.host) {
		listener.host = "0.0.0.0"
	} else if server.host == "localhost" {
		listener.host = "127.0.0.1"
	}
	configuration.Name, configuration.Zone = server.name, settings.zones[server.name]
	configuration.DataDirectory = path.Join(settings.dataDirectory, server.name)
	configuration.Listen = config.Listen{
		HTTP: listener.getAddress(httpPortOffset), Viewer: c.template.Listen.Viewer,
		RTMP: listener.getAddress(rtmpPortOffset), SRT: listener.getAddress(srtPortOffset), Peer: listener.getAddress(peerPortOffset),
		EtcdClient: listener.getAddress(etcdClientPortOffset), EtcdPeer: listener.getAddress(etcdPeerPortOffset),
	}
	if c.template.TLS.IsEnabled() {
		configuration.Listen.RTMPS = listener.getAddress(rtmpsPortOffset)
	}
	configuration.Advertise = config.Advertise{PublicURL: server.getURL(c.template, httpPortOffset), PeerURL: server.getURL(c.template, peerPortOffset)}
	return configuration
}

func (c clusterFiles) createServerFiles(server initServer, settings *initFlags) (files map[string][]byte, err error) {
	configuration := c.buildServerConfig(server, settings)
	if err := configuration.Validate(); err != nil {
		return nil, err
	}
	files = map[string][]byte{}
	for _, name := range listSharedFiles(c.template) {
		files[name] = c.files[name]
	}
	if c.template.TLS.IsEnabled() {
		authority := pki.KeyPair{Certificate: c.files[caCertificateName], Key: c.files[caKeyName]}
		issued, err := pki.IssueServer(authority, server.name, append([]string{server.host, "localhost", "127.0.0.1"}, settings.extraHosts...))
		if err != nil {
			return nil, err
		}
		files[certificateName], files[keyName] = issued.Certificate, issued.Key
	}
	files[serverConfigName], err = configuration.Render()
	return files, err
}
