package ingest_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// fault changes the frames that a publisher sends.
type fault func(frames []sentFrame) []sentFrame

// changeFrames applies change to the frames of the named tracks that are sent from start to end.
func changeFrames(tracks string, start, end float64, change func(*sentFrame)) fault {
	return func(frames []sentFrame) []sentFrame {
		for index := range frames {
			frame := &frames[index]
			if frame.time >= start && frame.time < end && strings.Contains(tracks, map[bool]string{true: "audio", false: "video"}[frame.isAudio]) {
				change(frame)
			}
		}
		return slices.DeleteFunc(frames, func(frame sentFrame) bool { return frame.Data == nil })
	}
}

func shiftFrames(tracks string, start, end, seconds float64) fault {
	return changeFrames(tracks, start, end, func(frame *sentFrame) {
		frame.PTS, frame.DTS = frame.PTS+int64(seconds*second), frame.DTS+int64(seconds*second)
	})
}

func dropAudio(start, end float64) fault {
	return changeFrames("audio", start, end, func(frame *sentFrame) { frame.Data = nil })
}

func delayAudio(seconds float64) fault {
	return changeFrames("audio", -1, 99, func(frame *sentFrame) { frame.time += seconds })
}

// groupAudio sends the audio frames of each interval together, at its end.
func groupAudio(seconds float64) fault {
	return changeFrames("audio", -1, 99, func(frame *sentFrame) { frame.time = math.Ceil(frame.time/seconds) * seconds })
}

// swapTimestamps exchanges the timestamps of every 23rd frame of a track with those of the next.
func swapTimestamps(isAudio bool) fault {
	return func(frames []sentFrame) []sentFrame {
		for index := 5; index+1 < len(frames); index += 23 {
			if a, b := &frames[index], &frames[index+1]; a.isAudio == isAudio && b.isAudio == isAudio && !a.IsKeyframe && !b.IsKeyframe {
				a.PTS, a.DTS, b.PTS, b.DTS = b.PTS, b.DTS, a.PTS, a.DTS
			}
		}
		return frames
	}
}

func addAudioJitter(frames []sentFrame) []sentFrame {
	random := rand.New(rand.NewPCG(5, 6))
	return changeFrames("audio", 0.1, 99, func(frame *sentFrame) {
		frame.PTS += random.Int64N(3600) - 1800
		frame.DTS = frame.PTS
	})(frames)
}

// replaceAudio sends the audio of the signal with other options from start on.
func replaceAudio(t *testing.T, start float64, options string) fault {
	return func(frames []sentFrame) []sentFrame {
		other := slices.DeleteFunc(listSentFrames(t, encodeSignal(t, options)), func(frame sentFrame) bool { return !frame.isAudio || frame.time < start })
		return append(dropAudio(start, 99)(frames), shiftFrames("audio", 0, 99, inputStartSeconds)(other)...)
	}
}

// inputStartSeconds leaves room for timestamps to go back.
const inputStartSeconds = 1000

func TestSoundAndPictureStayTogether(t *testing.T) {
	t.Parallel()
	omitPTS := changeFrames("video", -1, 99, func(frame *sentFrame) { frame.PTS = frame.DTS })
	omitDTS := changeFrames("video", -1, 99, func(frame *sentFrame) { frame.DTS = frame.PTS })
	for name, c := range map[string]struct {
		options            string
		faults             []fault
		lostBeepCount      int
		discontinuityCount int
		warning            string
		// upload is the status for the same frames cut by another muxer; 0 if that is not tried.
		upload int
	}{
		"PTS equal to DTS":               {faults: []fault{omitPTS}, upload: 201},
		"PTS equal to DTS, 1 B-frame":    {options: "-bf 1", faults: []fault{omitPTS}, upload: 201},
		"PTS equal to DTS, long GOP":     {options: "-g 250 -bf 7", faults: []fault{omitPTS}, warning: "keyframe interval"},
		"DTS equal to PTS":               {faults: []fault{omitDTS}, upload: 201},
		"DTS equal to PTS, long GOP":     {options: "-g 250 -bf 8", faults: []fault{omitDTS}, warning: "keyframe interval"},
		"DTS after PTS":                  {faults: []fault{changeFrames("video", -1, 99, func(frame *sentFrame) { frame.DTS += 6000 })}, upload: 201},
		"video inversions":               {faults: []fault{swapTimestamps(false)}, upload: 201},
		"inversions without B-frames":    {options: "-bf 0", faults: []fault{swapTimestamps(false)}, upload: 201},
		"audio inversions":               {faults: []fault{swapTimestamps(true)}, upload: 201},
		"audio jitter":                   {faults: []fault{addAudioJitter}},
		"one early video frame":          {faults: []fault{shiftFrames("video", 5.01, 5.04, -0.6)}, discontinuityCount: 1},
		"one late video frame":           {faults: []fault{shiftFrames("video", 5.01, 5.04, 0.3)}},
		"one wild video frame":           {faults: []fault{shiftFrames("video", 5.01, 5.04, 500)}, discontinuityCount: 1, upload: 400},
		"one late audio frame":           {faults: []fault{shiftFrames("audio", 5.01, 5.03, 0.6)}},
		"audio jumps forward":            {faults: []fault{shiftFrames("audio", 5.2, 99, 100)}, upload: 400},
		"audio stops for 1.2 s":          {faults: []fault{dropAudio(5.2, 6.4)}, lostBeepCount: 1, warning: "silence", upload: 201},
		"audio jumps back by 0.6 s":      {faults: []fault{shiftFrames("audio", 5.2, 99, -0.6)}, upload: 400},
		"late audio jumps back by 0.3 s": {faults: []fault{shiftFrames("audio", 5.2, 99, -0.3), groupAudio(0.35), delayAudio(0.3)}},
		"audio restarts":                 {faults: []fault{shiftFrames("audio", 5.2, 99, -1006)}, upload: 400},
		"audio has its own clock":        {faults: []fault{shiftFrames("audio", -1, 99, 5000)}, upload: 400},
		"audio pauses and restarts":      {faults: []fault{dropAudio(3, 7), shiftFrames("audio", 7, 99, -1008)}, lostBeepCount: 4, warning: "silence"},
		"video jumps forward":            {faults: []fault{shiftFrames("video", 5.2, 99, 100)}, discontinuityCount: 1, upload: 400},
		"video jumps back by 0.6 s":      {faults: []fault{shiftFrames("video", 5.2, 99, -0.6)}, discontinuityCount: 1, upload: 400},
		"video restarts":                 {faults: []fault{shiftFrames("video", 5.999, 99, -1006)}, discontinuityCount: 1, upload: 400},
		"both jump inside a GOP":         {faults: []fault{shiftFrames("audio video", 5.2, 99, -77.7)}, discontinuityCount: 1},
		"both pause for 0.6 s":           {faults: []fault{delayAudio(-0.3), shiftFrames("video", 5.2, 99, 0.6), shiftFrames("audio", 4.9, 99, 0.6)}},
		"both jump, 3 s apart":           {faults: []fault{shiftFrames("video", 3.2, 99, 50), shiftFrames("audio", 6.2, 99, 50)}, discontinuityCount: 1},
		"audio arrives 2.2 s late":       {faults: []fault{delayAudio(2.2)}},
		"audio arrives 2.2 s early":      {faults: []fault{delayAudio(-2.2)}},
		"audio stops for 6 s":            {faults: []fault{dropAudio(3, 9)}, lostBeepCount: 6, warning: "silence", upload: 201},
		"5.1 audio stops for good":       {options: "-ac 6", faults: []fault{dropAudio(3, 99)}, lostBeepCount: 9, warning: "silence", upload: 201},
		"stereo audio starts late":       {options: "-ac 2", faults: []fault{dropAudio(-1, 5)}, lostBeepCount: 5, warning: "silence", upload: 201},
		"sample rate changes":            {faults: []fault{replaceAudio(t, 6.1, "-ar 44100")}, discontinuityCount: 1},
		"channels change in a GOP":       {faults: []fault{replaceAudio(t, 5.2, "-ac 2")}, discontinuityCount: 1, upload: 201},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			input := encodeSignal(t, c.options)
			frames := shiftFrames("audio video", -1, 99, inputStartSeconds)(listSentFrames(t, input))
			for _, fault := range c.faults {
				frames = fault(frames)
			}
			servers := publishOver(t, "http mpegts rtmp srt", muxSentFrames(frames))
			for protocol, server := range servers {
				state, discontinuityCount := server.getState(), 0
				for _, source := range state.saved {
					if source.Discontinuity {
						discontinuityCount++
					}
				}
				require.Equal(t, c.discontinuityCount, discontinuityCount, protocol)
				requirePresentationOrder(t, input, server.getSegments())
				requireRepeatsOnlyWithAGap(t, input, server.getSegments())
				if warnings := strings.Join(state.status.Warnings, "\n"); c.warning == "" {
					require.Empty(t, warnings, protocol)
				} else if protocol != "http" {
					require.Contains(t, warnings, c.warning, protocol)
				}
			}
			// The protocols that carry MPEG-TS give the same bytes, so they are decoded once.
			require.Equal(t, servers["mpegts"].getSegments(), servers["srt"].getSegments())
			require.True(t, slices.EqualFunc(servers["mpegts"].getSegments(), servers["http"].getSegments(), slices.Equal), "push sends regular segments")
			requireSync(t, servers["mpegts"].getSegments(), signalSeconds-c.lostBeepCount)
			requireSync(t, servers["rtmp"].getSegments(), signalSeconds-c.lostBeepCount)
			checkUploads(t, input, cutSentFrames(frames), c.upload, signalSeconds-c.lostBeepCount)
		})
	}
}

// Lost frames give the same timestamps, and a muxer that sorts by timestamp also the same order.
func TestForwardJumpOfOneTrackIsFollowedWithAWarning(t *testing.T) {
	t.Parallel()
	sortAudio := changeFrames("audio", 5.2, 99, func(frame *sentFrame) { frame.time += 0.4 })
	for name, c := range map[string]struct {
		options      string
		faults       []fault
		delaySeconds float64
	}{
		"audio by 0.4 s, sorted":      {faults: []fault{shiftFrames("audio", 5.2, 99, 0.4), sortAudio}, delaySeconds: 0.4},
		"audio by 0.6 s":              {faults: []fault{shiftFrames("audio", 5.2, 99, 0.6)}, delaySeconds: 0.6},
		"audio by 1.2 s":              {faults: []fault{shiftFrames("audio", 5.2, 99, 1.2)}, delaySeconds: 1.2},
		"audio by 2.5 s":              {faults: []fault{shiftFrames("audio", 5.2, 99, 2.5)}, delaySeconds: 2.5},
		"audio by 0.3 s, grouped":     {options: "-ar 22050", faults: []fault{groupAudio(0.35), shiftFrames("audio", 5.2, 99, 0.3)}, delaySeconds: 0.3},
		"video by 0.3 s, late audio":  {faults: []fault{groupAudio(0.35), delayAudio(0.3), shiftFrames("video", 5.2, 99, 0.3)}, delaySeconds: -0.3},
		"video by 0.6 s":              {faults: []fault{shiftFrames("video", 5.2, 99, 0.6)}, delaySeconds: -0.6},
		"video by 1.1 s, early audio": {faults: []fault{delayAudio(-0.6), shiftFrames("video", 5.2, 99, 1.1)}, delaySeconds: -1.1},
		"video by 2.5 s":              {faults: []fault{shiftFrames("video", 5.2, 99, 2.5)}, delaySeconds: -2.5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			input := encodeSignal(t, c.options)
			frames := listSentFrames(t, input)
			for _, fault := range c.faults {
				frames = fault(frames)
			}
			sent := muxSentFrames(frames)
			if c.delaySeconds < -1 { // The jump moves a B-frame past its P-frame, and one of this size is followed there too.
				input = sent
			}
			for protocol, server := range publishOver(t, "http mpegts rtmp srt", sent) {
				require.Contains(t, strings.Join(server.getState().status.Warnings, "\n"), "skip time", protocol)
				requireFollowedJump(t, server.getSegments(), c.delaySeconds)
				requirePresentationOrder(t, input, server.getSegments())
				for _, source := range server.getState().saved {
					require.False(t, source.Discontinuity, protocol)
				}
			}
		})
	}
}

// The audio's clock stands still during a dropout, which gives the timestamps of audio that arrives 4 s late.
func TestAudioClockThatPausesIsFollowed(t *testing.T) {
	t.Parallel()
	const pauseSeconds = 4
	input := encodeSignal(t, "")
	frames := shiftFrames("audio", 3+pauseSeconds, 99, -pauseSeconds)(dropAudio(3, 3+pauseSeconds)(listSentFrames(t, input)))
	for protocol, server := range publishOver(t, "http mpegts rtmp srt", muxSentFrames(frames)) {
		requirePresentationOrder(t, input, server.getSegments())
		flashes, beeps := findFlashes(t, slices.Concat(server.getSegments()...)), findBeeps(t, server.getSegments())
		require.Len(t, flashes, signalSeconds, protocol)
		require.InDeltaSlice(t, flashes[:signalSeconds-pauseSeconds], beeps, maxSyncError, protocol)
	}
}

// Segments are independent requests, and their edges blur the tracks' lengths by up to 1 s.
func TestSmallJumpInANumberedSegmentIsFollowedWithAWarning(t *testing.T) {
	t.Parallel()
	input, server := encodeSignal(t, ""), startServer(t)
	uploadSegments(t, server, cutSentFrames(shiftFrames("audio", 5.2, 99, 0.4)(listSentFrames(t, input)))...)
	require.Contains(t, strings.Join(server.getState().status.Warnings, "\n"), "skip time")
	requireFollowedJump(t, server.getSegments(), 0.4)
	checkUploads(t, input, cutSentFrames(shiftFrames("audio", 5.2, 99, 1.2)(listSentFrames(t, input))), 400, 0)
}

func checkUploads(t *testing.T, input []byte, segments [][]byte, expectedStatus, beepCount int) {
	switch server := startServer(t); expectedStatus {
	case 201:
		uploadSegments(t, server, segments...)
		requirePresentationOrder(t, input, server.getSegments())
		requireSync(t, server.getSegments(), beepCount)
	case 400:
		require.Regexp(t, "^400 .*send a continuous stream", server.request(t, "PUT", "arena/a/0", streamKey, "", segments[1]))
	}
}

// publishInTurn sends each input as a broadcast of its own.
func publishInTurn(t *testing.T, protocol string, inputs ...[]byte) *testServer {
	server := startServer(t)
	publishAll(t, server, protocol, inputs...)
	return server
}

func publishAll(t *testing.T, server *testServer, protocol string, inputs ...[]byte) {
	for index, data := range inputs {
		if protocol == "http" {
			require.NoError(t, pushSegments(t, server, data))
			continue
		}
		client := streamProtocols[protocol](t, server)
		client.send(data)
		client.end()
		server.waitForState(t, "the broadcast has ended", func(state backendState) bool { return len(state.disconnects) > index })
	}
}

func TestAudioTrackSurvivesAReconnectWithoutIt(t *testing.T) {
	t.Parallel()
	first, second := encodeClips(t, clip{seconds: 2, options: "-ar 44100"}), encodeClips(t, clip{seconds: 4, options: "-an"})
	for _, protocol := range []string{"mpegts", "rtmp", "srt", "http"} {
		server := publishInTurn(t, protocol, first, second)
		saved := server.getState().saved
		require.Len(t, saved, 2)
		require.Equal(t, saved[0].Info.Format, saved[1].Info.Format, protocol)
		require.Empty(t, findBeeps(t, server.getSegments()[1:]))
		stream, err := mpegts.Demux(server.getSegments()[1])
		require.NoError(t, err)
		require.InDelta(t, 4*44100/1024, len(stream.Audio), 4)
	}
}

// Players can neither add nor remove a track, so findBeeps requires one in every segment.
func TestAudioTrackExistsBeforeAndAfterTheInputHasOne(t *testing.T) {
	t.Parallel()
	videoOnly, frames := encodeClips(t, clip{seconds: 2, options: "-an"}), listSentFrames(t, encodeSignal(t, "-ar 44100"))
	var leading mpegts.Stream // Its PMT declares no audio.
	leading.Layout = mpegts.NewLayout(0, false)
	frames = changeFrames("video", -1, 5.99, func(frame *sentFrame) {
		leading.Video, frame.Data = append(leading.Video, frame.Sample), nil
	})(dropAudio(-1, 6.1)(frames))
	gainsAudio := slices.Concat(mpegts.Mux(nil, leading), muxSentFrames(frames))
	for _, protocol := range []string{"mpegts", "rtmp", "srt", "http"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			server := publishInTurn(t, protocol, gainsAudio, videoOnly)
			segments, saved := server.getSegments(), server.getState().saved
			last := len(segments) - 1
			requireSync(t, segments[:last], signalSeconds-6)
			require.Empty(t, findBeeps(t, segments[last:]))
			require.InDelta(t, 2*saved[last].Info.SampleRate/1024, len(mpegtstest.ReadFrames(t, segments[last]).Audio), 4)
			require.Equal(t, 44100, saved[last].Info.SampleRate)
		})
	}
}
