package provision

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pocket-arena/sparecast/internal/cluster/pki"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// shardsPerServer keeps the busiest server within a sixth of the mean, and divides a failed server's
// channels among as many successors.
const shardsPerServer = 6

// clusterFiles is the top level of the output directory. The paths in template are as written.
type clusterFiles struct {
	template config.Config
	files    map[string][]byte
}

// listSharedFiles returns the files that the template names within a server's directory, and that are equal on all servers.
func listSharedFiles(template config.Config) []string {
	secrets := template.Secrets
	return slices.DeleteFunc([]string{
		template.TLS.CA, template.TLS.PublicCertificate, template.TLS.PublicKey,
		secrets.ClusterSecretFile, secrets.AdminTokenFile, secrets.JoinTokenFile, secrets.WebhookSecretFile, secrets.OriginSecretFile, secrets.ArchiveCredentialsFile,
	}, func(name string) bool { return !filepath.IsLocal(name) || name == certificateName || name == keyName })
}

// readSharedFiles adds the shared files that c lacks from directory. It returns the names of those that are left to the operator.
func (c clusterFiles) readSharedFiles(directory string) (missingNames []string, err error) {
	for _, name := range listSharedFiles(c.template) {
		if c.files[filepath.Clean(name)] != nil {
			continue
		}
		data, err := os.ReadFile(filepath.Join(directory, name))
		switch {
		case err == nil:
			c.files[filepath.Clean(name)] = data
		case errors.Is(err, fs.ErrNotExist) && !slices.Contains([]string{clusterSecretName, adminTokenName, joinTokenName, webhookSecretName}, name):
			missingNames = append(missingNames, name)
		default:
			return nil, err
		}
	}
	return missingNames, nil
}

func createTemplate(options Options, servers []serverLocation) (config.Config, error) {
	t := config.NewDefault()
	t.ClusterID, t.Encoder.Kind = strings.ToLower(rand.Text()[:16]), options.Encoder
	t.ShardCount = cmp.Or(options.ShardCount, min(max(t.ShardCount, shardsPerServer*len(servers)), config.MaxShardCount))
	t.Secrets = config.SecretFiles{ClusterSecretFile: clusterSecretName, AdminTokenFile: adminTokenName, JoinTokenFile: joinTokenName, WebhookSecretFile: webhookSecretName}
	if t.AllowPlaintext = options.AllowPlaintext; !t.AllowPlaintext {
		t.TLS = config.TLS{CA: caCertificateName, Certificate: certificateName, Key: keyName}
	}
	if !options.AllowPlaintext && !options.AllowPlaintextIngest {
		t.Listen.RemovePlaintextIngest() // Added servers follow the template.
	}
	t.Listen.Viewer = derivedViewerAddress
	members, err := selectMembers(options, servers)
	if err != nil {
		return t, err
	}
	for _, s := range members {
		t.Members = append(t.Members, config.Member{
			Name: s.name, PeerURL: s.getURL(t, config.PeerPortOffset), EtcdClientURL: s.getURL(t, config.EtcdClientPortOffset), EtcdPeerURL: s.getURL(t, config.EtcdPeerPortOffset),
		})
	}
	for _, assignment := range options.Overrides {
		if key, _, _ := strings.Cut(assignment, "="); perServerKeyPattern.MatchString(key) {
			return t, fmt.Errorf("--set %s: init derives that key for each server; edit the server's %s afterwards", key, serverConfigName)
		}
		if err := t.Set(assignment); err != nil {
			return t, err
		}
	}
	isSet := func(key string) bool {
		return slices.ContainsFunc(options.Overrides, func(assignment string) bool { return strings.HasPrefix(assignment, key+"=") })
	}
	if !isSet("secrets.origin_secret_file") { // An operator who asks for the secret has an edge already.
		t.Secrets.OriginSecretFile = originSecretName
		t.AllowDirectPlayback = t.AllowDirectPlayback || !isSet("allow_direct_playback")
	}
	return t, nil
}

// derivedViewerAddress, in the template, stands for each server's own host and port.
var derivedViewerAddress = config.PortRange{BasePort: config.DefaultBasePort}.GetAddress(config.ViewerPortOffset)

var perServerKeyPattern = regexp.MustCompile(`^(name|zone|data_directory|advertise\..*|listen\.(http|rtmps?|(encrypted_)?srt|peer|etcd_.*))$`)

func createClusterFiles(options Options, servers []serverLocation) (c clusterFiles, err error) {
	if options.Encoder == "" {
		return c, errors.New("--encoder is required: ffmpeg makes playable video, and synthetic only burns CPU for tests")
	}
	if c.template, err = createTemplate(options, servers); err != nil {
		return c, err
	}
	c.files = map[string][]byte{
		adminTokenName:    []byte(registry.NewTokenSecret(registry.RoleAdmin) + "\n"),
		joinTokenName:     []byte(registry.NewTokenSecret(registry.RoleJoin) + "\n"),
		clusterSecretName: []byte(rand.Text() + "\n"),
		webhookSecretName: []byte(rand.Text() + "\n"),
	}
	// It is written even if the template does not name it, because the shipped Prometheus configuration reads it.
	if _, err := os.Lstat(filepath.Join(options.Directory, originSecretName)); err != nil {
		c.files[originSecretName] = []byte(rand.Text() + "\n")
	}
	if c.template.TLS.IsEnabled() {
		authority, err := pki.CreateAuthority(c.template.ClusterID, listCertificateHosts(options, servers...)...)
		if err != nil {
			return c, err
		}
		c.files[caCertificateName], c.files[caKeyName] = authority.Certificate, authority.Key
	}
	client := config.Client{Servers: listPublicURLs(c.template, servers), AdminTokenFile: adminTokenName, CAFile: c.template.TLS.CA, AllowPlaintext: options.AllowPlaintext}
	if c.files[clientFileName], err = client.Render(); err != nil {
		return c, err
	}
	if c.files[initFileName], err = options.renderFlags(); err != nil {
		return c, err
	}
	c.files[templateName], err = c.template.Render()
	return c, err
}

func loadClusterFiles(directory string) (c clusterFiles, err error) {
	if c.template, err = config.ReadFile(filepath.Join(directory, templateName)); err != nil {
		return c, fmt.Errorf("--add needs the --output-dir of an earlier init: %w", err)
	}
	c.files = map[string][]byte{}
	if !c.template.TLS.IsEnabled() {
		return c, nil
	}
	for _, name := range []string{caCertificateName, caKeyName} {
		if c.files[name], err = os.ReadFile(filepath.Join(directory, name)); err != nil {
			return c, err
		}
	}
	return c, nil
}

func (c clusterFiles) buildServerConfig(server serverLocation, options Options) config.Config {
	configuration, listener := c.template, server
	if !config.IsLoopback(server.Host) {
		listener.Host = "0.0.0.0"
	} else if server.Host == "localhost" {
		listener.Host = "127.0.0.1"
	}
	configuration.Name, configuration.Zone = server.name, options.Zones[server.name]
	configuration.DataDirectory = path.Join(cmp.Or(options.DataDirectory, DefaultDataDirectory), server.name)
	configuration.Listen = listener.BuildListen(c.template.TLS.IsEnabled())
	if !c.template.Listen.HasPlaintextIngest() {
		configuration.Listen.RemovePlaintextIngest()
	}
	if configuration.Listen.Viewer = c.template.Listen.Viewer; configuration.Listen.Viewer == derivedViewerAddress {
		configuration.Listen.Viewer = listener.GetAddress(config.ViewerPortOffset)
	}
	configuration.Advertise = config.Advertise{PublicURL: server.getURL(c.template, config.HTTPPortOffset), PeerURL: server.getURL(c.template, config.PeerPortOffset)}
	return configuration
}

func (c clusterFiles) createServerFiles(server serverLocation, options Options) (files map[string][]byte, err error) {
	configuration := c.buildServerConfig(server, options)
	if err := configuration.Validate(); err != nil {
		return nil, err
	}
	files = map[string][]byte{}
	for _, name := range listSharedFiles(c.template) {
		if name = filepath.Clean(name); c.files[name] != nil {
			files[name] = c.files[name]
		}
	}
	if c.template.TLS.IsEnabled() {
		issued, err := pki.IssueServer(c.getAuthority(), server.name, listCertificateHosts(options, server))
		if err != nil {
			return nil, err
		}
		files[certificateName], files[keyName] = issued.Certificate, issued.Key
	}
	files[serverConfigName], err = configuration.Render()
	return files, err
}
