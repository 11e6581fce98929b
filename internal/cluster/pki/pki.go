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
	"net"
	"time"
)

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// serverLifetime is the longest that Apple's clients accept.
	serverLifetime = 825 * 24 * time.Hour
	// backdating keeps a new certificate valid on a machine whose clock is behind.
	backdating = 24 * time.Hour
)

// authorityNamePrefix starts the common name of every authority that CreateAuthority returns.
const authorityNamePrefix = "Sparecast CA "

// KeyPair is a certificate and its private key, as PEM.
type KeyPair struct {
	Certificate, Key []byte
}

// CreateAuthority returns a self-signed certificate authority.
func CreateAuthority(clusterID string) (KeyPair, error) {
	return createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: authorityNamePrefix + clusterID},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, authorityLifetime, nil)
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
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return createKeyPair(template, serverLifetime, &issuer)
}

// createKeyPair self-signs the certificate if issuer is nil.
func createKeyPair(template *x509.Certificate, lifetime time.Duration, issuer *tls.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate key: %w", err)
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	template.NotAfter = template.NotBefore.Add(lifetime)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode key: %w", err)
	}
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}
