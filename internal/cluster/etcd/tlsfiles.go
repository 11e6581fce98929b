package etcd

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/pocket-arena/sparecast/internal/cluster/pki"
)

// copyTLSFiles replaces the TLS files in the options with copies in memory. etcd reads them at
// every handshake, so a renewal in progress would keep the other members from connecting.
func (s *Store) copyTLSFiles() error {
	if s.options.TLS == nil {
		return nil
	}
	files := *s.options.TLS
	s.options.TLS, s.tlsCopies = &files, map[*string]*os.File{}
	for _, path := range []*string{&files.CAFile, &files.CertFile, &files.KeyFile} {
		if *path == "" {
			continue
		}
		readFile := os.ReadFile
		if path == &files.CAFile {
			readFile = pki.ReadTrustAnchors
		}
		content, err := readFile(*path)
		if err != nil {
			return err
		}
		file, err := createMemoryFile(content)
		if err != nil {
			return err
		}
		s.tlsCopies[path], *path = file, fmt.Sprintf("/proc/self/fd/%d", file.Fd())
	}
	return nil
}

func createMemoryFile(content []byte) (*os.File, error) {
	descriptor, err := unix.MemfdCreate("sparecast-tls", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "sparecast-tls")
	if _, err := file.Write(content); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// RenewCertificate replaces the copies with a matching PEM certificate and key. A handshake that reads one of
// each pair fails, and is repeated. It must not be called during or after Close.
func (s *Store) RenewCertificate(certificate, key []byte) error {
	for path, content := range map[*string][]byte{&s.options.TLS.CertFile: certificate, &s.options.TLS.KeyFile: key} {
		file, err := createMemoryFile(content)
		if err != nil {
			return err
		}
		if err := errors.Join(unix.Dup3(int(file.Fd()), int(s.tlsCopies[path].Fd()), unix.O_CLOEXEC), file.Close()); err != nil {
			return err
		}
	}
	return nil
}
