package worker

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

// Options configure a Worker.
type Options struct {
	// Servers are the base URLs of one or more servers, or of one load balancer.
	Servers   []string
	JoinToken string
	// Name identifies the worker within its pool, in segment records and for quarantine.
	Name string
	// Slots is the initial number of cores that encodes may use, 1 to workerproto.MaxSlots.
	Slots int
	// NewEncoder is called when a server first announces the cluster's encoder, and when that changes.
	NewEncoder encoder.Factory

	// The remaining fields are optional.

	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	Proxy       func(*http.Request) (*url.URL, error)
	TLSConfig   *tls.Config
	// OnAssignment, OnFetch and OnUpload observe the worker. They are called concurrently and must not block.
	OnAssignment func(Assignment)
	OnFetch      func(time.Duration) // Receives the time that an attempt needed to download its inputs.
	OnUpload     func(Upload)
	OnPartUpload func(PartUpload)
	// OnRefusal is called each time that the cluster refuses the worker as quarantined, or its pool as disabled.
	OnRefusal func()
	// OnServerURL receives, after each join, every URL that a failover may need. It must not block.
	OnServerURL func(string)
	Logger      *slog.Logger
}

// Assignment records that a server leased a bundle to the worker.
type Assignment struct {
	Bundle job.Bundle
	Server string // The server's name.
	Time   time.Time
}

// Upload records one result in one request.
type Upload struct {
	Job    job.ID
	Server string // The server's name.
	// Checksum is that of the committed object if Status is 200 or 201, and otherwise that of the worker's bytes.
	Checksum   uint64
	Status     int // See workerproto.Outcome, with 200 for a repeat; otherwise that of the response, or 0 without one.
	Start, End time.Time
}

func (o *Options) validate() error {
	if err := httpapi.ValidateServers(o.Servers); err != nil {
		return err
	}
	switch {
	case o.JoinToken == "":
		return errors.New("join token is empty")
	case o.Slots < 1 || o.Slots > workerproto.MaxSlots:
		return fmt.Errorf("slots is %d, expected 1 to %d", o.Slots, workerproto.MaxSlots)
	case o.NewEncoder == nil:
		return errors.New("option NewEncoder is nil")
	}
	return channel.ValidateName("worker", o.Name)
}

// newTransport returns an HTTP/1.1 transport, which costs a server less per byte than HTTP/2.
func (o *Options) newTransport() *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	tlsConfig := cmp.Or(o.TLSConfig.Clone(), &tls.Config{})
	if len(tlsConfig.NextProtos) == 0 { // A server refuses a list without a protocol that it speaks.
		tlsConfig.NextProtos = []string{"http/1.1"}
	}
	tlsConfig.NextProtos = append(slices.Clip(tlsConfig.NextProtos), workerproto.ALPNMarker)
	return &http.Transport{
		Protocols:             &protocols,
		Proxy:                 o.Proxy,
		DialContext:           o.DialContext,
		TLSClientConfig:       tlsConfig,
		TLSHandshakeTimeout:   workerproto.TransferTimeout,
		ExpectContinueTimeout: workerproto.TransferTimeout,
		DisableCompression:    true,
		IdleConnTimeout:       3 * timing.Session,
		// A slot usually has one fetch and one upload. But an upload lasts until its commit, so jobs
		// that are shorter than the commit interval need more, or the connections limit the throughput.
		// So does a server that is late. Only IdleConnTimeout closes them, since it would pay a handshake for each successor.
		MaxConnsPerHost:     8 * o.Slots,
		MaxIdleConnsPerHost: 8 * o.Slots,
	}
}
