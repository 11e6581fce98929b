package config

import (
	"net"
	"strconv"
)

// DefaultBasePort is the first port of a server with the default configuration.
const DefaultBasePort = 8100

// Offsets from a server's base port, in the defaults and in what init and dev write.
const (
	HTTPPortOffset = iota
	RTMPPortOffset
	SRTPortOffset
	PeerPortOffset
	EtcdClientPortOffset
	EtcdPeerPortOffset
	ViewerPortOffset
	RTMPSPortOffset
	// PortsPerServer is the least distance between the base ports of two servers on one host.
	PortsPerServer
)

// PortRange is the PortsPerServer ports of one server.
type PortRange struct {
	Host     string
	BasePort int
}

// RemovePlaintextIngest leaves the listeners for publishers that expose no stream key.
func (l *Listen) RemovePlaintextIngest() { l.RTMP, l.SRT, l.EncryptedSRT = "", "", l.SRT }

// HasPlaintextIngest reports whether a listener accepts a stream key without encryption.
func (l Listen) HasPlaintextIngest() bool { return l.RTMP != "" || l.SRT != "" }

// GetAddress returns the HOST:PORT at an offset.
func (r PortRange) GetAddress(offset int) string {
	return net.JoinHostPort(r.Host, strconv.Itoa(r.BasePort+offset))
}

// BuildListen returns the addresses of all listeners but Viewer, which is optional, and RTMPS if
// there is no certificate.
func (r PortRange) BuildListen(hasTLS bool) Listen {
	listen := Listen{
		HTTP: r.GetAddress(HTTPPortOffset), RTMP: r.GetAddress(RTMPPortOffset), SRT: r.GetAddress(SRTPortOffset),
		Peer: r.GetAddress(PeerPortOffset), EtcdClient: r.GetAddress(EtcdClientPortOffset), EtcdPeer: r.GetAddress(EtcdPeerPortOffset),
	}
	if hasTLS {
		listen.RTMPS = r.GetAddress(RTMPSPortOffset)
	}
	return listen
}
