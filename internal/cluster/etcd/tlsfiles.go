package etcd

import (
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
	s.options.TLS = &files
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
		descriptor, err := unix.MemfdCreate("sparecast-tls", unix.MFD_CLOEXEC)
		if err != nil {
			return err
		}
		file := os.NewFile(uintptr(descriptor), *path)
		s.tlsCopies, *path = append(s.tlsCopies, file), fmt.Sprintf("/proc/self/fd/%d", descriptor)
		if _, err := file.Write(content); err != nil {
			return err
		}
	}
	return nil
}
