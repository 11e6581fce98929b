// Package pki issues a cluster's certificates and loads them into TLS configurations.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"hash/crc32"
	"net"
	"strings"
	"time"
)

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// serverLifetime is the longest that Apple's clients accept.
	serverLifetime = 825 * 24 * time.Hour
	// maxStaggerDays bounds how much earlier a server certificate expires, by its name, so that those of one init do not expire at once.
	maxStaggerDays = 20
	// backdating keeps a new certificate valid on a machine whose clock is behind.
	backdating = 24 * time.Hour
)

// KeyPair is a certificate and its private key, as PEM.
type KeyPair struct {
	Certificate, Key []byte
}

// IssueServer returns a certificate for the DNS names and IP addresses in hosts. It is valid for
// both ends of mutual TLS.
func IssueServer(authority KeyPair, name string, hosts []string) (KeyPair, error) {
	issuer, err := tls.X509KeyPair(authority.Certificate, authority.Key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("load certificate authority: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, normalizeName(host))
		}
	}
	stagger := time.Duration(crc32.ChecksumIEEE([]byte(name))%(maxStaggerDays*24)) * time.Hour
	return createKeyPair(template, serverLifetime-stagger, &issuer)
}

// normalizeName returns the one spelling of a DNS name in certificates and constraints. GnuTLS compares those byte by byte.
func normalizeName(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }

// createKeyPair self-signs the certificate if issuer is nil.
func createKeyPair(template *x509.Certificate, lifetime time.Duration, issuer *tls.Certificate) (KeyPair, error) {
	key, err := generateKey()
	if err != nil {
		return KeyPair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	template.NotAfter = template.NotBefore.Add(lifetime)
	certificate, err := signCertificate(template, key.Public(), issuer)
	if err != nil {
		return KeyPair{}, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode key: %w", err)
	}
	return KeyPair{Certificate: certificate, Key: pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})}, nil
}

func generateKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// signCertificate returns PEM.
func signCertificate(template *x509.Certificate, publicKey any, issuer *tls.Certificate) ([]byte, error) {
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), nil
}
