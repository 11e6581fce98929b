package ingest_test

import (
	"bytes"
	"errors"
	"flag"
	"io"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/pocket-arena/sparecast/internal/codec/aac"
	"github.com/pocket-arena/sparecast/internal/media"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/codecs"
	"github.com/bluenviron/gortmplib/pkg/message"
	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
	"github.com/pocket-arena/sparecast/internal/push"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// streamClient publishes MPEG-TS data over one protocol. It ignores write errors, because tests read
// the outcome from the server's state.
type streamClient struct {
	send func(data []byte)
	end  func() // Ends the broadcast cleanly.
	drop func() // Closes the connection without that; nil if the protocol cannot.
}

var streamProtocols = map[string]func(testing.TB, *testServer) streamClient{"mpegts": dialPOST, "rtmp": dialRTMP, "srt": dialSRT}

func dialPOST(t testing.TB, server *testServer) streamClient {
	reader, writer := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.httpURL+"/v1/ingest/"+channelName, reader)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+streamKey)
	go func() {
		if response, err := server.httpClient.Do(request); err == nil {
			response.Body.Close()
		}
	}()
	t.Cleanup(func() { writer.Close() })
	return streamClient{
		send: func(data []byte) { _, _ = writer.Write(data) },
		end:  func() { writer.Close() },
		drop: func() { writer.CloseWithError(io.ErrClosedPipe) },
	}
}

var usesDefaultSRTCallers = flag.Bool("default-srt-callers", false, "SRT callers keep their timeouts and discard late packets, which needs an idle machine")

// newSRTConfig describes a caller that by default neither disconnects nor discards packets when the machine pauses.
func newSRTConfig(streamID string, latency time.Duration) gosrt.Config {
	config := gosrt.DefaultConfig()
	config.StreamId, config.Latency = streamID, latency
	if !*usesDefaultSRTCallers {
		config.ConnectionTimeout, config.PeerIdleTimeout, config.SendDropDelay = waitTimeout, waitTimeout, waitTimeout
	}
	return config
}

func connectSRT(address, streamID string) (gosrt.Conn, error) {
	return gosrt.Dial("srt", address, newSRTConfig(streamID, time.Second))
}

func dialSRT(t testing.TB, server *testServer) streamClient {
	conn, err := connectSRT(server.srtAddress, streamKey)
	require.NoError(t, err)
	return newSRTClient(t, server, conn)
}

func newSRTClient(t testing.TB, server *testServer, conn gosrt.Conn) streamClient {
	t.Cleanup(func() { conn.Close() })
	const payloadSize, batchLength = 7 * mpegts.PacketSize, 100
	var packetCount uint64
	return streamClient{
		// A live SRT sender has no flow control, so this one waits for each batch to be acknowledged.
		send: func(data []byte) {
			disconnectCount := len(server.getState().disconnects)
			for batch := range slices.Chunk(data, batchLength*payloadSize) {
				for payload := range slices.Chunk(batch, payloadSize) {
					if _, err := conn.Write(payload); err != nil {
						return
					}
					packetCount++
				}
				testenv.WaitUntil(t, waitTimeout, "the SRT packets are acknowledged", func() bool {
					var statistics gosrt.Statistics
					conn.Stats(&statistics)
					return len(server.getState().disconnects) > disconnectCount ||
						(statistics.Accumulated.PktSentUnique >= packetCount && statistics.Instantaneous.PktSendBuf == 0)
				})
			}
		},
		end: func() { conn.Close() },
	}
}

func connectRTMP(t testing.TB, address, key string) (*gortmplib.Client, error) {
	client := &gortmplib.Client{URL: &url.URL{Scheme: "rtmp", Host: address, Path: "/live", Fragment: key}, Publish: true}
	if err := client.Initialize(t.Context()); err != nil {
		return nil, err
	}
	t.Cleanup(client.Close)
	return client, nil
}

// rtmpWriter sends frames as FLV tags, with a sequence header wherever the input has parameter sets.
type rtmpWriter struct {
	t           testing.TB
	client      *gortmplib.Client
	timeOffset  time.Duration
	audioConfig aac.AudioConfig
	dts         int64
}

func (w *rtmpWriter) convertTime(ticks int64) time.Duration {
	if w.dts == 0 {
		w.dts = ticks
	}
	w.dts = media.UnwrapTimestamp(ticks, w.dts)
	return (media.ConvertToDuration(w.dts) + w.timeOffset).Round(time.Millisecond) % (time.Millisecond << 32)
}

func (w *rtmpWriter) WriteVideo(frame media.Sample) error {
	var units h264syntax.AnnexB
	require.NoError(w.t, units.Unmarshal(frame.Data))
	var codec codecs.H264
	units = slices.DeleteFunc(units, func(unit []byte) bool {
		switch h264syntax.NALUType(unit[0] & 0x1f) {
		case h264syntax.NALUTypeSPS:
			codec.SPS = unit
		case h264syntax.NALUTypePPS:
			codec.PPS = unit
		default:
			return h264syntax.NALUType(unit[0]&0x1f) == h264syntax.NALUTypeAccessUnitDelimiter
		}
		return true
	})
	track := &gortmplib.Track{Codec: &codec}
	writer := &gortmplib.Writer{Conn: w.client, Tracks: []*gortmplib.Track{track}}
	if codec.SPS != nil {
		_ = writer.Initialize()
	}
	dts := w.convertTime(frame.DTS)
	_ = writer.WriteH264(track, dts+media.ConvertToDuration(media.UnwrapTimestamp(frame.PTS-frame.DTS, 0)).Round(time.Millisecond), dts, units)
	return nil
}

var audioTag = message.Audio{ChunkStreamID: message.AudioChunkStreamID, Codec: message.CodecMPEG4Audio, Rate: message.AudioRate44100, Depth: message.AudioDepth16, IsStereo: true}

func (w *rtmpWriter) writeAudioHeader(config *mpeg4audio.AudioSpecificConfig) {
	header := audioTag
	header.AACType, header.AACConfig = message.AudioAACTypeConfig, config
	_ = w.client.Write(&header)
}

// DeclareAudio sends a sequence header before the first frame, as encoders do.
func (w *rtmpWriter) DeclareAudio(_ aac.AudioConfig, trackCount int) {
	if trackCount > 0 && w.audioConfig == (aac.AudioConfig{}) {
		w.writeAudioHeader(&mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 48000, ChannelConfig: 2})
	}
}

func (w *rtmpWriter) WriteAudio(frame media.Sample) error {
	var packets mpeg4audio.ADTSPackets
	require.NoError(w.t, packets.Unmarshal(frame.Data))
	packet := packets[0]
	if config := aac.GetAudioConfig(frame.Data); config != w.audioConfig {
		w.audioConfig = config
		w.writeAudioHeader(&mpeg4audio.AudioSpecificConfig{Type: packet.Type, SampleRate: packet.SampleRate, ChannelConfig: packet.ChannelConfig})
	}
	tag := audioTag
	tag.AACType, tag.AU, tag.DTS = message.AudioAACTypeAU, packet.AU, w.convertTime(frame.PTS)
	_ = w.client.Write(&tag)
	return nil
}

func dialRTMP(t testing.TB, server *testServer) streamClient { return dialRTMPWithOffset(t, server, 0) }

func dialRTMPWithOffset(t testing.TB, server *testServer, timeOffset time.Duration) streamClient {
	client, err := connectRTMP(t, server.rtmpAddress, streamKey)
	require.NoError(t, err)
	demuxer := mpegts.NewDemuxer(&rtmpWriter{t: t, client: client, timeOffset: timeOffset})
	return streamClient{
		send: func(data []byte) {
			_, err := demuxer.Write(data)
			require.NoError(t, err)
		},
		end: func() {
			require.NoError(t, demuxer.Flush())
			endRTMP(client)
		},
		drop: client.Close,
	}
}

func endRTMP(client *gortmplib.Client) {
	_ = client.Write(&message.CommandAMF0{ChunkStreamID: 3, Name: "deleteStream", Arguments: []any{nil, float64(1)}})
}

// pushSegments cuts data as the push command does, and uploads it without pacing.
func pushSegments(t testing.TB, server *testServer, data []byte) error {
	broadcast, err := push.New(push.Options{
		Servers: []string{server.httpURL}, Channel: channelName, StreamKey: streamKey, HTTPClient: server.httpClient,
	})
	require.NoError(t, err)
	source, err := broadcast.NewStreamSource(t.Context(), bytes.NewReader(data), nil)
	require.NoError(t, err)
	for {
		segment, err := source.ReadSegment()
		if errors.Is(err, io.EOF) {
			return broadcast.End(t.Context())
		}
		if err == nil {
			_, err = broadcast.Publish(t.Context(), segment)
		}
		if err != nil {
			return err
		}
	}
}
