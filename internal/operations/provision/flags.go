package provision

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/platform/strictyaml"
)

// DefaultDataDirectory is the parent of each server's data directory.
const DefaultDataDirectory = "/var/lib/sparecast"

// recordedFlags are the flags of the first init that apply to later servers too, and have no key in the template.
type recordedFlags struct {
	ExtraHosts    []string `yaml:"extra_hosts"`
	DataDirectory string   `yaml:"data_dir"`
}

func (o *Options) renderFlags() ([]byte, error) {
	data, err := yaml.Marshal(recordedFlags{o.ExtraHosts, cmp.Or(o.DataDirectory, DefaultDataDirectory)})
	return append([]byte("# The --extra-host and --data-dir of every 'sparecast init --add'.\n"), data...), err
}

// inheritFlags adds the recorded flags to those of an addition.
func (o *Options) inheritFlags(output io.Writer) error {
	path := filepath.Join(o.Directory, initFileName)
	data, err := os.ReadFile(path)
	var recorded recordedFlags
	if err == nil {
		err = strictyaml.Decode(data, &recorded)
	} else if errors.Is(err, fs.ErrNotExist) { // Release 0.3.0 wrote none.
		if recorded, err = deriveFlags(o.Directory); err == nil && recorded.DataDirectory == "" {
			fmt.Fprintf(output, "Warning: %s holds neither %s nor a server's directory, so only this command's --extra-host and --data-dir apply.\n", o.Directory, initFileName)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	o.ExtraHosts = slices.Compact(slices.Sorted(slices.Values(append(recorded.ExtraHosts, o.ExtraHosts...))))
	o.DataDirectory = cmp.Or(o.DataDirectory, recorded.DataDirectory)
	return nil
}

// deriveFlags reads the flags from the servers' directories that remain in directory.
func deriveFlags(directory string) (flags recordedFlags, err error) {
	names, _ := fs.Glob(os.DirFS(directory), "*/"+serverConfigName) // Fails only for a malformed pattern.
	for _, name := range names {
		serverDirectory := filepath.Join(directory, filepath.Dir(name))
		server, err := config.ReadFile(filepath.Join(serverDirectory, serverConfigName))
		if err != nil {
			return flags, err
		}
		if flags.DataDirectory = filepath.Dir(server.DataDirectory); filepath.Base(server.DataDirectory) != server.Name {
			flags.DataDirectory = DefaultDataDirectory // The operator has edited it.
		}
		pair, err := tls.LoadX509KeyPair(filepath.Join(serverDirectory, certificateName), filepath.Join(serverDirectory, keyName))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		peerURL, parseErr := url.Parse(server.Advertise.PeerURL)
		if err := errors.Join(err, parseErr); err != nil {
			return flags, fmt.Errorf("server %s: %w", server.Name, err)
		}
		hosts := pair.Leaf.DNSNames
		for _, address := range pair.Leaf.IPAddresses {
			hosts = append(hosts, address.String())
		}
		flags.ExtraHosts = append(flags.ExtraHosts, slices.DeleteFunc(hosts, func(host string) bool { return host == peerURL.Hostname() || config.IsLoopback(host) })...)
	}
	return flags, nil
}
