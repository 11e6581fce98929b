package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
)

// formatTrustProtocol returns an ALPN value that no server selects. A client offers it to state that it trusts the authority with rawSubject.
func formatTrustProtocol(rawSubject []byte) string {
	return fmt.Sprintf("sparecast-ca/%.8x", sha256.Sum256(rawSubject))
}

// SelectCertificate chooses by the SNI name in hello, or without one by the listener's address. Either certificate may be nil.
// If both are valid for that name, only a client that has stated its trust in the cluster's authority gets clusterCertificate.
func SelectCertificate(hello *tls.ClientHelloInfo, clusterCertificate, publicCertificate *tls.Certificate) *tls.Certificate {
	name := hello.ServerName
	switch {
	case publicCertificate == nil:
		return clusterCertificate
	case clusterCertificate == nil, name != "" && clusterCertificate.Leaf.VerifyHostname(name) != nil:
		return publicCertificate
	case name == "":
		name, _, _ = net.SplitHostPort(hello.Conn.LocalAddr().String())
	}
	if publicCertificate.Leaf.VerifyHostname(name) == nil && !slices.Contains(hello.SupportedProtos, formatTrustProtocol(clusterCertificate.Leaf.RawIssuer)) {
		return publicCertificate
	}
	return clusterCertificate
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
