package buffer

import "golang.org/x/sys/unix"

// adviseHugePages makes page faults rarer and lets direct I/O pin 2 MiB at a time. It is only a hint.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
