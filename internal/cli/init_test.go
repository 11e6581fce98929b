package cli

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/pki"
	"github.com/pocket-arena/sparecast/internal/operations/config"
)

func TestInitWritesSelfContainedServerDirectories(t *testing.T) {
	t.Chdir(t.TempDir())
	const line = "init --encoder ffmpeg --server a=a.invalid --server b=192.0.2.2:9000 --server c=2001:db8::3 --zone b=rack-2 --set retention=5m --extra-host lb.invalid"
	output := requireSuccess(t, line)
	requireFailure(t, line, "replaces nothing")
	requireFailure(t, "init --add --server a=192.0.2.9", "replaces nothing")
	requireSuccess(t, "init --add --server d=d.invalid")
	require.NoError(t, filepath.Walk("sparecast-cluster", func(path string, info fs.FileInfo, err error) error {
		require.Zero(t, info.Mode().Perm()&0o077, path)
		return err
	}))
	require.FileExists(t, "sparecast-cluster/.gitignore")
	client, err := config.LoadClient("sparecast-cluster/client.yaml")
	require.NoError(t, err)
	require.Equal(t, []string{"https://a.invalid:8100", "https://192.0.2.2:9000", "https://[2001:db8::3]:8100"}, client.Servers)
	trusted, err := pki.LoadClientConfig(client.CAFile)
	require.NoError(t, err)

	distinctSecrets := map[config.Secrets]bool{}
	for name, host := range map[string]string{"a": "lb.invalid", "b": "192.0.2.2", "c": "2001:db8::3", "d": "d.invalid"} {
		require.NoError(t, os.Rename(filepath.Join("sparecast-cluster", name), name))
		require.NoFileExists(t, filepath.Join(name, "ca.key"))
		c, err := config.Load(filepath.Join(name, "sparecast.yaml"), os.Getenv, nil)
		require.NoError(t, err)
		_, isMember := c.FindMember()
		require.Equal(t, name != "d", isMember)
		require.Equal(t, name == "b", c.Zone == "rack-2")
		require.Equal(t, "5m0s", c.Retention.String())
		secrets, err := c.ReadSecrets()
		require.NoError(t, err)
		require.NotContains(t, output, secrets.AdminToken)
		distinctSecrets[secrets] = true
		mutual, err := pki.LoadMutualConfig(c.TLS.CA, c.TLS.Certificate, c.TLS.Key)
		require.NoError(t, err)
		_, err = mutual.Certificates[0].Leaf.Verify(x509.VerifyOptions{Roots: trusted.RootCAs, DNSName: host})
		require.NoError(t, err)
	}
	require.Len(t, distinctSecrets, 1)
}

func TestOnlyNewClustersKeepTheirOwnCertificateWithoutSNI(t *testing.T) {
	t.Chdir(t.TempDir())
	isPublicWithoutSNI := func(server string) bool {
		c, err := config.Load(filepath.Join("sparecast-cluster", server, "sparecast.yaml"), os.Getenv, nil)
		require.NoError(t, err)
		return c.TLS.PublicWithoutSNI
	}
	requireSuccess(t, "init --encoder ffmpeg --server a=192.0.2.1")
	require.False(t, isPublicWithoutSNI("a"))

	paths, err := filepath.Glob("sparecast-cluster/*.yaml")
	require.NoError(t, err)
	for _, path := range append(paths, "sparecast-cluster/a/sparecast.yaml") { // Release 0.3 wrote no such key.
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(data), "public_without_sni: false", "")), 0o600))
	}
	requireSuccess(t, "init --add --server b=192.0.2.2")
	require.True(t, isPublicWithoutSNI("a"))
	require.True(t, isPublicWithoutSNI("b"))
}

func TestInitSelectsShardCountFromServerCount(t *testing.T) {
	t.Chdir(t.TempDir())
	line := "init --encoder ffmpeg"
	for index := range 20 {
		line += fmt.Sprintf(" --server s%d=192.0.2.%d", index, index+1)
	}
	for directory, test := range map[string]struct {
		line          string
		expectedCount int
	}{"small": {"init --encoder ffmpeg --server s0=192.0.2.1", 64}, "large": {line, 120}, "given": {line + " --shards 7", 7}} {
		requireSuccess(t, test.line+" --output-dir "+directory)
		c, err := config.ReadFile(filepath.Join(directory, "s0", "sparecast.yaml"))
		require.NoError(t, err)
		require.Equal(t, test.expectedCount, c.ShardCount, directory)
	}
}

func TestInitWritesNothingForInvalidArguments(t *testing.T) {
	t.Chdir(t.TempDir())
	for arguments, expected := range map[string]string{
		"--server a=h":                                    "--encoder is required",
		"--encoder x264 --server a=h":                     `encoder.kind is "x264"`,
		"--encoder ffmpeg --server 192.0.2.1":             "NAME=HOST",
		"--encoder ffmpeg --server a=https://h":           "NAME=HOST",
		"--encoder ffmpeg --server ../a=h":                "server name",
		"--encoder ffmpeg --server a=h,b=h:8103":          "8 apart",
		"--encoder ffmpeg --server a=h,b=i --members 2":   "members has 2 entries",
		"--encoder ffmpeg --server a=h --zone b=z":        `--zone names "b"`,
		"--encoder ffmpeg --server a=h --set listen.srt=": "derives that key",
		"--add --server a=h":                              "an earlier init",
	} {
		requireFailure(t, "init "+arguments, expected)
		require.NoDirExists(t, "sparecast-cluster")
	}
}

func TestAddedServerInheritsTheFlagsOfTheFirstInit(t *testing.T) {
	t.Chdir(t.TempDir())
	requireSuccess(t, "init --encoder ffmpeg --server a=a.invalid --extra-host lb.invalid --data-dir /data")
	require.NoError(t, os.RemoveAll("sparecast-cluster/a"))
	requireSuccess(t, "init --add --server a=a.invalid --extra-host cdn.invalid")
	require.NoError(t, os.Remove("sparecast-cluster/init.yaml")) // Release 0.3.0 wrote none.
	requireSuccess(t, "init --add --server b=b.invalid")
	for _, name := range []string{"a", "b"} {
		c, err := config.Load(filepath.Join("sparecast-cluster", name, "sparecast.yaml"), os.Getenv, nil)
		require.NoError(t, err)
		require.Equal(t, "/data/"+name, c.DataDirectory)
		mutual, err := pki.LoadMutualConfig(c.TLS.CA, c.TLS.Certificate, c.TLS.Key)
		require.NoError(t, err)
		require.ElementsMatch(t, []string{name + ".invalid", "localhost", "lb.invalid", "cdn.invalid"}, mutual.Certificates[0].Leaf.DNSNames)
		require.NoError(t, os.RemoveAll(filepath.Join("sparecast-cluster", name)))
	}
	require.Contains(t, requireSuccess(t, "init --add --server c=c.invalid"), "only this command's --extra-host")
}

func TestRenewedServerKeepsItsZone(t *testing.T) {
	t.Chdir(t.TempDir())
	requireSuccess(t, "init --encoder ffmpeg --server a=a.invalid --server b=b.invalid --server c=c.invalid --zone a=first")
	requireSuccess(t, "init --add --server d=d.invalid --zone d=added")
	for _, step := range []struct{ name, flags, expectedZone string }{
		{"a", "", "first"}, {"b", "", ""}, {"d", "", "added"}, {"a", " --zone a=moved", "moved"}, {"a", "", "moved"}, {"a", " --zone a=", ""}, {"a", "", ""},
	} {
		require.NoError(t, os.RemoveAll(filepath.Join("sparecast-cluster", step.name)))
		requireSuccess(t, fmt.Sprintf("init --add --server %s=%[1]s.invalid%s", step.name, step.flags))
		c, err := config.Load(filepath.Join("sparecast-cluster", step.name, "sparecast.yaml"), os.Getenv, nil)
		require.NoError(t, err)
		require.Equal(t, step.expectedZone, c.Zone, step)
	}
}

func TestEveryServerGetsTheOriginSecret(t *testing.T) {
	for name, test := range map[string]struct {
		fileName        string
		isOperatorsFile bool
	}{
		"generated":    {fileName: "origin.secret"},
		"given":        {fileName: "origin.secret", isOperatorsFile: true},
		"another name": {fileName: "./secrets/cdn", isOperatorsFile: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			path := filepath.Join("sparecast-cluster", test.fileName)
			if test.isOperatorsFile {
				require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
				require.NoError(t, os.WriteFile(path, []byte("the-secret-of-the-operator"), 0o600))
			}
			requireSuccess(t, "init --encoder ffmpeg --server a=a.invalid --set secrets.origin_secret_file="+test.fileName)
			requireSuccess(t, "init --add --server b=b.invalid")
			expected, err := config.ReadSecret(path)
			require.NoError(t, err)
			require.Equal(t, test.isOperatorsFile, expected == "the-secret-of-the-operator")
			for _, server := range []string{"a", "b"} {
				c, err := config.Load(filepath.Join("sparecast-cluster", server, "sparecast.yaml"), os.Getenv, nil)
				require.NoError(t, err)
				secrets, err := c.ReadSecrets()
				require.NoError(t, err)
				require.Equal(t, expected, secrets.OriginSecret)
			}
			require.NoError(t, os.Remove(path))
			require.Contains(t, requireSuccess(t, "init --add --server c=c.invalid"), "Copy that file")
		})
	}
}

func TestAddedHostExtendsTheAuthority(t *testing.T) {
	t.Chdir(t.TempDir())
	requireSuccess(t, "init --encoder ffmpeg --server a=10.0.0.1")
	require.NotContains(t, requireSuccess(t, "init --add --server b=10.0.0.2"), "has new hosts")
	require.Contains(t, requireSuccess(t, "init --add --server c=c.invalid"), "has new hosts")
	authority, err := tls.LoadX509KeyPair("sparecast-cluster/ca.crt", "sparecast-cluster/ca.key")
	require.NoError(t, err)
	require.Equal(t, []string{"localhost", "c.invalid"}, authority.Leaf.PermittedDNSDomains)
	roots := x509.NewCertPool()
	roots.AddCert(authority.Leaf)
	for _, name := range []string{"a", "b", "c"} {
		pair, err := tls.LoadX509KeyPair(filepath.Join("sparecast-cluster", name, "server.crt"), filepath.Join("sparecast-cluster", name, "server.key"))
		require.NoError(t, err)
		_, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: roots})
		require.NoError(t, err, name)
	}
}

func TestInitPreparesTheEdge(t *testing.T) {
	for override, expectsDirectPlayback := range map[string]bool{"retention=3m": true, "secrets.origin_secret_file=origin.secret": false} {
		directory := filepath.Join(t.TempDir(), "cluster")
		for _, arguments := range [][]string{
			{"--encoder", "ffmpeg", "--server", "a=10.0.0.1", "--set", override}, {"--add", "--server", "b=127.0.0.1:9000"},
		} {
			command := NewRootCommand()
			command.SetOut(io.Discard)
			command.SetArgs(append([]string{"init", "--output-dir", directory}, arguments...))
			require.NoError(t, command.Execute())
		}
		for name, expectedAddress := range map[string]string{"a": "0.0.0.0:8106", "b": "127.0.0.1:9006"} {
			c, err := config.Load(filepath.Join(directory, name, "sparecast.yaml"), func(string) string { return "" }, nil)
			require.NoError(t, err)
			secrets, err := c.ReadSecrets()
			require.NoError(t, err)
			require.NotEmpty(t, secrets.OriginSecret)
			require.Equal(t, expectedAddress, c.Listen.Viewer)
			require.Equal(t, expectsDirectPlayback, c.AllowDirectPlayback)
		}
	}
}
