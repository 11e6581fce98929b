package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/pocket-arena/sparecast/internal/platform/strictyaml"
)

const minimalFile = `name: a
cluster_id: test
encoder: {kind: synthetic}
secrets: {cluster_secret_file: cluster.secret}
members:
  - {name: a, peer_url: "http://127.0.0.1:1", etcd_client_url: "http://127.0.0.1:2", etcd_peer_url: "http://127.0.0.1:3"}
`

func loadText(t *testing.T, text string, environment map[string]string, overrides ...string) (Config, error) {
	path := filepath.Join(t.TempDir(), "sparecast.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path, func(name string) string { return environment[name] }, overrides)
}

func TestCommentedFileEqualsDefaults(t *testing.T) {
	var decoded Config
	require.NoError(t, strictyaml.Decode(defaultFile, &decoded))
	require.Equal(t, NewDefault(), decoded)

	var listKeys func(*yaml.Node) []string
	listKeys = func(node *yaml.Node) (keys []string) {
		for index := 0; node.Kind == yaml.MappingNode && index < len(node.Content); index += 2 {
			keys = append(append(keys, node.Content[index].Value), listKeys(node.Content[index+1])...)
		}
		return keys
	}
	var file, fields yaml.Node
	require.NoError(t, yaml.Unmarshal(defaultFile, &file))
	require.NoError(t, fields.Encode(NewDefault()))
	require.Equal(t, listKeys(&fields), listKeys(file.Content[0]), "Render requires every key, in the order of the fields")
}

func TestRenderedFileLoadsToTheSameValues(t *testing.T) {
	expected, err := loadText(t, minimalFile, nil, "zone=# null: 'x'", "storage.disk_limit=1500MB", "log.level=debug")
	require.NoError(t, err)
	rendered, err := expected.Render()
	require.NoError(t, err)
	require.Contains(t, string(rendered), "# How long a segment stays stored, or longer if HLS requires that.")
	actual, err := loadText(t, string(rendered), nil)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestFlagsOverrideEnvironmentOverridesFile(t *testing.T) {
	c, err := loadText(t, minimalFile+"retention: 3m\nzone: file\ndrain_timeout: 1s\n", map[string]string{
		"SPARECAST_RETENTION": "4m", "SPARECAST_ZONE": "environment", "SPARECAST_STORAGE_MEMORY_LIMIT": "1.5 GiB", "SPARECAST_VERSION": "v2.0.0",
	}, "zone=flag", "log.level=warn")
	require.NoError(t, err)
	require.Equal(t, time.Second, c.DrainTimeout)
	require.Equal(t, 4*time.Minute, c.Retention)
	require.Equal(t, "flag", c.Zone)
	require.Equal(t, Size(3<<29), c.Storage.MemoryLimit)
	require.Equal(t, slog.LevelWarn, c.Log.Level)
	require.Equal(t, Advertise{PublicURL: "http://127.0.0.1:8100", PeerURL: "http://127.0.0.1:1"}, c.Advertise)
}

func TestRelativePathsDependOnTheirSource(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("etc", 0o700))
	require.NoError(t, os.WriteFile("etc/s.yaml", []byte("\ufeff"+strings.ReplaceAll(minimalFile, "\n", "\r\n")), 0o600))
	require.NoError(t, os.WriteFile("etc/cluster.secret", []byte("\ufeff0123456789abcdef\r\n"), 0o600))
	c, err := Load("etc/s.yaml", func(string) string { return "" }, []string{"data_directory=state"})
	require.NoError(t, err)
	expected, err := filepath.Abs("state")
	require.NoError(t, err)
	require.Equal(t, expected, c.DataDirectory)
	secrets, err := c.ReadSecrets()
	require.NoError(t, err)
	require.Equal(t, Secrets{ClusterSecret: "0123456789abcdef"}, secrets)

	require.NoError(t, os.WriteFile("etc/cluster.secret", []byte("hunter2"), 0o600))
	_, err = c.ReadSecrets()
	require.ErrorContains(t, err, "secrets.cluster_secret_file")
	require.NotContains(t, err.Error(), "hunter2")
}

func TestInvalidFileIsRefused(t *testing.T) {
	for addition, expected := range map[string]string{
		"retension: 1m":               `line 7: unknown key "retension"`,
		"log:\n  colour: true":        `line 8: unknown key "colour"`,
		"name: b":                     `line 7: mapping key "name" already defined`,
		"version: 2\nnew_key: 1":      "version is 2, expected 1",
		"retention: 120":              "line 7",
		"shard_count: 0":              "shard_count is 0",
		"limits: {write_rate: 800Mb}": "in bits",
		"reconnect_window: 3s":        "reconnect_window is 3s",
		"ladder: [{name: low, width: 284, height: 160, frame_rate: .nan, bitrate: 230000}]": "frame_rate >= 1",
		"storage: {disk_limit: 100MB}":                 "at least 128MiB",
		"storage: {disk_limit: '1,5GiB'}":              `line 7: size "1,5GiB"`,
		"storage: {memory_limit: 512}":                 "storage.memory_limit is 512 bytes",
		"ladder: []":                                   "ladder has 0 renditions",
		"---\nzone: b":                                 "second YAML document",
		"listen: {rtmp: '1935'}":                       `listen.rtmp is "1935"`,
		"listen: {http: ':80'}":                        "allow_plaintext",
		"listen: {etcd_peer: '0.0.0.0:80'}":            "allow_plaintext",
		"listen: {rtmps: ':443'}":                      "listen.rtmps needs",
		"tls: {certificate: c}":                        "must be set together",
		"tls: {ca: a, certificate: c, key: k}":         "expected the scheme https",
		"webhook: {url: 'https://site.example/hook'}":  "needs secrets.webhook_secret_file",
		"allow_plaintext: true\nlisten: {http: ':80'}": "advertise.public_url",
	} {
		_, err := loadText(t, minimalFile+addition, nil)
		require.ErrorContains(t, err, expected, addition)
	}
}

func TestInvalidOverrideIsRefused(t *testing.T) {
	for override, expected := range map[string]string{
		"encoder.kind=":  `encoder.kind is ""`,
		"members=[]":     "members has 0 entries",
		"retention":      "key=value",
		"retention=":     "empty value",
		"retention=soon": "retention=soon",
		"log.colour=1":   `unknown key "log.colour"`,
	} {
		_, err := loadText(t, minimalFile, nil, override)
		require.ErrorContains(t, err, expected, override)
	}
}
