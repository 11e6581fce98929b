// Package resolver keeps host names working while a name server is slow or down. Dials between servers
// and workers time out within a second, but the system's resolver tries its next name server only after five.
package resolver

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"net/url"

	"golang.org/x/net/dns/dnsmessage"
)

// LookupFunc is the LookupNetIP of another resolver.
type LookupFunc func(ctx context.Context, network, host string) ([]netip.Addr, error)

// New returns a resolver of addresses that answers from a cache of lookup's results. It works on DNS
// messages, because etcd's dialers can be changed only through net.DefaultResolver.
func New(lookup LookupFunc) *net.Resolver {
	c := &cache{lookup: lookup, entries: map[query]*entry{}}
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go c.serveQuery(server)
		return client, nil
	}}
}

// PrefetchHost looks up the host of a URL in the background, so that the default resolver has an answer if the name servers fail.
func PrefetchHost(rawURL string) {
	if parsed, err := url.Parse(rawURL); err == nil {
		go func() { _, _ = net.DefaultResolver.LookupHost(context.Background(), parsed.Hostname()) }() // A dial reports a failure.
	}
}

// serveQuery answers one message in TCP's framing.
func (c *cache) serveQuery(conn net.Conn) {
	defer conn.Close()
	var size uint16
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return
	}
	var message dnsmessage.Message
	data, err := io.ReadAll(io.LimitReader(conn, int64(size)))
	if err != nil || message.Unpack(data) != nil || len(message.Questions) != 1 {
		return
	}
	message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
	message.Answers, message.RCode = c.answerQuestion(message.Questions[0])
	if data, err = message.Pack(); err == nil {
		_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(data))), data...)) // Fails if the caller has left.
	}
}

func (c *cache) answerQuestion(question dnsmessage.Question) (answers []dnsmessage.Resource, code dnsmessage.RCode) {
	network := map[dnsmessage.Type]string{dnsmessage.TypeA: "ip4", dnsmessage.TypeAAAA: "ip6"}[question.Type]
	if network == "" {
		return nil, dnsmessage.RCodeNotImplemented
	}
	addresses, isKnown := c.findAddresses(query{network, question.Name.String()})
	if !isKnown {
		return nil, dnsmessage.RCodeServerFailure
	}
	for _, address := range addresses {
		var body dnsmessage.ResourceBody = &dnsmessage.AAAAResource{AAAA: address.As16()}
		if question.Type == dnsmessage.TypeA {
			body = &dnsmessage.AResource{A: address.As4()}
		}
		answers = append(answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: body})
	}
	return answers, dnsmessage.RCodeSuccess
}

func isNotFound(err error) bool {
	failure, isDNSError := errors.AsType[*net.DNSError](err)
	return isDNSError && failure.IsNotFound
}
