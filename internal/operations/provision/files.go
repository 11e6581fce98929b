package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/pocket-arena/sparecast/internal/platform/privatedir"
)

// Names of the files that init writes.
const (
	templateName      = "template.yaml"
	initFileName      = "init.yaml"
	clientFileName    = "client.yaml"
	serverConfigName  = "sparecast.yaml"
	caCertificateName = "ca.crt"
	caKeyName         = "ca.key"
	certificateName   = "server.crt"
	keyName           = "server.key"
	adminTokenName    = "admin.token"
	joinTokenName     = "join.token"
	clusterSecretName = "cluster.secret"
	webhookSecretName = "webhook.secret"
	originSecretName  = "origin.secret"
)

// createFiles writes nothing if one of the files exists.
func createFiles(directory string, files map[string][]byte) error {
	names := slices.Sorted(maps.Keys(files))
	for _, name := range names {
		path := filepath.Join(directory, name)
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists, and init replaces nothing; choose another --output-dir, or pass --add with a new server name", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := privatedir.Create(directory); err != nil {
		return err
	}
	for _, name := range names {
		path := filepath.Join(directory, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := CreatePrivateFile(path, files[name]); err != nil {
			return err
		}
	}
	return nil
}

// CreatePrivateFile never replaces a file, and leaves no partial one after an error.
func CreatePrivateFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
