package provision

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/pocket-arena/sparecast/internal/cluster/pki"
)

func listCertificateHosts(options Options, servers ...serverLocation) (hosts []string) {
	for _, server := range servers {
		hosts = append(hosts, server.Host)
	}
	return slices.Concat(hosts, []string{"localhost", "127.0.0.1"}, options.ExtraHosts)
}

func (c clusterFiles) getAuthority() pki.KeyPair {
	return pki.KeyPair{Certificate: c.files[caCertificateName], Key: c.files[caKeyName]}
}

// extendAuthority changes the authority's certificate in c if it does not cover new certificates for servers.
func (c clusterFiles) extendAuthority(options Options, servers []serverLocation) (hasChanged bool, err error) {
	if !c.template.TLS.IsEnabled() {
		return false, nil
	}
	certificate, err := pki.ExtendAuthority(c.getAuthority(), listCertificateHosts(options, servers...))
	if certificate != nil {
		c.files[caCertificateName] = certificate
	}
	return certificate != nil, err
}

// replaceAuthorityFile is atomic.
func (c clusterFiles) replaceAuthorityFile(directory string) error {
	path := filepath.Join(directory, caCertificateName)
	_ = os.Remove(path + ".tmp") // An interrupted run may have left it.
	if err := CreatePrivateFile(path+".tmp", c.files[caCertificateName]); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
