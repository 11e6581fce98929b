// Package atomicfile replaces small files atomically.
package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
)

// Replace gives path the content data and mode 600. Several processes may replace one path at a time.
func Replace(path string, data []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The first error is the cause.
	}
	return err
}
