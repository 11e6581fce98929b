// Package privatedir creates directories for secrets.
package privatedir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Create makes a directory that only its owner reads, and that Git ignores. It leaves an existing one unchanged.
func Create(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(path, ".gitignore"), []byte("# This directory holds secrets.\n*\n"), 0o600)
}
