package config

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
)

// MaxShardCount is the largest shard_count.
const MaxShardCount = 1024

type validator struct{ errs []error }

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.errs = append(v.errs, fmt.Errorf(format, arguments...))
	}
}

func requireRange[T ~int | ~int64](v *validator, key string, value, minimum, maximum T) {
	v.require(value >= minimum && value <= maximum, "%s is %v, expected %v to %v", key, value, minimum, maximum)
}

// Validate reports every invalid value, one per line. It reads no files.
func (c Config) Validate() error {
	v := &validator{errs: []error{channel.ValidateName("server", c.Name), c.Ladder.Validate(), c.validateLiveKeys()}}
	v.require(c.ClusterID != "", "cluster_id is required; 'sparecast init' writes a complete configuration")
	v.require(c.DataDirectory != "", "data_directory is required")
	v.require(c.Encoder.Kind == encoder.KindFFmpeg || c.Encoder.Kind == encoder.KindSynthetic,
		"encoder.kind is %q, expected %s or %s", c.Encoder.Kind, encoder.KindFFmpeg, encoder.KindSynthetic)
	requireRange(v, "shard_count", c.ShardCount, 1, MaxShardCount)
	requireRange(v, "drain_timeout", c.DrainTimeout, 0, 24*time.Hour)
	requireRange(v, "limits.connections", c.Limits.Connections, 1, 10_000_000)
	requireRange(v, "limits.workers", c.Limits.Workers, 1, 10_000_000)
	requireRange(v, "limits.channels", c.Limits.Channels, 1, 10_000_000)
	v.require(c.Limits.Utilization >= 0 && c.Limits.Utilization <= 1, "limits.utilization is %v, expected 0 to 1", c.Limits.Utilization)
	v.require(c.Limits.Memory == 0 || c.Limits.Memory >= c.Storage.MemoryLimit+MinHeapSize,
		"limits.memory is %d bytes, expected 0 or at least 256MiB more than storage.memory_limit", c.Limits.Memory)
	v.require(c.Storage.MemoryLimit >= 64<<20, "storage.memory_limit is %d bytes, expected at least 64MiB", c.Storage.MemoryLimit)
	v.require(c.Storage.DiskLimit == 0 || c.Storage.DiskLimit >= 128<<20, "storage.disk_limit is %d bytes, expected 0 or at least 128MiB", c.Storage.DiskLimit)
	v.require(c.Log.Format == "text" || c.Log.Format == "json", "log.format is %q, expected text or json", c.Log.Format)
	c.validateMembers(v)
	c.validateListeners(v)
	c.validateSecurity(v)
	c.validateArchive(v)
	return errors.Join(v.errs...)
}

func (c Config) validateLiveKeys() error {
	v := &validator{errs: []error{c.LatencyMode.Validate()}}
	requireRange(v, "encoder.synthetic.rounds_per_pixel", c.Encoder.Synthetic.RoundsPerPixel, 1, 1000)
	decodeCost := c.Encoder.Synthetic.DecodeCost
	v.require(decodeCost >= 0 && decodeCost <= synthetic.MaxDecodeCost, "encoder.synthetic.decode_cost is %v, expected 0 to %d", decodeCost, synthetic.MaxDecodeCost)
	presetErr := c.Encoder.FFmpeg.Validate()
	v.require(presetErr == nil, "encoder.ffmpeg.%w", presetErr)
	requireRange(v, "retention", c.Retention, time.Second, 24*time.Hour)
	// A shorter window would end a broadcast between two punctual segments.
	requireRange(v, "reconnect_window", c.ReconnectWindow, media.TargetDuration+time.Second, time.Hour)
	requireRange(v, "commit_interval", c.CommitInterval, time.Millisecond, time.Second)
	requireRange(v, "archive.retention_days", c.Archive.RetentionDays, 0, 36_500)
	requireRange(v, "webhook.max_age", c.Webhook.MaxAge, time.Second, 7*24*time.Hour)
	if c.Webhook.URL != "" {
		// The URL is not quoted, because it may hold a credential.
		parsed, err := url.Parse(c.Webhook.URL)
		v.require(err == nil && isHTTPURL(parsed), "webhook.url must be an http or https URL")
		v.require(c.Secrets.WebhookSecretFile != "", "webhook.url needs secrets.webhook_secret_file")
	}
	return errors.Join(v.errs...)
}

func (c Config) validateMembers(v *validator) {
	_, isListed := c.FindMember()
	v.require(isListed || !c.MetadataOnly, "metadata_only is true, but members has no entry with name %q", c.Name)
	v.require(len(c.Members) >= 1 && len(c.Members) <= 7, "members has %d entries, expected 1 to 7", len(c.Members))
	seen := map[string]bool{}
	for index, member := range c.Members {
		key := fmt.Sprintf("members[%d]", index)
		v.errs = append(v.errs, channel.ValidateName(key, member.Name))
		c.validatePeerURL(v, key+".peer_url", member.PeerURL)
		c.validatePeerURL(v, key+".etcd_client_url", member.EtcdClientURL)
		c.validatePeerURL(v, key+".etcd_peer_url", member.EtcdPeerURL)
		for _, value := range []string{member.Name, member.PeerURL, member.EtcdClientURL, member.EtcdPeerURL} {
			v.require(value == "" || !seen[value], "%s repeats %q", key, value)
			seen[value] = true
		}
	}
}

func (c Config) validateListeners(v *validator) {
	_, isMember := c.FindMember()
	for _, listener := range []struct {
		key, address string
		// carriesCredentials marks listeners that are required and need TLS off loopback.
		carriesCredentials bool
	}{
		{"http", c.Listen.HTTP, true}, {"peer", c.Listen.Peer, true},
		{"etcd_client", c.Listen.EtcdClient, isMember}, {"etcd_peer", c.Listen.EtcdPeer, isMember},
		{"viewer", c.Listen.Viewer, false}, {"rtmp", c.Listen.RTMP, false}, {"rtmps", c.Listen.RTMPS, false}, {"srt", c.Listen.SRT, false},
		{"encrypted_srt", c.Listen.EncryptedSRT, false},
	} {
		if listener.address == "" && !listener.carriesCredentials {
			continue
		}
		host, port, _ := net.SplitHostPort(listener.address)
		_, err := strconv.ParseUint(port, 10, 16)
		v.require(err == nil, "listen.%s is %q, expected HOST:PORT", listener.key, listener.address)
		if err == nil && listener.carriesCredentials {
			c.requireProtectedHost(v, "listen."+listener.key, listener.address, host)
		}
	}
	v.require(c.Listen.SRT == "" || c.Listen.SRT != c.Listen.EncryptedSRT,
		"listen.srt and listen.encrypted_srt are both %q; clear listen.encrypted_srt, because listen.srt accepts encrypted callers too", c.Listen.SRT)
	if c.Advertise.PublicURL != "" {
		validateBaseURL(v, "advertise.public_url", c.Advertise.PublicURL)
	}
	if c.Advertise.PeerURL != "" {
		c.validatePeerURL(v, "advertise.peer_url", c.Advertise.PeerURL)
	}
}

func (c Config) validateSecurity(v *validator) {
	v.require((c.TLS.CA != "") == c.TLS.IsEnabled() && (c.TLS.Key != "") == c.TLS.IsEnabled(), "tls.ca, tls.certificate and tls.key must be set together")
	v.require((c.TLS.PublicCertificate == "") == (c.TLS.PublicKey == ""), "tls.public_certificate and tls.public_key must be set together")
	v.require(c.Listen.RTMPS == "" || c.TLS.IsEnabled() || c.TLS.PublicCertificate != "", "listen.rtmps needs tls.certificate or tls.public_certificate")
	v.require(c.Secrets.ClusterSecretFile != "", "secrets.cluster_secret_file is required")
}

func (c Config) validatePeerURL(v *validator, key, value string) {
	if parsed := validateBaseURL(v, key, value); parsed != nil {
		v.require(parsed.Scheme == c.TLS.GetScheme(), "%s is %q, expected the scheme %s to match the tls keys", key, value, c.TLS.GetScheme())
		c.requireProtectedHost(v, key, value, parsed.Hostname())
	}
}

func (c Config) requireProtectedHost(v *validator, key, value, host string) {
	v.require(c.TLS.IsEnabled() || c.AllowPlaintext || IsLoopback(host),
		"%s is %q, which is not on loopback; set the tls keys, or allow_plaintext: true", key, value)
}

// validateBaseURL returns nil if value is invalid.
func validateBaseURL(v *validator, key, value string) *url.URL {
	parsed, err := url.Parse(value)
	if err != nil || !isHTTPURL(parsed) || value != parsed.Scheme+"://"+parsed.Host || net.ParseIP(parsed.Hostname()).IsUnspecified() {
		v.require(false, "%s is %q, expected http(s)://HOST:PORT with a reachable host and no path", key, value)
		return nil
	}
	return parsed
}

func isHTTPURL(parsed *url.URL) bool {
	return (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Hostname() != ""
}

// IsLoopback reports whether host is localhost or a loopback address.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
