package localcluster

import (
	"errors"
	"fmt"
	"math"
	"net"

	"golang.org/x/sys/unix"
)

// SetPacketLoss makes the kernel drop a share of the packets that arrive at socket, before TCP sees
// them. Unlike a firewall rule, a socket filter needs no privilege.
func SetPacketLoss(socket *net.TCPConn, share float64) error {
	const (
		randomOffset = 1<<32 - 0x1000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
		sampleCount  = 1 << 16
	)
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomOffset},
		{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: sampleCount - 1},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(share * sampleCount), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32}, // Accept.
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},              // Drop.
	}
	var optionErr error
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			filter := &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
			optionErr = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, filter)
		})
	}
	if err := errors.Join(err, optionErr); err != nil {
		return fmt.Errorf("set a packet loss of %v: %w", share, err)
	}
	return nil
}
