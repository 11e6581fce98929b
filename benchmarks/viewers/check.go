package main

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"
)

// maxUnchangedTime is the 8 s that may pass between two appends, and 4 s for a cache.
const maxUnchangedTime = 12 * time.Second

// playlistLog checks the responses for one playlist against each other.
type playlistLog struct {
	path string

	mutex        sync.Mutex
	uris         map[int64]string // By sequence number.
	nextSequence int64
	newestText   string
	newestAt     time.Duration // When nextSequence was first seen.
}

func newPlaylistLog(path string) *playlistLog {
	return &playlistLog{path: path, uris: map[int64]string{}}
}

// getNextSequence returns the end of the newest playlist that any connection has received.
func (l *playlistLog) getNextSequence() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.nextSequence
}

// checkResponse requires that a playlist agrees with all earlier ones, still advances, and is no older
// than minSequence, the result of getNextSequence before the request was sent.
func (l *playlistLog) checkResponse(text []byte, minSequence int64, now time.Duration) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(text) == 0 || string(text) != l.newestText {
		nextSequence, err := l.addEntries(string(text))
		switch {
		case err != nil:
			return err
		case nextSequence < minSequence:
			return fmt.Errorf("playlist ends before sequence %d, but one that ends before %d was received earlier", nextSequence, minSequence)
		case nextSequence > l.nextSequence:
			l.nextSequence, l.newestText, l.newestAt = nextSequence, string(text), now
		case nextSequence == l.nextSequence:
			l.newestText = string(text)
		}
	}
	if age := now - l.newestAt; age > maxUnchangedTime {
		return fmt.Errorf("playlist has had no new entry for %v, expected at most %v", age, maxUnchangedTime)
	}
	return nil
}

func (l *playlistLog) addEntries(text string) (nextSequence int64, err error) {
	_, entries, hasSequence := strings.Cut(text, "#EXT-X-MEDIA-SEQUENCE:")
	number, entries, _ := strings.Cut(entries, "\n")
	if nextSequence, err = strconv.ParseInt(number, 10, 64); err != nil || !hasSequence || !strings.HasSuffix(entries, ".ts\n") {
		return 0, fmt.Errorf("body %.200q is not a live media playlist with entries", text)
	}
	for uri := range strings.Lines(entries) {
		if uri[0] == '#' {
			continue
		}
		if earlier, isKnown := l.uris[nextSequence]; !isKnown {
			l.uris[nextSequence] = strings.Clone(uri)
		} else if uri != earlier {
			return 0, fmt.Errorf("sequence %d has URI %q, but had %q", nextSequence, uri, earlier)
		}
		nextSequence++
	}
	return nextSequence, nil
}
