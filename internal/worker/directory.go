package worker

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
)

// maxFallbackCount bounds the time that a worker behind a load balancer spends on unreachable URLs.
const maxFallbackCount = 3

// minUnreachableCount is the number of consecutive failures after which the target of a move is reported as unreachable.
const minUnreachableCount = 2

// endpoint is a base URL and, if known, the name of the server that should answer there.
type endpoint struct{ url, name string }

// directory decides which servers a worker tries, and in which order.
type directory struct {
	configuredURLs []string
	servers        []workerproto.Server // From the latest Welcome.
	// usesBalancer is set if servers are reached through a configured URL and selected by
	// workerproto.ServerHeader, instead of at their own URLs.
	usesBalancer bool
	moveTarget   workerproto.Server
	failed       endpoint
	// successor is the server to which the worker keeps an idle connection, or zero.
	successor endpoint
	// failedMoveCount is the number of consecutive failures to join failedTarget.
	failedTarget    string
	failedMoveCount int
}

func newDirectory(urls []string) directory {
	var d directory
	for _, url := range urls {
		d.configuredURLs = append(d.configuredURLs, strings.TrimRight(url, "/"))
	}
	return d
}

// listCandidates returns the target of a move first, then the successor, the server that failed last, and all
// others in random order.
func (d *directory) listCandidates() []endpoint {
	var candidates []endpoint
	for _, server := range d.servers {
		candidates = append(candidates, d.locateServer(server))
	}
	shuffleEndpoints(candidates)
	knownCount := len(candidates)
	for _, url := range d.configuredURLs {
		if d.usesBalancer || !slices.ContainsFunc(candidates, func(e endpoint) bool { return e.url == url }) {
			candidates = append(candidates, endpoint{url: url})
		}
	}
	shuffleEndpoints(candidates[knownCount:])
	if index := slices.Index(candidates, d.successor); index >= 0 {
		candidates[0], candidates[index] = candidates[index], candidates[0]
	}
	if index := slices.Index(candidates, d.failed); index >= 0 {
		candidates = append(slices.Delete(candidates, index, index+1), d.failed)
	}
	if target := d.locateServer(d.moveTarget); target.name != "" {
		candidates = slices.Insert(slices.DeleteFunc(candidates, func(e endpoint) bool { return e == target }), 0, target)
	}
	return candidates
}

// listFallbacks returns the servers' own URLs if the candidates all name one configured URL. That
// URL may be an alias of a server that has failed, and not a load balancer.
func (d *directory) listFallbacks() (fallbacks []endpoint) {
	for _, server := range d.servers {
		if d.usesBalancer && server.URL != d.configuredURLs[0] {
			fallbacks = append(fallbacks, endpoint{url: server.URL, name: server.Name})
		}
	}
	shuffleEndpoints(fallbacks)
	return fallbacks[:min(len(fallbacks), maxFallbackCount)]
}

func (d *directory) locateServer(server workerproto.Server) endpoint {
	if d.usesBalancer {
		return endpoint{url: d.configuredURLs[0], name: server.Name}
	}
	return endpoint{url: server.URL, name: server.Name}
}

// isOwnURL reports whether only the named server answers at the URL of target.
func (d *directory) isOwnURL(target endpoint) bool {
	return slices.Contains(d.servers, workerproto.Server{Name: target.name, URL: target.url})
}

// markJoined records the Welcome that arrived from source.
//
// A single configured URL that is not the answering server's own is taken for a load balancer,
// unless it has just ignored the requested name: then it may be an alias of one server.
func (d *directory) markJoined(source endpoint, welcome *workerproto.Welcome) {
	switch {
	case len(d.configuredURLs) > 1:
	case source.url != d.configuredURLs[0], source.name != "" && source.name != welcome.Self.Name:
		d.usesBalancer = false
	default:
		d.usesBalancer = source.url != welcome.Self.URL
	}
	if welcome.Self.Name == d.failedTarget {
		d.failedMoveCount = 0
	}
	d.servers = slices.Concat(welcome.Others, []workerproto.Server{welcome.Self})
	d.moveTarget, d.failed = workerproto.Server{}, endpoint{}
}

// selectSuccessor takes the named one of others, or else a random one.
func (d *directory) selectSuccessor(others []endpoint, name string) {
	d.successor = endpoint{}
	if index := slices.IndexFunc(others, func(e endpoint) bool { return e.name == name }); index >= 0 {
		d.successor = others[index]
	} else if len(others) > 0 {
		d.successor = others[rand.IntN(len(others))]
	}
}

func (d *directory) markFailed(failed endpoint) { d.failed = failed }

// markJoinFailed records that a candidate did not accept the worker.
func (d *directory) markJoinFailed(candidate endpoint) {
	if candidate.name == "" || candidate.name != d.moveTarget.Name {
		return
	}
	if candidate.name != d.failedTarget {
		d.failedTarget, d.failedMoveCount = candidate.name, 0
	}
	d.failedMoveCount++
}

// getUnreachableTarget returns the value of workerproto.UnreachableHeader, or "".
func (d *directory) getUnreachableTarget() string {
	if d.failedTarget == d.moveTarget.Name && d.failedMoveCount >= minUnreachableCount {
		return d.failedTarget
	}
	return ""
}

func shuffleEndpoints(endpoints []endpoint) {
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
}
