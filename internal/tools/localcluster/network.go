package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

// Link is the condition of the traffic from one server to another. The zero value is healthy.
type Link struct {
	// IsBlocked withholds all bytes, and the closing of connections, until it is cleared.
	IsBlocked bool
	Delay     time.Duration
	// LossShare is the probability, from 0 to 1, that the kernel drops a packet of an established
	// connection. Unlike IsBlocked, it makes the sender's TCP retransmit and back off. At 1, a new
	// connection waits as under IsBlocked.
	LossShare float64
}

// SetLink sets the condition of one direction of peer and etcd traffic, whichever server dialled.
// It needs Options.Partitionable.
func (c *Cluster) SetLink(from, to *Server, link Link) error {
	if c.network == nil {
		return errors.New("link conditions need the local cluster option Partitionable")
	}
	if link.LossShare < 0 || link.LossShare > 1 {
		return fmt.Errorf("link has LossShare %v, expected 0 to 1", link.LossShare)
	}
	return c.network.setLink(direction{from.Index, to.Index}, link)
}

// SetServerLinks sets the conditions between a server and all others. Clients are not affected.
func (c *Cluster) SetServerLinks(server *Server, inbound, outbound Link) (err error) {
	for _, other := range c.GetServers() {
		if other != server && err == nil {
			err = errors.Join(c.SetLink(other, server, inbound), c.SetLink(server, other, outbound))
		}
	}
	return err
}

// Partition cuts a server off from all other servers.
func (c *Cluster) Partition(server *Server) error {
	return c.SetServerLinks(server, Link{IsBlocked: true}, Link{IsBlocked: true})
}

// Heal clears all conditions between a server and the others.
func (c *Cluster) Heal(server *Server) error { return c.SetServerLinks(server, Link{}, Link{}) }

// direction holds two server indexes.
type direction struct{ from, to int }

// network has one TCP proxy for each port that servers dial. URLs are the same for all servers, so a
// proxy identifies the dialling server by the owner of its socket.
type network struct {
	findDialer func(net.Conn) (serverIndex int, err error)
	ctx        context.Context
	close      context.CancelFunc

	mutex   sync.Mutex
	links   map[direction]Link
	changed chan struct{} // Closed and replaced when links changes.
	// sockets holds the proxies' open sockets, each with the direction of the packets that it receives.
	sockets map[*net.TCPConn]direction
}

func newNetwork(findDialer func(net.Conn) (int, error)) *network {
	ctx, cancel := context.WithCancel(context.Background())
	return &network{
		findDialer: findDialer, ctx: ctx, close: cancel,
		links: map[direction]Link{}, changed: make(chan struct{}), sockets: map[*net.TCPConn]direction{},
	}
}

func (n *network) setLink(d direction, link Link) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.links[d] = link
	close(n.changed)
	n.changed = make(chan struct{})
	for socket, received := range n.sockets {
		if received != d {
			continue
		}
		if err := SetPacketLoss(socket, link.LossShare); err != nil && !errors.Is(err, net.ErrClosed) {
			return err
		}
	}
	return nil
}

// addSocket applies the loss of direction d to the packets that socket receives, until remove is called.
func (n *network) addSocket(socket *net.TCPConn, d direction) (remove func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sockets[socket] = d
	if share := n.links[d].LossShare; share > 0 && SetPacketLoss(socket, share) != nil {
		socket.Close() // Relaying without the filter would bypass the loss.
	}
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.sockets, socket)
	}
}

// waitForLink returns once data sent at sendTime may arrive, or the network is closed.
func (n *network) waitForLink(d direction, sendTime time.Time) {
	for n.ctx.Err() == nil {
		n.mutex.Lock()
		link, changed := n.links[d], n.changed
		n.mutex.Unlock()
		var arrival <-chan time.Time
		isOpen := !link.IsBlocked && link.LossShare < 1
		if remaining := link.Delay - time.Since(sendTime); isOpen && remaining <= 0 {
			return
		} else if isOpen {
			arrival = time.After(remaining)
		}
		select {
		case <-arrival:
		case <-changed:
		case <-n.ctx.Done():
		}
	}
}

// startProxy returns the address of a proxy for a server's port.
func (n *network) startProxy(serverIndex int, targetAddress string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	go func() {
		for n.ctx.Err() == nil {
			if dialer, err := listener.Accept(); err == nil {
				go n.relayConnection(dialer, serverIndex, targetAddress)
			} else {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) relayConnection(dialer net.Conn, serverIndex int, targetAddress string) {
	defer dialer.Close()
	dialerIndex, err := n.findDialer(dialer)
	if err != nil {
		return // Relaying for an unknown dialer could bypass a partition.
	}
	forward, backward := direction{dialerIndex, serverIndex}, direction{serverIndex, dialerIndex}
	n.waitForLink(forward, time.Now())
	target, err := net.Dial("tcp", targetAddress)
	if err != nil {
		n.waitForLink(backward, time.Now())
		return
	}
	closeBoth := func() { dialer.Close(); target.Close() }
	defer context.AfterFunc(n.ctx, closeBoth)()
	defer closeBoth()
	defer n.addSocket(dialer.(*net.TCPConn), forward)()
	defer n.addSocket(target.(*net.TCPConn), backward)()
	var group sync.WaitGroup
	group.Go(func() { n.relayBytes(forward, dialer, target) })
	group.Go(func() { n.relayBytes(backward, target, dialer) })
	group.Wait()
}

// relayBytes keeps reading while earlier chunks are delayed, so that a delay does not limit throughput.
func (n *network) relayBytes(d direction, source, destination net.Conn) {
	type chunk struct {
		data     []byte
		sendTime time.Time
	}
	chunks := make(chan chunk, 64)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 64<<10); ; {
			length, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{bytes.Clone(buffer[:length]), time.Now()}
		}
	}()
	for next := range chunks {
		n.waitForLink(d, next.sendTime)
		if _, err := destination.Write(next.data); err != nil {
			// The failure is reported by the other direction, so it passes that link's condition.
			n.waitForLink(direction{d.to, d.from}, time.Now())
			source.Close()
		}
	}
	n.waitForLink(d, time.Now())
	_ = destination.(*net.TCPConn).CloseWrite() // Fails only if the connection is already closed.
}
