package ingest_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/codec/h264"
	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts/mpegtstest"
)

// The test signal flashes and beeps together, 0.5 s into each second, over a moving picture.

const (
	second        = media.TicksPerSecond
	signalSeconds = 12
	// maxSyncError is what viewers do not notice (ITU-R BT.1359). It covers one frame of each track.
	maxSyncError = 45 * second / 1000
)

// signals caches the encoded signal by its options.
var signals sync.Map

func encodeSignal(t testing.TB, options string) []byte {
	if data, exists := signals.Load(options); exists {
		return data.([]byte)
	}
	data := mpegtstest.RunFFmpeg(t, nil, fmt.Sprintf(
		`-f lavfi -i testsrc2=size=160x90:rate=30,drawbox=w=80:h=90:c=white:t=fill:enable=between(mod(n\,30)\,15\,17) `+
			`-f lavfi -i aevalsrc=sin(6283*t)*between(mod(t\,1)\,0.5\,0.6):s=48000 -t %d -threads 1 -c:v libx264 -preset superfast -crf 35 `+
			"-g 60 -sc_threshold 0 -b_strategy 0 -c:a aac -aac_coder fast -b:a 24k %s -f mpegts -", signalSeconds, options))
	signals.Store(options, data)
	return data
}

// sentFrame is a frame with the time at which a live publisher would send it.
type sentFrame struct {
	media.Sample
	isAudio bool
	time    float64 // Seconds since the first video frame.
}

func listSentFrames(t testing.TB, data []byte) (frames []sentFrame) {
	recorder := mpegtstest.ReadFrames(t, data)
	for index, frame := range slices.Concat(recorder.Video, recorder.Audio) {
		frames = append(frames, sentFrame{frame, index >= len(recorder.Video), float64(frame.DTS-recorder.Video[0].DTS) / second})
	}
	return frames
}

// muxSentFrames keeps the order of sending, whatever the timestamps are.
func muxSentFrames(frames []sentFrame) (data []byte) {
	slices.SortStableFunc(frames, func(a, b sentFrame) int { return cmp.Compare(a.time, b.time) })
	for index, frame := range frames {
		stream := mpegts.Stream{Layout: mpegts.NewLayout(int64(index), true), Video: []media.Sample{frame.Sample}}
		if frame.isAudio {
			stream.Video, stream.Audio = nil, stream.Video
		}
		data = mpegts.Mux(data, stream)
	}
	return data
}

// hashPictures returns a checksum of each decoded picture, in presentation order.
func hashPictures(t testing.TB, data []byte) []string { return hashPicturesWithOptions(t, data, "") }

func hashPicturesWithOptions(t testing.TB, data []byte, inputOptions string) (hashes []string) {
	output := mpegtstest.RunFFmpeg(t, data, inputOptions+" -threads 1 -f mpegts -i - -an -vf setpts=N/TB -fps_mode passthrough -f framecrc -")
	for line := range strings.Lines(string(output)) {
		if fields := strings.Split(line, ","); fields[0] == "0" {
			hashes = append(hashes, strings.TrimSpace(fields[5]))
		}
	}
	return hashes
}

// findFlashes returns the PTS of the first picture of each flash, which it takes as a browser does: the
// n-th decoded picture is shown at the n-th smallest PTS only if the decoder's order agrees.
func findFlashes(t testing.TB, data []byte) (times []int64) {
	video := mpegtstest.ReadFrames(t, data).Video
	lumas := mpegtstest.RunFFmpeg(t, data, "-threads 1 -f mpegts -i - -an -vf crop=iw/2:ih:0:0,scale=1:1:flags=area,setpts=N/TB -pix_fmt gray -fps_mode passthrough -f rawvideo -")
	require.Len(t, lumas, len(video))
	slices.SortFunc(video, func(a, b media.Sample) int { return cmp.Compare(a.PTS, b.PTS) })
	for index, luma := range lumas {
		if index > 0 && luma > 230 && lumas[index-1] <= 230 {
			times = append(times, video[index].PTS)
		}
	}
	return times
}

// findBeeps decodes the audio and returns the time of each beep. The track must have no gap.
func findBeeps(t testing.TB, segments [][]byte) (times []int64) {
	var end, loudTime int64
	var runs [][]media.Sample // Each has one configuration.
	for _, segment := range segments {
		audio := mpegtstest.ReadFrames(t, segment).Audio
		require.NotEmpty(t, audio)
		if last := len(runs) - 1; last >= 0 && aac.GetAudioConfig(runs[last][0].Data) == aac.GetAudioConfig(audio[0].Data) {
			runs[last] = append(runs[last], audio...)
		} else {
			runs = append(runs, audio)
		}
	}
	for _, audio := range runs {
		var data []byte
		for _, frame := range audio {
			data = append(data, frame.Data...)
		}
		samples := mpegtstest.RunFFmpeg(t, data, "-f aac -i - -ac 1 -f s16le -")
		require.Len(t, samples, len(audio)*1024*2)
		for index, frame := range audio {
			require.Equal(t, aac.GetAudioConfig(audio[0].Data), aac.GetAudioConfig(frame.Data))
			require.LessOrEqual(t, frame.PTS, cmp.Or(end, frame.PTS)+aac.MaxAudioGap)
			end = frame.PTS + aac.GetAudioTicks(frame.Data)
			for offset := range int64(1024) {
				if time := frame.PTS + (end-frame.PTS)*offset/1024; int16(binary.LittleEndian.Uint16(samples[2*(1024*index+int(offset)):])) > 1500 {
					if time-loudTime > second/4 {
						times = append(times, time)
					}
					loudTime = time
				}
			}
		}
	}
	return times
}

// requireSync checks that beepCount beeps are heard, each with a flash.
func requireSync(t testing.TB, segments [][]byte, beepCount int) {
	flashes, beeps := findFlashes(t, slices.Concat(segments...)), findBeeps(t, segments)
	require.Len(t, flashes, signalSeconds)
	require.Len(t, beeps, beepCount)
	for _, beep := range beeps {
		nearest := slices.MinFunc(flashes, func(a, b int64) int { return cmp.Compare(max(a-beep, beep-a), max(b-beep, beep-b)) })
		require.InDelta(t, nearest, beep, maxSyncError, "flashes %v, beeps %v", flashes, beeps)
	}
}

// requireFollowedJump checks that each beep after a jump at 5.2 s follows its flash by delaySeconds.
func requireFollowedJump(t testing.TB, segments [][]byte, delaySeconds float64) {
	flashes, beeps := findFlashes(t, slices.Concat(segments...)), findBeeps(t, segments)
	require.Len(t, flashes, signalSeconds)
	require.Len(t, beeps, signalSeconds)
	for index, beep := range beeps {
		require.InDelta(t, float64(min(index/5, 1))*delaySeconds*second, beep-flashes[index], maxSyncError, "flashes %v, beeps %v", flashes, beeps)
	}
}

// omitRepeatedPictures returns the frames without those that the segmenter has generated, which have a PPS with ID 255.
func omitRepeatedPictures(video []media.Sample) []media.Sample {
	isResent := func(a, b media.Sample) bool { // A segment's first frame has gained parameter sets.
		return !a.IsKeyframe && (bytes.HasSuffix(a.Data, h264.TrimDelimiter(b.Data)) || bytes.HasSuffix(b.Data, h264.TrimDelimiter(a.Data)))
	}
	return slices.DeleteFunc(slices.CompactFunc(slices.Clone(video), isResent), func(frame media.Sample) bool {
		return !frame.IsKeyframe && bytes.Contains(frame.Data, []byte{0, 0, 1, 0x68, 0, 0x80})
	})
}

// requireRepeatsOnlyWithAGap checks that no picture is repeated unless the input's video has a gap of over 0.2 s.
func requireRepeatsOnlyWithAGap(t testing.TB, input []byte, segments [][]byte) {
	sent := slices.SortedFunc(slices.Values(mpegtstest.ReadFrames(t, input).Video), func(a, b media.Sample) int { return cmp.Compare(a.PTS, b.PTS) })
	for index, frame := range sent[1:] {
		if frame.PTS-sent[index].PTS > second/5 {
			return
		}
	}
	require.Equal(t, len(sent), len(mpegtstest.ReadFrames(t, slices.Concat(segments...)).Video), "frame count of a video without gaps")
}

// requirePresentationOrder checks that the PTS order the frames as those of the intact input do.
func requirePresentationOrder(t testing.TB, input []byte, segments [][]byte) {
	video := mpegtstest.ReadFrames(t, slices.Concat(segments...)).Video
	require.Equal(t, h264.RankByPTS(mpegtstest.ReadFrames(t, input).Video), h264.RankByPTS(listOriginalFrames(t, slices.Concat(segments...))))
	for index, frame := range video {
		require.True(t, frame.PTS >= frame.DTS && (index == 0 || frame.DTS > video[index-1].DTS), "frame %d has PTS %d and DTS %d", index, frame.PTS, frame.DTS)
	}
}

// publishOver sends data over each protocol and returns the servers once the broadcasts have ended.
func publishOver(t *testing.T, protocols string, data []byte) map[string]*testServer {
	servers := map[string]*testServer{}
	for protocol := range strings.FieldsSeq(protocols) {
		if servers[protocol] = startServer(t); protocol == "http" {
			require.NoError(t, pushSegments(t, servers[protocol], data))
			continue
		}
		client := streamProtocols[protocol](t, servers[protocol])
		client.send(data)
		client.end()
	}
	for protocol, server := range servers {
		if protocol != "http" {
			server.waitForDisconnect(t, cleanEnd)
		}
	}
	return servers
}

// uploadSegments uploads segments that another muxer has cut.
func uploadSegments(t *testing.T, server *testServer, segments ...[]byte) {
	for index, segment := range segments {
		path := fmt.Sprint("arena/a/", index)
		require.Regexp(t, "^201 ", server.request(t, "PUT", path, streamKey, "", segment))
		require.Regexp(t, "^200 ", server.request(t, "PUT", path, streamKey, "", segment), "a retry is recognized")
	}
}

// cutSentFrames returns a segment for each 4 s of sending.
func cutSentFrames(frames []sentFrame) (segments [][]byte) {
	for index := range signalSeconds / 4 {
		segments = append(segments, muxSentFrames(slices.DeleteFunc(slices.Clone(frames), func(frame sentFrame) bool {
			return min(int(frame.time+0.001)/4, signalSeconds/4-1) != index
		})))
	}
	return segments
}
