package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
	"time"
)

// LoadClientConfig returns a configuration that trusts only the certificates in caFile, or the
// system's if caFile is empty.
func LoadClientConfig(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return &tls.Config{}, nil
	}
	anchors, err := ReadTrustAnchors(caFile)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(anchors)
	authorities := parseCertificates(anchors)
	for _, authority := range authorities {
		if isClusterAuthority(authority) || len(authorities) <= maxStatedAuthorityCount {
			config.NextProtos = append(config.NextProtos, formatTrustProtocol(authority.RawSubject))
		}
	}
	if config.NextProtos != nil { // A server refuses a list without a protocol that it speaks.
		config.NextProtos = append(config.NextProtos, "http/1.1")
	}
	return config, nil
}

// ReadTrustAnchors returns the certificates in caFile as PEM, with no name constraints on a cluster's authority. Those protect a
// browser's other sites. A server or worker connects only to the cluster, and must accept the hosts that ExtendAuthority adds later.
func ReadTrustAnchors(caFile string) (anchors []byte, err error) {
	data, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read CA certificate: %w", err)
	}
	for _, authority := range parseCertificates(data) {
		anchor := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Raw})
		if isClusterAuthority(authority) && len(authority.PermittedDNSDomains) > 0 {
			if anchor, err = removeConstraints(*authority); err != nil {
				return nil, err
			}
		}
		anchors = append(anchors, anchor...)
	}
	if anchors == nil {
		return nil, fmt.Errorf("CA file %s holds no PEM certificate", caFile)
	}
	return anchors, nil
}

// parseCertificates skips the other blocks of a PEM bundle.
func parseCertificates(data []byte) (certificates []*x509.Certificate) {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

// FindAuthorityExpiry returns when the last chain from the certificate loses one of its authorities.
// It returns the zero time if the certificate has no valid chain.
func (i *Identity) FindAuthorityExpiry() (expiry time.Time) {
	certificate := i.GetCertificate()
	options := buildVerifyOptions(certificate, i.Config.RootCAs)
	// An authority may have expired since the certificate was issued, or have been issued after it.
	for _, options.CurrentTime = range []time.Time{certificate.Leaf.NotBefore, time.Now()} {
		chains, _ := certificate.Leaf.Verify(options)
		for _, chain := range chains {
			first := slices.MinFunc(chain[min(1, len(chain)-1):], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
			if first.NotAfter.After(expiry) {
				expiry = first.NotAfter
			}
		}
	}
	return expiry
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
