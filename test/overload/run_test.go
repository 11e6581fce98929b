package overload

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/bench"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
	"github.com/pocket-arena/sparecast/test/loadrun"
)

// At payloadScale, the channels move about 830 Mbit/s, and each of three servers writes 15 MB/s.
// With only the lowest rendition, they need about half of both.
const (
	channelCount   = 60
	payloadScale   = 0.25
	scenarioFormat = `
duration: %v
load: 0.6
channels: [{name: streams, count: %d, phase: %s}]
workers: [{name: runners, count: 120, speed: [0.6, 1.4]}]
%s`
)

// runOptions describe a run on three servers.
type runOptions struct {
	duration              time.Duration
	phase, scenarioSuffix string
	configure             func(*config.Config)
}

// loadRun is a local cluster under the load of the bench tool.
type loadRun struct {
	*loadrun.Run
	t                *testing.T
	historyDirectory string
	result           *bench.Result // Set by finish.
}

// startRun returns at time 0 of the load.
func startRun(t *testing.T, options runOptions) *loadRun {
	configureServer := func(_ int, configuration *config.Config) {
		configuration.Retention = options.duration + 2*time.Minute // For requireSavedSources.
		configuration.Storage.MemoryLimit = 256 << 20
		if options.configure != nil {
			options.configure(configuration)
		}
	}
	r := &loadRun{t: t, historyDirectory: t.TempDir()}
	r.Run = loadrun.Start(t, loadrun.Options{
		Cluster: localcluster.Options{ConfigureServer: configureServer}, PayloadScale: payloadScale, HistoryDirectory: r.historyDirectory,
		ScenarioText: fmt.Appendf(nil, scenarioFormat, options.duration, channelCount, cmp.Or(options.phase, "uniform"), options.scenarioSuffix),
	})
	return r
}

func (r *loadRun) sleepUntil(second int) {
	time.Sleep(time.Until(r.StartTime.Add(time.Duration(second) * time.Second)))
}

// finish waits for the end of the load, logs its timeline, and removes the limit of the network.
func (r *loadRun) finish() {
	r.result = r.WaitForResult()
	limitNetwork(r.t, 20_000)
	const step = 8
	for second := 0; second+step <= len(r.result.Timeline); second += step {
		fmt.Fprintf(r.t.Output(), "%3d s: %+v\n", second, r.summarizePeriod(second, second+step))
	}
	require.NoError(r.t, r.result.WriteSummary(r.t.Output()))
	r.t.Logf("violations: %v", r.result.ViolationCounts)
}

// period summarizes the segments that were saved in some seconds of a run.
type period struct {
	sourceCount, sourcePublishMsMax int64
	// These are by ladder index.
	published, shed, missed [4]int64
}

func (r *loadRun) summarizePeriod(fromSecond, toSecond int) (p period) {
	for _, row := range r.result.Timeline[fromSecond:toSecond] {
		p.sourceCount += row.SourceSegmentCount
		p.sourcePublishMsMax = max(p.sourcePublishMsMax, row.SourcePublishMsMax)
		for index, name := range r.result.RenditionNames {
			p.published[index] += row.Renditions[name].Published
			p.shed[index] += row.Renditions[name].Shed
			p.missed[index] += row.Renditions[name].Missed
		}
	}
	return p
}

// sourceLog is a history.Recorder of what was acknowledged and what was listed.
type sourceLog struct {
	acknowledgedHashes map[sourceKey]uint64
	listedPaths        map[sourceKey]string
}

type sourceKey struct {
	channel  string
	sequence int64
}

func (l *sourceLog) Record(event history.Event) {
	if upload, isUpload := event.(history.Upload); isUpload && upload.IsAcknowledged() {
		l.acknowledgedHashes[sourceKey{upload.Channel, upload.Sequence}] = upload.Hash
	}
	if response, _ := event.(history.PlaylistResponse); response.Rendition == history.SourceName && response.Status == http.StatusOK {
		key := sourceKey{channel: response.Channel}
		for line := range strings.FieldsSeq(string(response.Body)) {
			if _, _ = fmt.Sscanf(line, "#EXT-X-MEDIA-SEQUENCE:%d", &key.sequence); line[0] != '#' {
				l.listedPaths[key] = path.Join("/hls", key.channel, history.SourceName, line)
				key.sequence++
			}
		}
	}
}

// requireSavedSources checks, after the limits have ended, that every acknowledged segment was seen
// in a playlist and still has its bytes. It does not depend on the checker.
func (r *loadRun) requireSavedSources() {
	file, err := os.Open(filepath.Join(r.historyDirectory, "part-0.history"))
	require.NoError(r.t, err)
	defer file.Close()
	log := sourceLog{map[sourceKey]uint64{}, map[sourceKey]string{}}
	require.NoError(r.t, history.Replay(file, &log))
	var unlisted, unreadable []sourceKey
	for key, expectedHash := range log.acknowledgedHashes {
		if objectPath, isListed := log.listedPaths[key]; !isListed {
			unlisted = append(unlisted, key)
		} else if status, body := r.fetchPath(objectPath); status != http.StatusOK || xxh3.HashString(body) != expectedHash {
			unreadable = append(unreadable, key)
		}
	}
	r.t.Logf("of %d acknowledged sources, %d were never seen and %d are unreadable", len(log.acknowledgedHashes), len(unlisted), len(unreadable))
	assert.NotEmpty(r.t, log.acknowledgedHashes)
	assert.Empty(r.t, unlisted)
	assert.Empty(r.t, unreadable)
}

// fetchPath repeats a request that is answered with 503.
func (r *loadRun) fetchPath(path string) (status int, body string) {
	testenv.WaitUntil(r.t, time.Minute, path+" is available", func() bool {
		status, body = r.FetchURL(r.GetURLs()[0] + path)
		return status != http.StatusServiceUnavailable
	})
	return status, body
}
