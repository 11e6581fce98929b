package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"time"
)

// LoadClientConfig returns a configuration that trusts only the certificates in caFile, or the
// system's if caFile is empty.
func LoadClientConfig(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return &tls.Config{}, nil
	}
	data, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read CA certificate: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("CA file %s holds no PEM certificate", caFile)
	}
	return &tls.Config{RootCAs: roots}, nil
}

// LoadMutualConfig returns a configuration, for clients and listeners, that presents the certificate
// and requires the other end to present one from the CA.
func LoadMutualConfig(caFile, certificateFile, keyFile string) (*tls.Config, error) {
	if caFile == "" {
		return nil, fmt.Errorf("mutual TLS with certificate %s needs a CA file", certificateFile)
	}
	config, err := LoadClientConfig(caFile)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load certificate %s and key %s: %w", certificateFile, keyFile, err)
	}
	config.Certificates, config.MinVersion = []tls.Certificate{certificate}, tls.VersionTLS13
	config.ClientCAs, config.ClientAuth = config.RootCAs, tls.RequireAndVerifyClientCert
	installValidityClock(config, time.Now)
	return config, nil
}
