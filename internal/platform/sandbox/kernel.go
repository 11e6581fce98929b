package sandbox

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// kernelSupport lists the mechanisms that this process can use.
type kernelSupport struct {
	landlockVersion int // Of its ABI, or 0.
	hasSeccomp      bool
}

var probeKernel = sync.OnceValue(func() (support kernelSupport) {
	if version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION); errno == 0 {
		support.landlockVersion = int(version)
	}
	// A kernel with filters tries to read the null pointer.
	support.hasSeccomp = architecture != nil && errors.Is(unix.Prctl(unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, 0, 0, 0), unix.EFAULT)
	return support
})

// CheckKernel wraps ErrUnsupported unless ModeRequired works on this machine.
func CheckKernel() error { return probeKernel().check() }

func (s kernelSupport) check() error {
	switch {
	case s.landlockVersion == 0:
		return fmt.Errorf("%w: Landlock, which protects files, is disabled or filtered, or Linux is older than 5.13", ErrUnsupported)
	case !s.hasSeccomp:
		return fmt.Errorf("%w: seccomp filters, which protect the network, are unavailable", ErrUnsupported)
	}
	return nil
}
