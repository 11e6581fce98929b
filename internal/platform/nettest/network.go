// Package nettest simulates TCP between named hosts, in the virtual time of package testing/synctest.
//
// It models what makes partial failures slow: a lost packet delays everything behind it on its
// connection, retransmissions back off and so outlast a partition, and a slow link has one bounded
// queue for all connections. It has no congestion window.
package nettest

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// A packet takes baseDelay and a random part of as much again, which varies the order of events.
	baseDelay = 500 * time.Microsecond
	// maxQueueDelay is the capacity of a rate-limited link's queue, which drops what exceeds it.
	maxQueueDelay = 300 * time.Millisecond
	maxPacketSize = 16 << 10
	headerSize    = 64
	// The timeouts are those of Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 2 * time.Minute
	synTimeout               = time.Second
)

// Rule impairs the packets from one host to another. A nil host matches every host.
type Rule struct {
	From, To  *Host
	Delay     time.Duration
	LossShare float64 // 1 is a partition.
	// BlocksEgress drops all that From sends on the connections that it opens, like a firewall. Those that To opens work.
	BlocksEgress bool
	// BlocksDials drops only the SYN packets of From.
	BlocksDials bool
	// MaxPacketSize, if positive, drops the packets with more bytes, like an MTU black hole.
	MaxPacketSize int
}

func (r Rule) matchesPath(from, to *Host) bool {
	return from != to && (r.From == nil || r.From == from) && (r.To == nil || r.To == to)
}

// Network is a set of hosts. One mutex guards all of its hosts, processes and connections.
type Network struct {
	mutex     sync.Mutex
	random    *rand.Rand
	hosts     map[string]*Host
	listeners map[string]*listener // By HOST:PORT.
	processes []*Process
	ruleSets  []*[]Rule
}

// newNetwork returns a network without hosts. The seed decides delays and losses.
func newNetwork(seed uint64) *Network {
	return &Network{random: rand.New(rand.NewPCG(seed, 0)), hosts: map[string]*Host{}, listeners: map[string]*listener{}}
}

// AddRules applies rules, on top of the others, until remove is called.
func (n *Network) AddRules(rules ...Rule) (remove func()) {
	n.update(func() { n.ruleSets = append(n.ruleSets, &rules) })
	return func() {
		n.update(func() {
			n.ruleSets = slices.DeleteFunc(n.ruleSets, func(other *[]Rule) bool { return other == &rules })
		})
	}
}

func (n *Network) update(modify func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	modify()
}

// Host is a machine with one link.
type Host struct {
	network           *Network
	name              string
	isPoweredOff      bool
	bytesPerSecond    float64 // 0 is unlimited.
	sentByteCount     int64
	outbound, inbound time.Time // When each queue will be empty.
}

// AddHost adds a host that dialers reach by name.
func (n *Network) AddHost(name string) *Host {
	host := &Host{network: n, name: name}
	n.update(func() { n.hosts[name] = host })
	return host
}

// SetRate limits each direction of the host's link, in bits per second; 0 removes the limit.
func (h *Host) SetRate(rate float64) { h.network.update(func() { h.bytesPerSecond = rate / 8 }) }

// CountSentBytes returns the payload that has passed the host's link to other hosts.
func (h *Host) CountSentBytes() (count int64) {
	h.network.update(func() { count = h.sentByteCount })
	return count
}

// enqueue returns when a packet that joins a queue of the link at instant at has passed it.
func (h *Host) enqueue(emptyAt *time.Time, at time.Time, size int) (passedAt time.Time, ok bool) {
	if h.bytesPerSecond == 0 {
		return at, true
	}
	passedAt = at.Add(max(0, emptyAt.Sub(at)) + time.Duration(float64(size+headerSize)/h.bytesPerSecond*float64(time.Second)))
	if emptyAt.After(at) && passedAt.Sub(at) > maxQueueDelay {
		return at, false
	}
	*emptyAt = passedAt
	return passedAt, true
}

// getPath combines the rules from one host to another.
func (n *Network) getPath(from, to *Host) (delay time.Duration, deliveryShare float64) {
	if from == to {
		return 0, 1
	}
	delay, deliveryShare = baseDelay, 1
	if from.isPoweredOff || to.isPoweredOff {
		deliveryShare = 0
	}
	for _, rules := range n.ruleSets {
		for _, rule := range *rules {
			if rule.matchesPath(from, to) {
				delay, deliveryShare = delay+rule.Delay, deliveryShare*(1-rule.LossShare)
			}
		}
	}
	return delay, deliveryShare
}

func (n *Network) isEgressBlocked(from, to *Host) bool {
	return n.hasRule(func(rule Rule) bool { return rule.BlocksEgress && rule.matchesPath(from, to) })
}

func (n *Network) isDialBlocked(from, to *Host) bool {
	return n.hasRule(func(rule Rule) bool { return (rule.BlocksEgress || rule.BlocksDials) && rule.matchesPath(from, to) })
}

func (n *Network) hasRule(matches func(Rule) bool) bool {
	return slices.ContainsFunc(n.ruleSets, func(rules *[]Rule) bool {
		return slices.ContainsFunc(*rules, matches)
	})
}

func (n *Network) getRoundTrip(from, to *Host) (roundTrip time.Duration, isConnected bool) {
	outboundDelay, outboundShare := n.getPath(from, to)
	inboundDelay, inboundShare := n.getPath(to, from)
	return outboundDelay + inboundDelay, outboundShare > 0 && inboundShare > 0
}

// transmit sends one packet now, and returns the instant of its arrival unless it is lost.
func (n *Network) transmit(from, to *Host, size int) (arrival time.Time, ok bool) {
	if from == to {
		return time.Now(), true
	}
	delay, deliveryShare := n.getPath(from, to)
	isTooLarge := func(rule Rule) bool {
		return rule.MaxPacketSize > 0 && size > rule.MaxPacketSize && rule.matchesPath(from, to)
	}
	if n.random.Float64() >= deliveryShare || n.hasRule(isTooLarge) {
		return arrival, false
	}
	if arrival, ok = from.enqueue(&from.outbound, time.Now(), size); ok {
		from.sentByteCount += int64(size)
		// A reservation for the instant of its arrival would make the receiver's other packets wait for the sender's queue.
		var receivedAt time.Time
		if receivedAt, ok = to.enqueue(&to.inbound, time.Now(), size); receivedAt.After(arrival) {
			arrival = receivedAt
		}
	}
	return arrival.Add(delay + time.Duration(n.random.Int64N(int64(baseDelay)))), ok
}
