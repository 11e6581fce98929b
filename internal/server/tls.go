package server

import (
	"cmp"
	"crypto/tls"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/cluster/pki"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// tlsConfigs has a nil field for each kind of listener without TLS.
type tlsConfigs struct {
	peer   *tls.Config // Mutual; also used for dialling.
	public *tls.Config
}

func loadTLS(files config.TLS) (configs tlsConfigs, err error) {
	if files.IsEnabled() {
		if configs.peer, err = pki.LoadMutualConfig(files.CA, files.Certificate, files.Key); err != nil {
			return configs, err
		}
	}
	if path := cmp.Or(files.PublicCertificate, files.Certificate); path != "" {
		certificate, err := tls.LoadX509KeyPair(path, cmp.Or(files.PublicKey, files.Key))
		if err != nil {
			return configs, fmt.Errorf("load certificate %s: %w", path, err)
		}
		configs.public = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}
	}
	return configs, nil
}
