package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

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
	if errors.Is(err, fs.ErrNotExist) {
		fmt.Fprintf(output, "Warning: %s does not exist, so only this command's --extra-host and --data-dir apply, not those of the first init.\n", path)
		return nil
	}
	var recorded recordedFlags
	if err == nil {
		err = strictyaml.Decode(data, &recorded)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	o.ExtraHosts = slices.Compact(slices.Sorted(slices.Values(append(recorded.ExtraHosts, o.ExtraHosts...))))
	o.DataDirectory = cmp.Or(o.DataDirectory, recorded.DataDirectory)
	return nil
}
