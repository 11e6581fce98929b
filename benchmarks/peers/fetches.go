package main

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// fetchLog checks a run of stream publishers, whose segments only the servers know. That is less than
// the load tool's checker verifies.
type fetchLog struct {
	mutex   sync.Mutex
	fetches []history.ObjectFetch
}

// Record implements history.Recorder.
func (l *fetchLog) Record(event history.Event) {
	if fetch, isFetch := event.(history.ObjectFetch); isFetch {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.fetches = append(l.fetches, fetch)
	}
}

// checkFetches verifies that every listed object was served, never changed, and is a source or was
// made from a source of its channel; and that the bytes of segmentCount sets were served after start.
func (l *fetchLog) checkFetches(start time.Duration, segmentCount float64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	type source struct {
		channel string
		hash    uint64
	}
	sources, hashes, byteCount := map[source]bool{}, map[string]uint64{}, 0
	for _, fetch := range l.fetches {
		if fetch.Claim == (history.Claim{}) {
			sources[source{fetch.Channel, fetch.Hash}] = true
		}
	}
	for _, fetch := range l.fetches {
		switch hash, isRepeated := hashes[fetch.Path]; {
		case fetch.Status != http.StatusOK:
			return fmt.Errorf("GET %s: status %d", fetch.Path, fetch.Status)
		case isRepeated && hash != fetch.Hash:
			return fmt.Errorf("GET %s: hash is %016x, expected %016x as before", fetch.Path, fetch.Hash, hash)
		case fetch.Claim != history.Claim{} && !sources[source{fetch.Channel, fetch.Claim.SourceHash}]:
			return fmt.Errorf("GET %s: no source of the channel has hash %016x", fetch.Path, fetch.Claim.SourceHash)
		case !isRepeated && fetch.End > start:
			byteCount += fetch.Size
		}
		hashes[fetch.Path] = fetch.Hash
	}
	expected := 0.0
	for _, size := range objectSizes {
		expected += segmentCount * float64(size)
	}
	if float64(byteCount) < minWorkShare*expected {
		return fmt.Errorf("%d bytes were published in the measured time, expected %.0f", byteCount, expected)
	}
	return nil
}
