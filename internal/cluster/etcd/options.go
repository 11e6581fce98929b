package etcd

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

// Member is a server that runs an etcd member. Other servers reach it only at these URLs.
type Member struct {
	Name          string
	EtcdPeerURL   string
	EtcdClientURL string
	PeerURL       string // Base URL of the server's peer listener.
}

// TLSFiles are the PEM files for mutual TLS on both etcd listeners.
type TLSFiles struct {
	CAFile, CertFile, KeyFile string
	GetTime                   func() time.Time // Optional; as tls.Config.Time.
}

// Options configures a Store.
type Options struct {
	Name      string   // This server runs a member if Members has this name; otherwise it is only a client.
	Zone      string   // Only reported, in MemberStatus.
	ClusterID string   // Unique to the cluster. A member refuses the data and the peers of any other cluster.
	Members   []Member // The same on every server.

	// Used only by a member. Directory belongs to this package alone.
	Directory           string
	PeerListenAddress   string // host:port behind EtcdPeerURL.
	ClientListenAddress string // host:port behind EtcdClientURL.

	TLS        *TLSFiles    // If nil, the etcd listeners are unauthenticated and the etcd URLs use http.
	PeerClient *http.Client // Authenticates to the peer routes.
	// IsSlow, if set, reports whether a server's links are slow, lossy or silent. Its member then does not lead.
	IsSlow func(cluster.ServerID) bool
	// CheckAddress, if set, precedes each request to join a group that has a leader. It fails if the name
	// has moved to another machine, whose member this one would displace. It may call the Store.
	CheckAddress func(context.Context) error
	// OnCommitsLost, if set, receives the first error that wraps ErrCommitsLost. It must not block. The caller
	// must then discard what it has read, and replace the Store.
	OnCommitsLost func(error)
	Logger        *slog.Logger
	Registerer    prometheus.Registerer // Optional.

	extraSyncLatency   func() time.Duration // Lets tests simulate a slow disk.
	scrubInterval      time.Duration        // Lets tests replace minScrubInterval.
	beforeInstall      func(*instance)      // Lets tests make a snapshot slow.
	retainedEntryCount uint64               // Lets tests reach a snapshot with few entries.
}

func (o *Options) validate() error {
	if o.Name == "" || o.ClusterID == "" || o.PeerClient == nil || len(o.Members) == 0 {
		return errors.New("metadata requires Name, ClusterID, PeerClient and at least one entry in Members")
	}
	scheme := "http"
	if o.TLS != nil {
		scheme = "https"
	}
	for index, member := range o.Members {
		if member.Name == "" || member.PeerURL == "" {
			return fmt.Errorf("metadata member %d requires a name (%q) and a peer URL (%q)", index, member.Name, member.PeerURL)
		}
		for _, text := range []string{member.EtcdPeerURL, member.EtcdClientURL} {
			if parsed, err := url.Parse(text); err != nil || parsed.Scheme != scheme || parsed.Port() == "" || parsed.Path != "" {
				return fmt.Errorf("metadata member %q has etcd URL %q, expected %s://HOST:PORT", member.Name, text, scheme)
			}
		}
		for _, other := range o.Members[:index] {
			if cluster.ComputeServerID(other.Name) == cluster.ComputeServerID(member.Name) || other.EtcdPeerURL == member.EtcdPeerURL {
				return fmt.Errorf("metadata members %q and %q have the same server ID or etcd peer URL", other.Name, member.Name)
			}
		}
	}
	if _, isMember := o.findMember(o.Name); isMember && (o.Directory == "" || o.PeerListenAddress == "" || o.ClientListenAddress == "") {
		return fmt.Errorf("metadata member %q requires Directory, PeerListenAddress and ClientListenAddress", o.Name)
	}
	return nil
}

func (o *Options) findMember(name string) (Member, bool) {
	index := slices.IndexFunc(o.Members, func(member Member) bool { return member.Name == name })
	if index < 0 {
		return Member{}, false
	}
	return o.Members[index], true
}

func (o *Options) listMemberNames() []string {
	var names []string
	for _, member := range o.Members {
		names = append(names, member.Name)
	}
	slices.Sort(names)
	return names
}

func (o *Options) computeEtcdClusterID() uint64 {
	digest := sha256.Sum256([]byte("sparecast etcd cluster " + o.ClusterID))
	return binary.BigEndian.Uint64(digest[:])
}

func (o *Options) getTLSInfo() transport.TLSInfo {
	if o.TLS == nil {
		return transport.TLSInfo{}
	}
	return transport.TLSInfo{TrustedCAFile: o.TLS.CAFile, CertFile: o.TLS.CertFile, KeyFile: o.TLS.KeyFile, ClientCertAuth: true}
}
