// Package audience reads what a cluster publishes, and records every response. Observers follow
// each playlist and fetch each object, as a CDN does; viewers model the buffer of a player.
package audience

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/bench/link"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/history"
)

const (
	// MaxTransferConnections bounds the HTTP/1.1 connections to all servers together.
	MaxTransferConnections = 1024
)

// CountChannelsPerConnection returns how many observers share one HTTP/2 connection to each server. Their
// blocked requests stay below the usual limit of 250 streams, even if two thirds of the servers fail.
func CountChannelsPerConnection(serverCount int) int { return 40 * max(1, serverCount/3) }

// Options configures an Audience.
type Options struct {
	Servers    []string // Base URLs.
	AdminToken string   // A cluster with an origin secret requires it.
	TLSConfig  *tls.Config
	Dial       link.DialFunc // Optional.
	Clock      *runclock.Clock
	Recorder   history.Recorder
	// HolderURLs has, by the start of a segment's name, the element of Servers that an observer asks first. Optional.
	HolderURLs map[string]string
}

// Audience holds the connections that all observers and viewers of a process share.
type Audience struct {
	options Options
	servers []*server
	// transfers carries all requests that do not block. It uses HTTP/1.1, as an edge cache does.
	transfers *http.Transport
	// reloads holds the HTTP/2 transports for blocking reloads; new observers use the last.
	reloads       []*http.Transport
	observerCount int
	partReloads   *http.Transport // For the viewers of parts.
}

// New returns an Audience. It sends nothing until ProbeServers, an observer or a viewer runs.
func New(options Options) (*Audience, error) {
	if len(options.Servers) == 0 || options.Clock == nil || options.Recorder == nil {
		return nil, errors.New("audience needs Servers, a Clock and a Recorder")
	}
	if options.Dial == nil {
		options.Dial = new(net.Dialer).DialContext
	}
	a := &Audience{options: options}
	for _, url := range options.Servers {
		a.servers = append(a.servers, newServer(url, options.AdminToken))
	}
	a.transfers = a.newTransport(max(8, MaxTransferConnections/len(a.servers)), false)
	a.partReloads = a.newTransport(maxPartViewerConnections, true)
	return a, nil
}

// Close closes the connections. All observers and viewers must have returned.
func (a *Audience) Close() {
	for _, transport := range append(a.reloads, a.transfers, a.partReloads) {
		transport.CloseIdleConnections()
	}
}

func (a *Audience) newTransport(connectionsPerServer int, isMultiplexed bool) *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP1(!isMultiplexed)
	protocols.SetHTTP2(isMultiplexed)
	protocols.SetUnencryptedHTTP2(isMultiplexed)
	return &http.Transport{
		Protocols:           &protocols,
		DialContext:         a.dialServer,
		TLSClientConfig:     a.options.TLSConfig.Clone(),
		TLSHandshakeTimeout: transferTimeout,
		DisableCompression:  true,
		MaxConnsPerHost:     connectionsPerServer,
		MaxIdleConnsPerHost: connectionsPerServer,
		IdleConnTimeout:     30 * time.Second,
		ReadBufferSize:      16 << 10,
	}
}

// sleep returns false if ctx ends within delay.
func (a *Audience) sleep(ctx context.Context, delay time.Duration) bool {
	return a.options.Clock.SleepUntil(ctx, a.options.Clock.Now()+delay)
}
