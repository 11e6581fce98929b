package ingest_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
)

func encodeToneClip(t *testing.T, options string) []byte {
	return mpegtstest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=s=64x64:r=15 -f lavfi -i sine=r=48000 -c:v libx264 -threads 1 -g 30 -sc_threshold 0 -c:a aac -aac_coder fast "+options+" -f mpegts -")
}

func requireNoAudioStep(t *testing.T, server *testServer) {
	var audio []media.Sample
	for _, segment := range server.getSegments() {
		stream, err := mpegts.Demux(segment)
		require.NoError(t, err)
		audio = append(audio, stream.Audio...)
	}
	for index, frame := range audio[1:] {
		distance := frame.PTS - audio[index].PTS
		require.True(t, distance > 0 && distance <= 2*mpegtstest.AudioFrameTicks, "audio frame %d is %d ticks after its predecessor", index+1, distance)
	}
}

// standbyRouter makes a stream wait, once isEnabled is set, until it has discarded its first segment.
type standbyRouter struct {
	ingest.Router
	mutex       sync.Mutex
	isEnabled   bool
	firstCallAt time.Time
}

func (r *standbyRouter) ReportSessions(ctx context.Context, reports []timeline.Report) ([]timeline.Ruling, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isEnabled || ctx.Value(http.ServerContextKey) == nil { // Only a claim has the context of its request.
		return r.Router.ReportSessions(ctx, reports)
	}
	if r.firstCallAt.IsZero() {
		r.firstCallAt = time.Now()
	}
	r.isEnabled = time.Since(r.firstCallAt) <= media.TargetDuration
	return []timeline.Ruling{{Verdict: timeline.VerdictStandby}}, nil
}

// See journal/bugs/audio-step-at-a-reconnect.md.
func TestStandbyWithMoreBFramesLeavesNoAudioStep(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "ticks after its predecessor", func(t *testing.T) {
		router := &standbyRouter{}
		server := startServer(t, func(options *ingest.Options) { router.Router, options.Router = options.Router, router })
		require.Regexp(t, "^200 ", server.request(t, "POST", channelName, streamKey, "", encodeToneClip(t, "-t 4 -bf 0")))
		router.mutex.Lock()
		router.isEnabled = true
		router.mutex.Unlock()
		require.Regexp(t, "^200 ", server.request(t, "POST", channelName, streamKey, "", encodeToneClip(t, "-t 120 -bf 3")))
		requireNoAudioStep(t, server)
	})
}
