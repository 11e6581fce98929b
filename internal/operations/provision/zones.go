package provision

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
)

// getZonePath returns the file that records a server's zone. It outlasts the server's directory, which a renewal replaces.
func (o *Options) getZonePath(name string) string { return filepath.Join(o.Directory, name+".zone") }

// inheritZones gives each server without a --zone its recorded one.
func (o *Options) inheritZones(servers []serverLocation) error {
	zones := map[string]string{}
	for _, server := range servers {
		if data, err := os.ReadFile(o.getZonePath(server.name)); err == nil {
			zones[server.name] = strings.TrimSpace(string(data))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	maps.Copy(zones, o.Zones)
	o.Zones = zones
	return nil
}

func (o *Options) recordZones() error {
	for name, zone := range o.Zones {
		if err := os.WriteFile(o.getZonePath(name), []byte(zone+"\n"), 0o600); err != nil {
			return err
		}
	}
	return nil
}
