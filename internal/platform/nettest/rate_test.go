package nettest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testRate       = 8e6 // 1 byte per microsecond.
	testPacketSize = 1000 - headerSize
)

func addLimitedHost(network *Network, name string, rate float64) *Host {
	host := network.AddHost(name)
	host.SetRate(rate)
	return host
}

func TestSendersShareTheRateOfTheirReceiver(t *testing.T) {
	Run(t, 1, func(t *testing.T, network *Network) {
		receiver, senders := addLimitedHost(network, "receiver", testRate), []*Host{addLimitedHost(network, "a", testRate), addLimitedHost(network, "b", testRate)}
		const duration = 2 * time.Second
		end, receivedCount := time.Now().Add(duration), 0
		for ; time.Now().Before(end); time.Sleep(time.Millisecond) {
			for _, sender := range senders {
				if arrival, ok := network.transmit(sender, receiver, testPacketSize); ok && arrival.Before(end) {
					receivedCount++
				}
			}
		}
		require.InDelta(t, duration.Milliseconds(), receivedCount, 2)
	})
}

func TestQueueOfOneSenderDelaysNoPacketOfAnother(t *testing.T) {
	Run(t, 1, func(t *testing.T, network *Network) {
		receiver, congested := addLimitedHost(network, "receiver", testRate), addLimitedHost(network, "congested", testRate/100)
		arrival, _ := network.transmit(congested, receiver, testPacketSize)
		require.Greater(t, time.Until(arrival), 100*time.Millisecond)
		arrival, _ = network.transmit(network.AddHost("idle"), receiver, testPacketSize)
		require.Less(t, time.Until(arrival), 4*time.Millisecond)
	})
}
