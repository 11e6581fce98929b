package localcluster

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// findServerIndex returns the index of the server that dialled an accepted loopback connection.
func (c *Cluster) findServerIndex(accepted net.Conn) (int, error) {
	inode, err := findSocketInode(accepted.RemoteAddr().(*net.TCPAddr), accepted.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return 0, err
	}
	index := slices.IndexFunc(c.GetServers(), func(server *Server) bool { return ownsSocket(server.GetPID(), inode) })
	if index < 0 {
		return 0, fmt.Errorf("no server owns the socket %s", accepted.RemoteAddr())
	}
	return index, nil
}

// findSocketInode uses sock_diag(7), whose cost, unlike that of /proc/net/tcp, does not grow with the
// number of sockets on the machine.
func findSocketInode(local, remote *net.TCPAddr) (uint32, error) {
	const (
		requestSize = unix.SizeofNlMsghdr + 56 // struct inet_diag_req_v2
		inodeOffset = unix.SizeofNlMsghdr + 68 // inet_diag_msg.idiag_inode
	)
	request := make([]byte, requestSize)
	binary.NativeEndian.PutUint32(request, requestSize)
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	body := request[unix.SizeofNlMsghdr:]
	body[0], body[1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(body[8:], uint16(local.Port))
	binary.BigEndian.PutUint16(body[10:], uint16(remote.Port))
	copy(body[12:], local.IP.To4())
	copy(body[28:], remote.IP.To4())
	binary.NativeEndian.PutUint64(body[48:], ^uint64(0)) // INET_DIAG_NOCOOKIE

	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, fmt.Errorf("open sock_diag: %w", err)
	}
	socket := os.NewFile(uintptr(descriptor), "sock_diag")
	defer socket.Close()
	response := make([]byte, 1024)
	if _, err := socket.Write(request); err != nil {
		return 0, err
	}
	length, err := socket.Read(response)
	if err != nil || length < inodeOffset+4 || binary.NativeEndian.Uint16(response[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, errors.Join(fmt.Errorf("sock_diag did not find the socket %s", local), err)
	}
	return binary.NativeEndian.Uint32(response[inodeOffset:]), nil
}

func ownsSocket(pid int, inode uint32) bool {
	directory, expectedTarget := fmt.Sprintf("/proc/%d/fd/", pid), fmt.Sprintf("socket:[%d]", inode)
	descriptors, _ := os.ReadDir(directory) // A process that has exited owns nothing.
	return slices.ContainsFunc(descriptors, func(descriptor os.DirEntry) bool {
		target, _ := os.Readlink(directory + descriptor.Name())
		return target == expectedTarget
	})
}
