package integration

import (
	"bytes"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/config"
	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// startRecordingRelay forwards UDP between one caller and serverAddress. stop returns all that passed.
func startRecordingRelay(t *testing.T, serverAddress string) (address string, stop func() []byte) {
	relay, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	server, err := net.ResolveUDPAddr("udp", serverAddress)
	require.NoError(t, err)
	var capture []byte
	var group sync.WaitGroup
	group.Go(func() {
		var caller net.Addr
		buffer := make([]byte, 2048)
		for size, source, err := relay.ReadFrom(buffer); err == nil; size, source, err = relay.ReadFrom(buffer) {
			capture = append(capture, buffer[:size]...)
			destination := caller
			if source.String() != server.String() {
				caller, destination = source, server
			}
			_, _ = relay.WriteTo(buffer[:size], destination) // SRT retransmits.
		}
	})
	stop = func() []byte {
		relay.Close()
		group.Wait()
		return capture
	}
	t.Cleanup(func() { stop() })
	return relay.LocalAddr().String(), stop
}

// encodeStreamID returns the whole 32-bit words of text as SRT's handshake has them, each one reversed.
func encodeStreamID(text string) (encoded []byte) {
	for ; len(text) >= 4; text = text[4:] {
		encoded = append(encoded, text[3], text[2], text[1], text[0])
	}
	return encoded
}

func TestEncryptedSRTSendsNoSecret(t *testing.T) {
	t.Parallel()
	const name = "grand-finals"
	c := startCluster(t, localcluster.Options{TLS: true}, func(configuration *config.Config) { configuration.Listen.RemovePlaintextIngest() })
	created, err := c.Admin.PutChannel(t.Context(), name, registry.ChannelUpdate{})
	require.NoError(t, err)
	server := c.GetServers()[1]
	address, stopRelay := startRecordingRelay(t, server.Config.Listen.EncryptedSRT)
	publisher := c.startPublisher("-f", "mpegts", "srt://"+address+"?streamid="+name+"&passphrase="+created.SRTPassphrase)
	c.waitForSegments(server.URL, name, 1)

	c.runCommand("channel", "rotate-key", name)
	c.waitUntil("the new key disconnects the publisher", func() bool { return !publisher.IsRunning() })
	capture := stopRelay()
	require.True(t, bytes.Contains(capture, encodeStreamID(name)), "the stream ID is readable")
	for _, secret := range []string{created.StreamKey, created.SRTPassphrase, "x264 - core"} {
		require.False(t, bytes.Contains(capture, []byte(secret)) || bytes.Contains(capture, encodeStreamID(secret)), "%q is readable", secret)
		require.NotContains(t, c.readFile(server.LogPath), secret)
	}
	c.requireRefusal(c.startPublisher("-f", "mpegts", "srt://"+server.Config.Listen.EncryptedSRT+"?streamid="+name+"&passphrase="+created.SRTPassphrase), "Connection to srt")
}
