package edge

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

// HAProxy cannot repeat a response that it has begun to forward, and nginx repeats it only once. The viewer
// must get an error, and its retry the whole segment.
func TestInterruptedSegmentIsAnErrorAndIsNotCached(t *testing.T) {
	t.Parallel()
	segment := strings.Repeat("0123456789", 100_000)
	var headerSignals sync.Map // By path, until its first request: closed once the viewer has the response's header.
	handleOrigin := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "public, max-age=300, immutable")
		w.Header().Set("Content-Length", strconv.Itoa(len(segment)))
		hasHeader, isFirst := headerSignals.LoadAndDelete(r.URL.Path)
		if !isFirst {
			_, _ = io.WriteString(w, segment)
			return
		}
		_, _ = io.WriteString(w, segment[:len(segment)/2])
		<-hasHeader.(chan struct{})
		if strings.Contains(r.URL.Path, "pause") {
			<-r.Context().Done()
		}
		panic(http.ErrAbortHandler)
	}
	checkDownload := func(address, fault string, usesHTTP2 bool) {
		path, hasHeader := fmt.Sprintf("/hls/arena/segments/%s-%s-%t.ts", fault, address, usesHTTP2), make(chan struct{})
		headerSignals.Store(path, hasHeader)
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(!usesHTTP2)
		transport.Protocols.SetUnencryptedHTTP2(usesHTTP2)
		response, err := (&http.Client{Transport: transport, Timeout: time.Minute}).Get("http://" + address + path)
		close(hasHeader)
		if !assert.NoError(t, err, path) {
			return
		}
		defer response.Body.Close()
		_, err = io.ReadAll(response.Body)
		assert.Regexp(t, "unexpected EOF|connection reset|stream error", fmt.Sprint(err), path)
		assert.True(t, newTextGetter(address)(path) == segment, "the retry of %s has other bytes", path)
	}
	var prefetchedPaths sync.Map
	interruptPrefetch := newInterruptingOrigin(segment)
	balancerAddresses, edgeAddress := startBalancer(t, handleOrigin), startEdgeProcess(t, func(w http.ResponseWriter, r *http.Request) {
		if _, isRepeated := prefetchedPaths.LoadOrStore(r.URL.Path, true); isRepeated {
			handleOrigin(w, r)
		} else {
			interruptPrefetch(w, r)
		}
	})
	var group sync.WaitGroup
	for _, fault := range []string{"crash", "pause"} {
		group.Go(func() { checkDownload(edgeAddress, fault, false) })
		for _, address := range balancerAddresses {
			group.Go(func() { checkDownload(address, fault, false) })
			group.Go(func() { checkDownload(address, fault, true) })
		}
	}
	group.Wait()
}

// newInterruptingOrigin interrupts the first response for each path halfway.
func newInterruptingOrigin(segment string) http.HandlerFunc {
	var attempts sync.Map
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "public, max-age=300, immutable")
		if _, isRetry := attempts.LoadOrStore(r.URL.Path, true); isRetry {
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(segment))
			return
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(segment)))
		_, _ = io.WriteString(w, segment[:len(segment)/2])
		if strings.Contains(r.URL.Path, "pause") {
			<-r.Context().Done()
		}
		panic(http.ErrAbortHandler)
	}
}

// FFmpeg and mpv do not repeat a download, so they need a proxy that completes it from another server.
func TestEdgeCompletesAnInterruptedSegment(t *testing.T) {
	t.Parallel()
	segment := strings.Repeat("0123456789", 100_000)
	getText := startEdge(t, newInterruptingOrigin(segment))
	for _, name := range []string{"crash", "pause", formatSegmentName("server-1") + "-crash", formatSegmentName("server-2") + "-pause"} {
		body := getText("/hls/arena/segments/" + name + ".ts")
		assert.True(t, body == segment, "%s: the viewer has %d of %d bytes", name, len(body), len(segment))
	}
}

func TestBalancerCompletesAnInterruptedSegment(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the viewer has [1-9][0-9]* of 1000000 bytes", func(t *testing.T) {
		segment := strings.Repeat("0123456789", 100_000)
		for index, address := range startBalancer(t, newInterruptingOrigin(segment)) {
			body := newTextGetter(address)(fmt.Sprintf("/hls/arena/segments/%d.ts", index))
			assert.True(t, body == segment, "address %d: the viewer has %d of %d bytes", index, len(body), len(segment))
		}
	})
}
