package resolver

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var testAddresses = []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("::1")}

func TestLookupOutlastsItsCaller(t *testing.T) {
	answers := map[string]chan []netip.Addr{"ip4": make(chan []netip.Addr), "ip6": make(chan []netip.Addr)}
	started := make(chan struct{}, 100)
	resolver := New(func(_ context.Context, network, _ string) ([]netip.Addr, error) {
		started <- struct{}{}
		select {
		case addresses := <-answers[network]:
			return addresses, nil
		case <-t.Context().Done():
			return nil, t.Context().Err()
		}
	})
	for index, network := range []string{"ip4", "ip6"} {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { <-started; cancel() }()
		_, err := resolver.LookupNetIP(ctx, network, "server.test.")
		require.ErrorIs(t, err, context.Canceled)
		answers[network] <- testAddresses[index : index+1]
	}
	addresses, err := resolver.LookupHost(t.Context(), "server.test.")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"127.0.0.2", "::1"}, addresses)
}

func TestOnlyAMissingNameIsReportedAsMissing(t *testing.T) {
	for _, isMissing := range []bool{false, true} {
		_, err := New(func(context.Context, string, string) ([]netip.Addr, error) {
			return nil, &net.DNSError{IsNotFound: isMissing}
		}).LookupHost(t.Context(), "server.test.")
		require.Error(t, err)
		require.Equal(t, isMissing, isNotFound(err))
	}
}

func TestPreviousAnswerIsUsedOnlyWithoutANewOne(t *testing.T) {
	previous, next := testAddresses[:1], testAddresses[1:]
	for name, test := range map[string]struct {
		delay    time.Duration
		answer   []netip.Addr
		err      error
		expected []netip.Addr
	}{
		"changed": {answer: next, expected: next},
		"removed": {err: &net.DNSError{IsNotFound: true}},
		"failed":  {err: &net.DNSError{IsTemporary: true}, expected: previous},
		"slow":    {delay: 5 * time.Second, answer: next, expected: previous},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &cache{entries: map[query]*entry{{}: {addresses: previous, isKnown: true}}, lookup: func(context.Context, string, string) ([]netip.Addr, error) {
				time.Sleep(test.delay)
				return test.answer, test.err
			}}
			start := time.Now()
			addresses, _ := c.findAddresses(query{})
			require.Equal(t, test.expected, addresses, name)
			require.LessOrEqual(t, time.Since(start), staleAnswerDelay, name)
			time.Sleep(test.delay)
		})
	}
}
