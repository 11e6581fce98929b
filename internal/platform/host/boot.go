package host

import (
	"os"

	"github.com/zeebo/xxh3"
)

// ReadBootID returns a hash of the running kernel's random ID, or 0 if the system has none. Unlike
// /etc/machine-id, it is shared by the containers of a host, and differs between clones of a disk image.
func ReadBootID() uint64 {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || len(id) == 0 {
		return 0
	}
	return xxh3.Hash(id)
}
