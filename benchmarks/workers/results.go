package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pocket-arena/sparecast/internal/encoding/ffmpeg"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/tools/history"
)

// One result in decodePeriod is also decoded. Decoding all would need a tenth of the workers' cores.
const decodePeriod = 31

// resultChecker is a history.Recorder that reads the video of every object that an observer has fetched.
// The history checker already compares a synthetic result with its source.
type resultChecker struct {
	ctx     context.Context
	cluster *cluster
	source  *source
	checks  errgroup.Group

	mutex                      sync.Mutex
	isSeen                     map[string]bool // By path.
	checkedCount, decodedCount int
}

func newResultChecker(ctx context.Context, c *cluster, s *source) *resultChecker {
	return &resultChecker{ctx: ctx, cluster: c, source: s, isSeen: map[string]bool{}}
}

// Record implements history.Recorder.
func (r *resultChecker) Record(event history.Event) {
	fetch, isFetch := event.(history.ObjectFetch)
	if !isFetch || fetch.Status != http.StatusOK || r.source.clip == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isSeen[fetch.Path] {
		r.isSeen[fetch.Path] = true
		r.checks.Go(func() error {
			if err := r.checkObject(fetch.Server + fetch.Path); err != nil {
				return fmt.Errorf("object %s: %w", fetch.Path, err)
			}
			return nil
		})
	}
}

func (r *resultChecker) checkObject(url string) error {
	request, err := http.NewRequestWithContext(r.ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := r.cluster.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	info, err := mpegts.Probe(data)
	if err != nil || info.Height == r.source.info.Height { // The history checker compares a source with its upload.
		return err
	}
	index := slices.IndexFunc(r.source.outputs, func(o media.Output) bool { return o.Width == info.Width && o.Height == info.Height })
	if index < 0 || info.Dependent || (info.AudioCodec == "") != (r.source.info.AudioCodec == "") {
		return fmt.Errorf("segment is %+v, expected a keyframe, the source's audio and one of %+v", info, r.source.outputs)
	}
	if expectedCount := r.source.countFrames(info.Duration) / r.source.outputs[index].FrameDivisor; info.FrameCount < expectedCount-1 {
		return fmt.Errorf("segment has %d frames in %v, expected %d", info.FrameCount, info.Duration, expectedCount)
	}
	r.mutex.Lock()
	r.checkedCount++
	isSampled := r.checkedCount%decodePeriod == 0
	if isSampled {
		r.decodedCount++
	}
	r.mutex.Unlock()
	if !isSampled {
		return nil
	}
	command := exec.CommandContext(r.ctx, ffmpeg.DefaultProgram, "-v", "error", "-xerror", "-err_detect", "explode", "-threads", "1", "-i", "-", "-f", "null", "-")
	command.Stdin = bytes.NewReader(data)
	if output, err := command.CombinedOutput(); err != nil || len(output) > 0 {
		return fmt.Errorf("decode: exit status %d: %s", command.ProcessState.ExitCode(), output)
	}
	return nil
}

// finish returns the first wrong result.
func (r *resultChecker) finish() (checkedCount, decodedCount int, err error) {
	err = r.checks.Wait()
	return r.checkedCount, r.decodedCount, err
}
