package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"

	"github.com/pocket-arena/sparecast/internal/operations/config"
)

const (
	blockSize = 100
	// serversPerHost is the number of servers whose ports fit in one block. Further servers have the same ports on
	// the next loopback address.
	serversPerHost = (blockSize - 1) / config.PortsPerServer
	hostCount      = 10
	// MaxServerCount is the size of the largest local cluster.
	MaxServerCount = hostCount * serversPerHost
	// Free blocks are drawn below the ephemeral range, which begins at 16,384 on some systems, so that
	// no outgoing connection takes the port of a stopped server.
	firstFreePort, freeBlockCount = 10_000, 63
)

// portBlock is a range of loopback ports. Listening on its last port excludes other local clusters.
type portBlock struct {
	basePort int
	lock     net.Listener
}

func reservePorts(basePort, serverCount int) (block *portBlock, err error) {
	if basePort != 0 {
		return reserveBlock(basePort, serverCount)
	}
	for _, index := range rand.Perm(freeBlockCount) {
		if block, err = reserveBlock(firstFreePort+index*blockSize, max(serverCount, serversPerHost)); err == nil {
			break
		}
	}
	return block, err
}

func reserveBlock(basePort, serverCount int) (*portBlock, error) {
	if basePort < 1 || basePort+blockSize > 1<<16 {
		return nil, fmt.Errorf("base port is %d, expected 1 to %d", basePort, 1<<16-blockSize)
	}
	block := &portBlock{basePort: basePort}
	var err error
	if block.lock, err = net.Listen("tcp", block.getRange(0).GetAddress(blockSize-1)); err != nil {
		return nil, fmt.Errorf("base port %d is in use; choose another: %w", basePort, err)
	}
	for index := range serverCount * config.PortsPerServer {
		listener, err := net.Listen("tcp", block.getRange(index/config.PortsPerServer).GetAddress(index%config.PortsPerServer))
		if err != nil {
			block.release()
			return nil, fmt.Errorf("base port %d is in use; choose another: %w", basePort, err)
		}
		listener.Close()
	}
	return block, nil
}

func (b *portBlock) getRange(serverIndex int) config.PortRange {
	return config.PortRange{Host: formatHost(serverIndex / serversPerHost), BasePort: b.basePort + serverIndex%serversPerHost*config.PortsPerServer}
}

func formatHost(hostIndex int) string { return fmt.Sprintf("127.0.0.%d", hostIndex+1) }

func (b *portBlock) release() { b.lock.Close() }
