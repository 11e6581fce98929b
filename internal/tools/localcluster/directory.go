package localcluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster/pki"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

func (c *Cluster) getPath(name string) string { return filepath.Join(c.options.Directory, name) }

// CountServers returns how many servers an earlier cluster has configured in directory.
func CountServers(directory string) int {
	for index := range MaxServerCount {
		if _, err := os.Stat(filepath.Join(directory, getServerName(index)+".yaml")); err != nil {
			return index
		}
	}
	return MaxServerCount
}

// prepareDirectory writes what all servers share, and builds the template of their configurations.
func (c *Cluster) prepareDirectory() (err error) {
	t := config.NewDefault()
	t.Encoder.Kind = c.options.Encoder
	t.DrainTimeout = 5 * time.Second
	t.Secrets = config.SecretFiles{
		ClusterSecretFile: c.getPath("cluster.secret"), AdminTokenFile: c.getPath("admin.token"), JoinTokenFile: c.getPath("join.token"),
		WebhookSecretFile: c.getPath("webhook.secret"),
	}
	c.JoinTokenFile = t.Secrets.JoinTokenFile
	var errs [5]error
	t.ClusterID, errs[0] = readOrCreateSecret(c.getPath("cluster.id"), "local-"+rand.Text()[:10])
	_, errs[1] = readOrCreateSecret(t.Secrets.ClusterSecretFile, rand.Text())
	c.AdminToken, errs[2] = readOrCreateSecret(t.Secrets.AdminTokenFile, registry.NewTokenSecret(registry.RoleAdmin))
	c.JoinToken, errs[3] = readOrCreateSecret(t.Secrets.JoinTokenFile, registry.NewTokenSecret(registry.RoleJoin))
	_, errs[4] = readOrCreateSecret(t.Secrets.WebhookSecretFile, rand.Text())
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	if c.options.TLS {
		t.TLS = config.TLS{CA: c.getPath("ca.crt"), Certificate: c.getPath("server.crt"), Key: c.getPath("server.key")}
		if err := writeCertificates(t); err != nil {
			return err
		}
	}
	c.CAFile, c.template = t.TLS.CA, t
	if c.TLSConfig, err = pki.LoadClientConfig(c.CAFile); err != nil {
		return err
	}
	c.HTTPClient = &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLSConfig.Clone(), MaxIdleConnsPerHost: 256}}
	return c.prepareMembers()
}

func (c *Cluster) createMember(index int) (config.Member, error) {
	member := config.Member{Name: getServerName(index)}
	var errs [3]error
	member.PeerURL, errs[0] = c.exposePort(index, config.PeerPortOffset)
	member.EtcdClientURL, errs[1] = c.exposePort(index, config.EtcdClientPortOffset)
	member.EtcdPeerURL, errs[2] = c.exposePort(index, config.EtcdPeerPortOffset)
	return member, errors.Join(errs[:]...)
}

func (c *Cluster) prepareMembers() error {
	for index := range c.options.MemberCount {
		member, err := c.createMember(index)
		if err != nil {
			return err
		}
		c.template.Members = append(c.template.Members, member)
	}
	// etcd stores its members' URLs, and cannot start under others.
	previous, err := config.ReadFile(c.getPath(getServerName(0) + ".yaml"))
	if err == nil && !slices.Equal(previous.Members, c.template.Members) {
		return fmt.Errorf("directory %s holds a cluster with %d etcd members that listens on %s; use its base port and server count, or another directory",
			c.options.Directory, len(previous.Members), previous.Listen.HTTP)
	}
	return nil
}

func (c *Cluster) prepareClient() (err error) {
	if c.Admin, err = admin.NewClient(admin.ClientOptions{Servers: c.GetURLs(), Token: c.AdminToken, HTTPClient: c.HTTPClient}); err != nil {
		return err
	}
	data, err := config.Client{Servers: c.GetURLs(), AdminTokenFile: c.template.Secrets.AdminTokenFile, CAFile: c.CAFile}.Render()
	if err != nil {
		return err
	}
	c.ClientFile = c.getPath("client.yaml")
	return os.WriteFile(c.ClientFile, data, 0o600)
}

func readOrCreateSecret(path, newSecret string) (string, error) {
	secret, err := config.ReadSecret(path)
	if errors.Is(err, fs.ErrNotExist) {
		return newSecret, os.WriteFile(path, []byte(newSecret+"\n"), 0o600)
	}
	return secret, err
}

// writeCertificates issues one certificate for all servers, which have loopback addresses.
func writeCertificates(template config.Config) error {
	authority, err := pki.CreateAuthority(template.ClusterID)
	if err != nil {
		return err
	}
	hosts := []string{"localhost"}
	for index := range hostCount {
		hosts = append(hosts, formatHost(index))
	}
	server, err := pki.IssueServer(authority, "local server", hosts)
	if err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(template.TLS.CA, authority.Certificate, 0o600),
		os.WriteFile(template.TLS.Certificate, server.Certificate, 0o600),
		os.WriteFile(template.TLS.Key, server.Key, 0o600),
	)
}
