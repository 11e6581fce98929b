package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
)

// authorityNamePrefix starts the common name of every authority that CreateAuthority returns.
const authorityNamePrefix = "Sparecast CA "

func isClusterAuthority(authority *x509.Certificate) bool {
	return strings.HasPrefix(authority.Subject.CommonName, authorityNamePrefix)
}

// CreateAuthority returns a self-signed certificate authority. Its name constraints permit only loopback and hosts,
// so that its key cannot impersonate other sites to a browser that trusts it.
func CreateAuthority(clusterID string, hosts ...string) (KeyPair, error) {
	template := &x509.Certificate{
		Subject:                     pkix.Name{CommonName: authorityNamePrefix + clusterID},
		KeyUsage:                    x509.KeyUsageCertSign,
		ExtKeyUsage:                 []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid:       true,
		IsCA:                        true,
		MaxPathLenZero:              true,
		PermittedDNSDomainsCritical: true,
	}
	permitHosts(template, append([]string{"localhost", "127.0.0.1"}, hosts...))
	return createKeyPair(template, authorityLifetime, nil)
}

// ExtendAuthority returns a certificate with the same name and key that permits hosts too, and outlasts a new server
// certificate. Earlier server certificates stay valid. It returns nil if authority suffices or has another origin.
func ExtendAuthority(authority KeyPair, hosts []string) ([]byte, error) {
	pair, err := tls.X509KeyPair(authority.Certificate, authority.Key)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	template := pair.Leaf
	// The authorities of release 0.3 have no constraints, and their hosts are unknown.
	hasNewHosts := len(template.PermittedDNSDomains) > 0 && permitHosts(template, hosts)
	if !isClusterAuthority(template) || !hasNewHosts && time.Until(template.NotAfter) > serverLifetime {
		return nil, nil
	}
	template.SerialNumber, template.NotAfter = nil, time.Now().Add(authorityLifetime)
	return signCertificate(template, template.PublicKey, &pair)
}

// permitHosts widens the name constraints of template, and reports whether they changed. A private IPv4 address
// permits its /24, so that clients usually need no new certificate for a further server.
func permitHosts(template *x509.Certificate, hosts []string) (hasChanged bool) {
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			hasChanged = permitAddress(template, address) || hasChanged
		} else {
			hasChanged = permitName(template, normalizeName(host)) || hasChanged
		}
	}
	return hasChanged
}

func permitAddress(template *x509.Certificate, address net.IP) (hasChanged bool) {
	if slices.ContainsFunc(template.PermittedIPRanges, func(permitted *net.IPNet) bool { return permitted.Contains(address) }) {
		return false
	}
	mask := net.CIDRMask(128, 128)
	if address.To4() != nil {
		mask = net.CIDRMask(32, 32)
		if address.IsPrivate() || address.IsLoopback() {
			mask = net.CIDRMask(24, 32)
		}
	}
	template.PermittedIPRanges = append(template.PermittedIPRanges, &net.IPNet{IP: address.Mask(mask), Mask: mask})
	return true
}

// permitName excludes the subdomains of a name such as "live", which is also a top-level domain, until one of them is permitted.
func permitName(template *x509.Certificate, name string) (hasChanged bool) {
	if domain := strings.TrimPrefix(name, "*."); !slices.Contains(template.PermittedDNSDomains, domain) {
		isParent := slices.ContainsFunc(template.PermittedDNSDomains, func(other string) bool { return strings.HasSuffix(other, "."+domain) })
		if !strings.Contains(domain, ".") && domain != "localhost" && !isParent {
			template.ExcludedDNSDomains = append(template.ExcludedDNSDomains, "."+domain)
		}
		template.PermittedDNSDomains, hasChanged = append(template.PermittedDNSDomains, domain), true
	}
	excludedCount := len(template.ExcludedDNSDomains)
	template.ExcludedDNSDomains = slices.DeleteFunc(template.ExcludedDNSDomains, func(suffix string) bool { return strings.HasSuffix(name, suffix) })
	return hasChanged || len(template.ExcludedDNSDomains) < excludedCount
}

// removeConstraints returns a trust anchor with the name and key of authority. Verifiers do not check
// the signature of an anchor, so a temporary key signs it.
func removeConstraints(authority x509.Certificate) ([]byte, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	authority.PermittedDNSDomains, authority.ExcludedDNSDomains, authority.PermittedIPRanges = nil, nil, nil
	return signCertificate(&authority, authority.PublicKey, &tls.Certificate{Leaf: &x509.Certificate{RawSubject: authority.RawSubject}, PrivateKey: key})
}
