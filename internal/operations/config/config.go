// Package config loads and validates a server's configuration. sparecast.yaml documents every key.
package config

import (
	"encoding/json"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/ffmpeg"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
)

// Version is the format version of the configuration file.
const Version = 1

// Config is the configuration of one server.
type Config struct {
	Version             int                 `yaml:"version"`
	Name                string              `yaml:"name"`
	Zone                string              `yaml:"zone"`
	MetadataOnly        bool                `yaml:"metadata_only"`
	DataDirectory       string              `yaml:"data_directory"`
	ClusterID           string              `yaml:"cluster_id"`
	ShardCount          int                 `yaml:"shard_count"`
	Encoder             Encoder             `yaml:"encoder"`
	Ladder              media.Ladder        `yaml:"ladder"`
	Retention           time.Duration       `yaml:"retention"`
	ReconnectWindow     time.Duration       `yaml:"reconnect_window"`
	CommitInterval      time.Duration       `yaml:"commit_interval"`
	LatencyMode         channel.LatencyMode `yaml:"latency_mode"`
	MasterListsGaps     bool                `yaml:"master_lists_gaps"`
	AllowDirectPlayback bool                `yaml:"allow_direct_playback"`
	Members             []Member            `yaml:"members"`
	Listen              Listen              `yaml:"listen"`
	Advertise           Advertise           `yaml:"advertise"`
	Storage             Storage             `yaml:"storage"`
	Archive             Archive             `yaml:"archive"`
	Limits              Limits              `yaml:"limits"`
	TLS                 TLS                 `yaml:"tls"`
	AllowPlaintext      bool                `yaml:"allow_plaintext"`
	Secrets             SecretFiles         `yaml:"secrets"`
	Webhook             Webhook             `yaml:"webhook"`
	DrainTimeout        time.Duration       `yaml:"drain_timeout"`
	Log                 Log                 `yaml:"log"`
}

// Encoder selects what workers run.
type Encoder struct {
	Kind      string                `yaml:"kind"`
	Economy   bool                  `yaml:"economy"`
	Slow      bool                  `yaml:"slow"`
	FFmpeg    ffmpeg.ClusterOptions `yaml:"ffmpeg"`
	Synthetic synthetic.Options     `yaml:"synthetic"`
}

// GetSettings returns what a server sends to its workers.
func (e Encoder) GetSettings() encoder.Settings {
	optionsByKind := map[string]any{encoder.KindSynthetic: e.Synthetic, encoder.KindFFmpeg: e.FFmpeg}
	options, _ := json.Marshal(optionsByKind[e.Kind]) // The options have no field that can fail.
	return encoder.Settings{Kind: e.Kind, Options: string(options)}
}

// Member is a server that runs an etcd member.
type Member struct {
	Name          string `yaml:"name"`
	PeerURL       string `yaml:"peer_url"`
	EtcdClientURL string `yaml:"etcd_client_url"`
	EtcdPeerURL   string `yaml:"etcd_peer_url"`
}

// Listen holds HOST:PORT addresses. Viewer, RTMP, RTMPS, SRT and EncryptedSRT may be empty.
type Listen struct {
	HTTP         string `yaml:"http"`
	Viewer       string `yaml:"viewer"`
	RTMP         string `yaml:"rtmp"`
	RTMPS        string `yaml:"rtmps"`
	SRT          string `yaml:"srt"`
	EncryptedSRT string `yaml:"encrypted_srt"`
	Peer         string `yaml:"peer"`
	EtcdClient   string `yaml:"etcd_client"`
	EtcdPeer     string `yaml:"etcd_peer"`
}

// Advertise holds the server's base URLs. Load fills in both.
type Advertise struct {
	PublicURL string `yaml:"public_url"`
	PeerURL   string `yaml:"peer_url"`
}

// Storage bounds the object store. A DiskLimit of 0 means no limit.
type Storage struct {
	MemoryLimit Size `yaml:"memory_limit"`
	DiskLimit   Size `yaml:"disk_limit"`
}

// MinHeapSize is the least that Limits.Memory must leave beside Storage.MemoryLimit.
const MinHeapSize = 256 << 20

// Limits bounds what one server admits.
type Limits struct {
	Connections int     `yaml:"connections"`
	Workers     int     `yaml:"workers"`
	Channels    int     `yaml:"channels"`
	Memory      Size    `yaml:"memory"`
	WriteRate   Size    `yaml:"write_rate"` // Per second.
	Utilization float64 `yaml:"utilization"`
}

// TLS names PEM files.
type TLS struct {
	CA                string `yaml:"ca"`
	Certificate       string `yaml:"certificate"`
	Key               string `yaml:"key"`
	PublicCertificate string `yaml:"public_certificate"`
	PublicKey         string `yaml:"public_key"`
	PublicWithoutSNI  bool   `yaml:"public_without_sni"`
}

// IsEnabled reports whether peer, etcd and listen.http traffic is encrypted.
func (t TLS) IsEnabled() bool { return t.Certificate != "" }

// GetScheme returns the scheme of the server's URLs.
func (t TLS) GetScheme() string {
	if t.IsEnabled() {
		return "https"
	}
	return "http"
}

// Webhook configures event delivery.
type Webhook struct {
	URL    string        `yaml:"url"`
	MaxAge time.Duration `yaml:"max_age"`
}

// Log configures logging.
type Log struct {
	Level  slog.Level `yaml:"level"`
	Format string     `yaml:"format"`
}

// NewLogger returns a logger with the configured format.
func (l Log) NewLogger(output io.Writer, level slog.Leveler) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if l.Format == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// NewDefault returns the defaults. Name, ClusterID, Encoder.Kind, Members and
// Secrets.ClusterSecretFile have none.
func NewDefault() Config {
	return Config{
		Version:         Version,
		DataDirectory:   "data",
		ShardCount:      64,
		Encoder:         Encoder{Economy: true, Slow: true, FFmpeg: ffmpeg.ClusterOptions{Preset: ffmpeg.DefaultPreset}, Synthetic: synthetic.Options{RoundsPerPixel: 1}},
		Ladder:          media.NewDefaultLadder(),
		Retention:       2 * time.Minute,
		ReconnectWindow: 30 * time.Second,
		LatencyMode:     channel.LatencyStandard,
		CommitInterval:  100 * time.Millisecond,
		Members:         []Member{},
		Listen:          PortRange{Host: "127.0.0.1", BasePort: DefaultBasePort}.BuildListen(false),
		Storage:         Storage{MemoryLimit: 1 << 30},
		Archive:         Archive{RetentionDays: 30},
		Limits:          Limits{Connections: 50_000, Workers: 20_000, Channels: 10_000, Utilization: 0.8},
		TLS:             TLS{PublicWithoutSNI: true},
		Webhook:         Webhook{MaxAge: 24 * time.Hour},
		DrainTimeout:    5 * time.Minute,
		Log:             Log{Level: slog.LevelInfo, Format: "text"},
	}
}

// FindMember returns this server's entry in Members.
func (c Config) FindMember() (Member, bool) {
	index := slices.IndexFunc(c.Members, func(member Member) bool { return member.Name == c.Name })
	if index < 0 {
		return Member{}, false
	}
	return c.Members[index], true
}

// GetDefaultMemberCount returns how many servers of a new cluster run an etcd member.
func GetDefaultMemberCount(serverCount int) int {
	if serverCount < 3 {
		return 1
	}
	return 3
}
