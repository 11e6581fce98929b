package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"path"
	"slices"
	"strconv"

	"github.com/pocket-arena/sparecast/internal/archive/transfer"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

const (
	// likelyHolderCount servers, from the highest rank, are asked before all others.
	likelyHolderCount = 4
	// silenceTimeout ends a transfer between two servers.
	silenceTimeout = timing.Failover
)

// target is a registered server.
type target struct {
	cluster.Server
	location redundancy.Location
}

// rankTargets orders the live servers by rendezvous hashing of the key's directory, so readers know where to
// ask first. The second is the best one in another zone than the first, as Put would choose it.
func rankTargets(view *cluster.View, key string) (targets []target) {
	for index, location := range redundancy.Locate(view.Servers) {
		if server := view.Servers[index]; server.IsLive() {
			targets = append(targets, target{server, location})
		}
	}
	directoryHash := object.ComputeChecksum([]byte(path.Dir(key)))
	computeScore := func(t target) uint64 {
		return object.ComputeChecksum(strconv.AppendUint(nil, directoryHash^uint64(t.ID), 16))
	}
	slices.SortFunc(targets, func(a, b target) int { return cmp.Compare(computeScore(a), computeScore(b)) })
	if index := slices.IndexFunc(targets, func(t target) bool {
		return redundancy.Spread{}.Add(targets[0].location).Add(t.location).GetLevel() == redundancy.Full
	}); index > 1 {
		targets = slices.Concat(targets[:1], targets[index:index+1], targets[1:index], targets[index+1:])
	}
	return targets
}

func listLikelyHolders(targets []target) []target {
	return slices.Clip(targets[:min(likelyHolderCount, len(targets))])
}

// sendRequest returns a response with a status of success, whose body the caller closes.
func (s *Spool) sendRequest(ctx context.Context, t target, method, route, key string, prepare func(*http.Request)) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, t.PeerURL+route+t.ID.String()+"/"+key, nil)
	if err != nil {
		return nil, err
	}
	view, _ := s.options.Membership.GetView()
	request.Header.Set(senderHeader, view.Self.String())
	prepare(request)
	response, err := s.options.Client.Do(request)
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return response, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusNotFound:
		return nil, ErrNotFound
	case http.StatusInsufficientStorage:
		return nil, fmt.Errorf("%s: %w", t.Name, ErrFull)
	}
	return nil, fmt.Errorf("%s: %w", t.Name, httpapi.ReadError(response))
}

// query is a HEAD request about a key.
type query struct {
	route string
	// reportsDamage makes a holder verify its copy, and repair the file.
	reportsDamage bool
}

var (
	copyQuery = query{route: routePath}
	// verificationQuery has its own route, so a server of release 0.4 denies it.
	verificationQuery = query{route: verifyRoutePath}
)

func (s *Spool) sendQuery(ctx context.Context, t target, q query, key string) error {
	timeout := timing.Failure
	if q.reportsDamage || q == verificationQuery {
		timeout = timing.Session
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := s.sendRequest(ctx, t, http.MethodHead, q.route, key, func(request *http.Request) {
		if q.reportsDamage {
			request.Header.Set(damageHeader, "true")
		}
	})
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// queryTargets asks the servers of one group at once, and yields their answers as they arrive. The queries that a
// break leaves complete by themselves, since a cancellation would close their connections.
func (s *Spool) queryTargets(ctx context.Context, q query, key string, groups ...[]target) iter.Seq2[target, error] {
	type answer struct {
		target target
		err    error
	}
	return func(yield func(target, error) bool) {
		for _, group := range groups {
			answers := make(chan answer, len(group))
			for _, t := range group {
				go func() { answers <- answer{t, s.sendQuery(ctx, t, q, key)} }()
			}
			for range group {
				if a := <-answers; !yield(a.target, a.err) {
					return
				}
			}
		}
	}
}

func (s *Spool) putCopy(ctx context.Context, t target, key string, content *io.SectionReader, header putHeader) error {
	return transfer.Send(ctx, content, silenceTimeout, func(ctx context.Context, body io.Reader) error {
		response, err := s.sendRequest(ctx, t, http.MethodPut, routePath, key, func(request *http.Request) {
			request.Body, request.ContentLength = io.NopCloser(body), content.Size()
			request.Header.Set(checksumHeader, strconv.FormatUint(header.checksum, 16))
			request.Header.Set(serversHeader, header.writerServers)
			request.Header.Set(classHeader, string(header.class))
			if header.isForDrain {
				request.Header.Set(drainHeader, "true")
			}
		})
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
}

// selectTarget returns the first of the eligible targets that raise spread most.
func selectTarget(spread redundancy.Spread, targets []target) (best target, isFound bool) {
	for _, t := range targets {
		if t.IsEligible() && spread.IsRaisedBy(t.location) && (!isFound || spread.Add(t.location).GetLevel() > spread.Add(best.location).GetLevel()) {
			best, isFound = t, true
		}
	}
	return best, isFound
}

// selectWriteTarget is selectTarget with the last resort of a write.
func selectWriteTarget(spread redundancy.Spread, targets []target) (target, bool) {
	if t, isFound := selectTarget(spread, targets); isFound {
		return t, true
	}
	return redundancy.SelectLastResort(spread, targets, func(t target) bool { return spread.IsRaisedBy(t.location) })
}

// addCopies calls add for each server that selectNext returns, and at most once for each.
func addCopies(spread redundancy.Spread, targets []target, selectNext func(redundancy.Spread, []target) (target, bool), add func(target) error) (_ redundancy.Spread, errs []error) {
	for targets = slices.Clone(targets); ; {
		t, isFound := selectNext(spread, targets)
		if !isFound {
			return spread, errs
		}
		if err := add(t); err == nil {
			spread = spread.Add(t.location)
		} else {
			errs = append(errs, err)
		}
		targets = slices.DeleteFunc(targets, func(other target) bool { return other.ID == t.ID })
	}
}

// Put returns once two hosts have the file, in two zones if possible. The error wraps ErrFull if a server lacked room.
func (s *Spool) Put(ctx context.Context, key string, data []byte, class Class) error {
	view, _ := s.options.Membership.GetView()
	content := transfer.NewMemory(data).NewReader()
	header := putHeader{checksum: object.ComputeChecksum(data), class: class, writerServers: describeServers(view)}
	spread, errs := addCopies(redundancy.Spread{}, rankTargets(view, key), selectWriteTarget, func(t target) error {
		return s.putCopy(ctx, t, key, content, header)
	})
	if spread.GetLevel() < redundancy.TwoHosts {
		return errors.Join(append(errs, errors.New("spool has no copies on two hosts"))...)
	}
	return nil
}

// useHolder calls use for one holder after another until it succeeds. It returns ErrNotFound only if every
// registered server denies having the file, because nothing records which of them are its holders.
func (s *Spool) useHolder(ctx context.Context, q query, key string, use func(target) error) error {
	view, _ := s.options.Membership.GetView()
	targets, result := rankTargets(view, key), ErrNotFound
	if len(targets) == 0 || len(targets) < len(view.Servers) {
		result = fmt.Errorf("%d of %d servers are live, and the others may have %s", len(targets), len(view.Servers), key)
	}
	likelyHolders := listLikelyHolders(targets)
	for t, err := range s.queryTargets(ctx, q, key, likelyHolders, targets[len(likelyHolders):]) {
		if err == nil {
			err = use(t)
		}
		if err == nil {
			return nil
		} else if !errors.Is(err, ErrNotFound) {
			result = err
		}
	}
	return result
}

// Check returns nil if some server has the file.
func (s *Spool) Check(ctx context.Context, key string) error {
	return s.useHolder(ctx, copyQuery, key, func(target) error { return nil })
}

// Open returns the bytes of a file from offset on, and their number. It and each read time out by themselves.
func (s *Spool) Open(ctx context.Context, key string, offset int64) (body io.ReadCloser, size int64, err error) {
	err = s.useHolder(ctx, copyQuery, key, func(holder target) (err error) {
		body, size, err = transfer.Receive(ctx, silenceTimeout, func(ctx context.Context) (io.ReadCloser, int64, error) {
			response, err := s.sendRequest(ctx, holder, http.MethodGet, routePath, key, func(request *http.Request) {
				request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
			})
			if err != nil {
				return nil, 0, err
			}
			return response.Body, response.ContentLength, nil
		})
		return err
	})
	return body, size, err
}
