package pki

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"slices"
)

// maxStatedAuthorityCount keeps a ClientHello small. Of a larger CA file, such as a system's bundle, only clusters' authorities are stated.
const maxStatedAuthorityCount = 8

// formatTrustProtocol returns an ALPN value that no server selects. A client offers it to state that it trusts the authority with rawSubject.
func formatTrustProtocol(rawSubject []byte) string {
	return fmt.Sprintf("sparecast-ca/%.8x", sha256.Sum256(rawSubject))
}

// Certificates are those of a listener for clients. One of the two may be nil.
type Certificates struct {
	Cluster, Public *tls.Certificate
	// IsPublicWithoutSNI is for proxies that send no name and trust only the public authority. They cannot
	// be told from other clients that dial an address.
	IsPublicWithoutSNI bool
}

// Select chooses by the SNI name in hello, or without one by the listener's address. If both certificates
// are valid for that name, only a client that has stated its trust in the cluster's authority gets the cluster's.
func (c Certificates) Select(hello *tls.ClientHelloInfo) *tls.Certificate {
	if c.Cluster == nil || c.Public == nil {
		return cmp.Or(c.Cluster, c.Public)
	}
	name, trustsCluster := hello.ServerName, hasStatedTrust(hello, c.Cluster)
	switch {
	case name != "" && c.Cluster.Leaf.VerifyHostname(name) != nil, name == "" && c.IsPublicWithoutSNI && !trustsCluster:
		return c.Public
	case name == "":
		name, _, _ = net.SplitHostPort(hello.Conn.LocalAddr().String())
	}
	if c.Public.Leaf.VerifyHostname(name) == nil && (!trustsCluster || c.Cluster.Leaf.VerifyHostname(name) != nil) {
		return c.Public
	}
	return c.Cluster
}

// hasStatedTrust reports whether hello names the issuer of certificate, or of an intermediate in its chain.
func hasStatedTrust(hello *tls.ClientHelloInfo, certificate *tls.Certificate) bool {
	namesIssuer := func(issued *x509.Certificate) bool {
		return slices.Contains(hello.SupportedProtos, formatTrustProtocol(issued.RawIssuer))
	}
	return namesIssuer(certificate.Leaf) || slices.ContainsFunc(certificate.Certificate[1:], func(data []byte) bool {
		intermediate, err := x509.ParseCertificate(data)
		return err == nil && namesIssuer(intermediate)
	})
}

// WebSocketTransport keeps the ALPN values of LoadClientConfig in a WebSocket handshake. Transport must use only HTTP/1.
type WebSocketTransport struct{ *http.Transport }

// RoundTrip implements http.RoundTripper. net/http omits ALPN if the header has the canonical key Upgrade.
func (t WebSocketTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header["upgrade"] = request.Header.Values("Upgrade")
	request.Header.Del("Upgrade")
	return t.Transport.RoundTrip(request)
}
