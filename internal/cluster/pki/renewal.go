package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync/atomic"
	"time"
)

// Identity is a server's certificate for mutual TLS, which can be renewed while Config and its clones are in use.
type Identity struct {
	Config *tls.Config

	certificate atomic.Pointer[tls.Certificate]
	clock       *validityClock
}

// LoadIdentity is LoadMutualConfig with a certificate that can be renewed.
func LoadIdentity(caFile, certificateFile, keyFile string) (*Identity, error) {
	config, err := LoadMutualConfig(caFile, certificateFile, keyFile)
	if err != nil {
		return nil, err
	}
	i := &Identity{Config: config, clock: installValidityClock(config, time.Now)}
	i.certificate.Store(&config.Certificates[0])
	config.Certificates = nil
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return i.GetCertificate(), nil }
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return i.GetCertificate(), nil }
	return i, nil
}

// GetCertificate returns the certificate in use.
func (i *Identity) GetCertificate() *tls.Certificate { return i.certificate.Load() }

// ReplaceCertificate uses a PEM certificate and key for later connections, unless a peer would refuse them for one of hosts.
func (i *Identity) ReplaceCertificate(certificatePEM, keyPEM []byte, hosts ...string) error {
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return err
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := buildVerifyOptions(&certificate, i.Config.RootCAs)
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if _, err := certificate.Leaf.Verify(options); err != nil {
			return fmt.Errorf("the authority in use does not accept it: %w", err)
		}
	}
	for _, host := range hosts {
		if err := certificate.Leaf.VerifyHostname(host); err != nil {
			return err
		}
	}
	i.certificate.Store(&certificate)
	i.clock.mutex.Lock()
	defer i.clock.mutex.Unlock()
	i.clock.certificate = certificate.Leaf
	return nil
}

func buildVerifyOptions(certificate *tls.Certificate, authorities *x509.CertPool) x509.VerifyOptions {
	options := x509.VerifyOptions{Roots: authorities, Intermediates: x509.NewCertPool()}
	for _, intermediateDER := range certificate.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(intermediateDER); err == nil {
			options.Intermediates.AddCert(intermediate)
		}
	}
	return options
}
