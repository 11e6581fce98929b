package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

const (
	// likelyHolderCount servers, from the highest rank, are asked before all others.
	likelyHolderCount = 4
	// minTransferRate, in bytes per second, extends the timeout of a large file.
	minTransferRate = 8 << 20
	// writeGrace is how long the writer of a file has to store its other copy.
	writeGrace = timing.Failover
	// verificationInterval is how often a file's other copy is looked for while no server fails. It may have been corrupt.
	verificationInterval = 10 * timing.Housekeeping
)

func computeTimeout(size int) time.Duration {
	return timing.Failover + time.Duration(size)*time.Second/minTransferRate
}

// target is a registered server.
type target struct {
	cluster.Server
	location redundancy.Location
}

// rankTargets orders the live servers by rendezvous hashing of the key's directory, so readers know where to ask first.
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
	return targets
}

// sendRequest returns a response with a status of success, whose body the caller closes.
func (s *Spool) sendRequest(ctx context.Context, t target, method, key string, prepare func(*http.Request)) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, t.PeerURL+routePath+t.ID.String()+"/"+key, nil)
	if err != nil {
		return nil, err
	}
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

func (s *Spool) checkCopy(ctx context.Context, t target, key string) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Failure)
	defer cancel()
	response, err := s.sendRequest(ctx, t, http.MethodHead, key, func(*http.Request) {})
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (s *Spool) putCopy(ctx context.Context, t target, key string, data []byte, class Class, servers string) error {
	ctx, cancel := context.WithTimeout(ctx, computeTimeout(len(data)))
	defer cancel()
	body := httpapi.NewLentBody(data)
	defer body.Revoke()
	response, err := s.sendRequest(ctx, t, http.MethodPut, key, func(request *http.Request) {
		request.Body, request.ContentLength = io.NopCloser(body), int64(len(data))
		request.Header.Set(checksumHeader, strconv.FormatUint(object.ComputeChecksum(data), 16))
		request.Header.Set(serversHeader, servers)
		request.Header.Set(classHeader, string(class))
	})
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// addCopies calls add for each eligible server that would raise the level of spread.
func addCopies(spread redundancy.Spread, targets []target, add func(target) error) (_ redundancy.Spread, errs []error) {
	for _, t := range targets {
		if raised := spread.Add(t.location); t.IsEligible() && (spread.IsEmpty() || raised.GetLevel() > spread.GetLevel()) {
			if err := add(t); err == nil {
				spread = raised
			} else {
				errs = append(errs, err)
			}
		}
	}
	return spread, errs
}

// Put returns once two hosts have the file, in two zones if possible. The error wraps ErrFull if a server lacked room.
func (s *Spool) Put(ctx context.Context, key string, data []byte, class Class) error {
	view, _ := s.options.Membership.GetView()
	spread, errs := addCopies(redundancy.Spread{}, rankTargets(view, key), func(t target) error { return s.putCopy(ctx, t, key, data, class, describeServers(view)) })
	if spread.GetLevel() < redundancy.TwoHosts {
		return errors.Join(append(errs, errors.New("spool has no copies on two hosts"))...)
	}
	return nil
}

// findHolder returns ErrNotFound only if every live server denies having the file.
func (s *Spool) findHolder(ctx context.Context, key string) (holder target, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	view, _ := s.options.Membership.GetView()
	targets := rankTargets(view, key)
	type answer struct {
		target target
		err    error
	}
	answers, likelyCount := make(chan answer, len(targets)), min(likelyHolderCount, len(targets))
	for _, group := range [][]target{targets[:likelyCount], targets[likelyCount:]} {
		for _, t := range group {
			go func() { answers <- answer{t, s.checkCopy(ctx, t, key)} }()
		}
		for range group {
			if a := <-answers; a.err == nil {
				return a.target, nil
			} else if !errors.Is(a.err, ErrNotFound) {
				err = a.err
			}
		}
	}
	return holder, cmp.Or(err, ErrNotFound)
}

// Check returns nil if some server has the file.
func (s *Spool) Check(ctx context.Context, key string) error {
	_, err := s.findHolder(ctx, key)
	return err
}

// Open returns the bytes of a file from offset on, and their number.
func (s *Spool) Open(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	for isRetry := false; ; isRetry = true {
		holder, err := s.findHolder(ctx, key)
		if err != nil {
			return nil, 0, err
		}
		response, err := s.sendRequest(ctx, holder, http.MethodGet, key, func(request *http.Request) {
			request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
		})
		if err == nil {
			return response.Body, response.ContentLength, nil
		} else if isRetry || !errors.Is(err, ErrNotFound) { // Otherwise the holder has dropped a corrupt copy.
			return nil, 0, err
		}
	}
}

// describeServers returns a text that changes whenever a copy may have been lost.
func describeServers(view *cluster.View) string {
	var text []byte
	for _, server := range view.ListEligible(0) {
		text = fmt.Appendf(text, "%s:%d ", server.ID, server.StartRevision)
	}
	return strconv.FormatUint(object.ComputeChecksum(text), 16)
}

func (s *Spool) listUnverifiedKeys(servers string) []string {
	return s.disk.listKeys(func(state fileState) bool {
		isBeingWritten := state.writerServers == servers && time.Since(state.storedAt) < writeGrace
		return state.verifiedServers != servers && !isBeingWritten
	})
}

// CountUnderReplicated returns the number of local files that are not known to be at redundancy.Full on eligible servers.
func (s *Spool) CountUnderReplicated() int {
	view, _ := s.options.Membership.GetView()
	return len(s.listUnverifiedKeys(describeServers(view)))
}

// RunRepair restores the other copy of each local file after a server has failed, restarted or begun to drain, until ctx ends.
// isNeeded says whether a file may still be missing from the archive.
func (s *Spool) RunRepair(ctx context.Context, isNeeded func(ctx context.Context, key string) bool) {
	monotonic.Repeat(ctx, timing.Report, func() {
		view, viewChanged := s.options.Membership.GetView()
		servers := describeServers(view)
		oldKeys := s.disk.listKeys(func(state fileState) bool {
			return state.verifiedServers == servers && time.Since(state.verifiedAt) > verificationInterval
		})
		for _, key := range append(s.listUnverifiedKeys(servers), oldKeys...) {
			select {
			case <-viewChanged:
				return
			case <-ctx.Done():
				return
			default:
			}
			spread, errs := s.repairFile(ctx, view, key, isNeeded)
			if spread.GetLevel() == redundancy.Full {
				s.disk.markVerified(key, servers)
			} else if len(errs) > 0 { // The other files would fail too.
				s.options.Logger.Debug("repair of a spooled file failed", "key", key, "error", errors.Join(errs...))
				monotonic.Sleep(ctx, timing.Failure)
				return
			}
		}
	})
}

func (s *Spool) repairFile(ctx context.Context, view *cluster.View, key string, isNeeded func(context.Context, string) bool) (spread redundancy.Spread, errs []error) {
	targets := rankTargets(view, key)
	if index := slices.IndexFunc(targets, func(t target) bool { return t.ID == view.Self }); index >= 0 && targets[index].IsEligible() {
		spread = spread.Add(targets[index].location)
	}
	spread, _ = addCopies(spread, targets[:min(likelyHolderCount, len(targets))], func(t target) error { return s.checkCopy(ctx, t, key) })
	if spread.GetLevel() == redundancy.Full || !isNeeded(ctx, key) {
		return spread, nil
	}
	state, _ := s.disk.findFile(key)
	return addCopies(spread, targets, func(t target) error {
		return s.disk.readFile(ctx, key, func(content []byte) error { return s.putCopy(ctx, t, key, content, state.class, describeServers(view)) })
	})
}
