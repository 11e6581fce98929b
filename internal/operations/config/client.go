package config

import (
	"fmt"
	"path/filepath"

	"go.yaml.in/yaml/v3"
)

// Client holds the connection settings of the operator commands.
type Client struct {
	Version        int      `yaml:"version"`
	Servers        []string `yaml:"servers"`
	AdminTokenFile string   `yaml:"admin_token_file"`
	CAFile         string   `yaml:"ca_file,omitempty"`
	AllowPlaintext bool     `yaml:"allow_plaintext,omitempty"`
}

// LoadClient reads a client file. Relative paths in it are relative to the file.
func LoadClient(path string) (Client, error) {
	client := Client{Version: Version}
	if err := decodeFile(path, &client); err != nil {
		return client, fmt.Errorf("client file %s: %w", path, err)
	}
	resolvePaths(filepath.Dir(path), &client.AdminTokenFile, &client.CAFile)
	return client, nil
}

// Render returns the settings as a client file.
func (c Client) Render() ([]byte, error) {
	c.Version = Version
	data, err := yaml.Marshal(c)
	return append([]byte("# Connection settings of the operator commands: pass --client FILE or set SPARECAST_CLIENT.\n"), data...), err
}
