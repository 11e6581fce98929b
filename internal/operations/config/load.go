package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/pocket-arena/sparecast/internal/platform/strictyaml"
)

// Load returns the validated configuration. In increasing precedence its sources are the defaults,
// the file at path (none if empty), SPARECAST_* variables, and overrides of the form key=value.
// Relative paths are relative to the file if they come from it, otherwise to the working directory.
func Load(path string, getenv func(name string) string, overrides []string) (Config, error) {
	c := NewDefault()
	if path != "" {
		var err error
		if c, err = ReadFile(path); err != nil {
			return c, err
		}
		resolvePaths(filepath.Dir(path), c.listPaths()...)
	}
	for _, key := range ListKeys() {
		name := "SPARECAST_" + strings.ToUpper(strings.ReplaceAll(key, ".", "_"))
		if value := getenv(name); value != "" {
			if err := c.Set(key + "=" + value); err != nil {
				return c, fmt.Errorf("environment variable %s: %w", name, err)
			}
		}
	}
	for _, assignment := range overrides {
		if err := c.Set(assignment); err != nil {
			return c, err
		}
	}
	workingDirectory, err := os.Getwd()
	if err != nil {
		return c, err
	}
	resolvePaths(workingDirectory, c.listPaths()...)
	member, _ := c.FindMember()
	c.Advertise.PublicURL = cmp.Or(c.Advertise.PublicURL, c.TLS.GetScheme()+"://"+c.Listen.HTTP)
	c.Advertise.PeerURL = cmp.Or(c.Advertise.PeerURL, member.PeerURL, c.TLS.GetScheme()+"://"+c.Listen.Peer)
	if err := c.Validate(); err != nil {
		return c, fmt.Errorf("configuration is invalid:\n%w", err)
	}
	return c, nil
}

// ReadFile returns the file's values over the defaults, without resolving paths or validating.
func ReadFile(path string) (Config, error) {
	c := NewDefault()
	if err := decodeFile(path, &c); err != nil {
		return c, fmt.Errorf("configuration file %s: %w", path, err)
	}
	return c, nil
}

func decodeFile(path string, target any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// The version is checked first, because another version's keys would be reported as unknown.
	header := struct{ Version int }{Version}
	if err := yaml.Unmarshal(data, &header); err == nil && header.Version != Version {
		return fmt.Errorf("version is %d, expected %d", header.Version, Version)
	}
	if err := strictyaml.Decode(data, target); !errors.Is(err, strictyaml.ErrEmpty) {
		return err
	}
	return nil
}

func (c *Config) listPaths() []*string {
	return []*string{
		&c.DataDirectory, &c.TLS.CA, &c.TLS.Certificate, &c.TLS.Key, &c.TLS.PublicCertificate, &c.TLS.PublicKey,
		&c.Secrets.ClusterSecretFile, &c.Secrets.AdminTokenFile, &c.Secrets.JoinTokenFile,
		&c.Secrets.OriginSecretFile, &c.Secrets.WebhookSecretFile, &c.Secrets.ArchiveCredentialsFile,
	}
}

func resolvePaths(baseDirectory string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(baseDirectory, *path)
		}
	}
}

// Set applies an assignment of the form key=value. The value of a key that is not a string is YAML.
func (c *Config) Set(assignment string) error {
	key, value, hasValue := strings.Cut(assignment, "=")
	field, found := c.indexFields()[key]
	switch {
	case !hasValue:
		return fmt.Errorf("override %q must have the form key=value", assignment)
	case !found:
		return fmt.Errorf("override has the unknown key %q", key)
	case field.Kind() == reflect.String:
		field.SetString(value)
	case value == "":
		return fmt.Errorf("override of %s has an empty value", key)
	default:
		if err := strictyaml.Decode([]byte(value), field.Addr().Interface()); err != nil {
			return fmt.Errorf("override %s=%s: %w", key, value, err)
		}
	}
	return nil
}

// ListKeys returns every key that Set accepts, such as log.level, in sorted order.
func ListKeys() []string {
	return slices.Sorted(maps.Keys(new(Config).indexFields()))
}

func (c *Config) indexFields() map[string]reflect.Value {
	fields := map[string]reflect.Value{}
	var addFields func(prefix string, section reflect.Value)
	addFields = func(prefix string, section reflect.Value) {
		for field, value := range section.Fields() {
			if key := prefix + field.Tag.Get("yaml"); value.Kind() == reflect.Struct {
				addFields(key+".", value)
			} else {
				fields[key] = value
			}
		}
	}
	addFields("", reflect.ValueOf(c).Elem())
	delete(fields, "version") // SPARECAST_VERSION commonly holds a release number.
	return fields
}
