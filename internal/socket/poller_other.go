//go:build !linux

package socket

import "net/http"

// Poller leaves every connection to the runtime's network poller.
type Poller struct{}

// NewPoller returns a poller that does nothing.
func NewPoller() (*Poller, error) { return &Poller{}, nil }

// Poll does nothing.
func (*Poller) Poll() {}

// AdoptConn does nothing.
func (*Poller) AdoptConn(*http.Request) error { return nil }
