package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"strings"
	"time"
)

// LoadClientConfig returns a configuration that trusts only the certificates in caFile, or the
// system's if caFile is empty.
func LoadClientConfig(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return &tls.Config{}, nil
	}
	authorities, err := ReadAuthorities(caFile)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: newPool(authorities)}
	for _, authority := range authorities {
		if isClusterAuthority(authority) {
			config.NextProtos = append(config.NextProtos, formatTrustProtocol(authority.RawSubject))
		}
	}
	if config.NextProtos != nil { // A server refuses a list without a protocol that it speaks.
		config.NextProtos = append(config.NextProtos, "http/1.1")
	}
	return config, nil
}

// ReadAuthorities returns the certificates in caFile, of which there is at least one.
func ReadAuthorities(caFile string) (authorities []*x509.Certificate, err error) {
	data, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read CA certificate: %w", err)
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil { // A bundle may hold other blocks.
			authorities = append(authorities, authority)
		}
	}
	if len(authorities) == 0 {
		return nil, fmt.Errorf("CA file %s holds no PEM certificate", caFile)
	}
	return authorities, nil
}

func isClusterAuthority(authority *x509.Certificate) bool {
	return strings.HasPrefix(authority.Subject.CommonName, authorityNamePrefix)
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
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
	config.Certificates, config.MinVersion, config.NextProtos = []tls.Certificate{certificate}, tls.VersionTLS13, nil
	config.ClientCAs, config.ClientAuth = config.RootCAs, tls.RequireAndVerifyClientCert
	installValidityClock(config, time.Now)
	return config, nil
}
