package link

import (
	"bytes"
	"net"
	"time"
)

// newDelayedConn returns a connection whose bytes reach socket, and return from it, after delay.
// The delay does not limit throughput, and applies to the messages of a long-lived stream too.
func newDelayedConn(socket net.Conn, delay time.Duration) net.Conn {
	client, relay := net.Pipe()
	go copyDelayed(socket, relay, delay)
	go copyDelayed(relay, socket, delay)
	return client
}

// copyDelayed copies until source fails, and then closes destination.
func copyDelayed(destination, source net.Conn, delay time.Duration) {
	type chunk struct {
		data        []byte
		arrivalTime time.Time
	}
	inFlight := make(chan chunk, 256)
	go func() {
		defer close(inFlight)
		buffer := make([]byte, 16<<10)
		for {
			count, err := source.Read(buffer)
			if count > 0 {
				inFlight <- chunk{bytes.Clone(buffer[:count]), time.Now().Add(delay)}
			}
			if err != nil {
				return
			}
		}
	}()
	for c := range inFlight {
		time.Sleep(time.Until(c.arrivalTime))
		_, _ = destination.Write(c.data) // The opposite direction reads the same failure, and closes source.
	}
	_ = destination.Close()
}
