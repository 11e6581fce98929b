package ingest_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/protocols/srt"
)

const passphrase = "passphrase-of-" + channelName

// FindChannel shows an authenticationError of channel.ErrInvalidKey as the registry does: as another key.
func (b *backend) FindChannel(ctx context.Context, name string) (channel.Channel, error) {
	found, err := b.AuthenticatePublisher(ctx, name, streamKey)
	if errors.Is(err, channel.ErrInvalidKey) {
		found.KeyHash, err = "rotated", nil
	}
	return found, err
}

func enablePassphrases(options *ingest.Options) {
	options.DerivePassphrase = func(target channel.Channel) string { return "passphrase-of-" + target.Name }
}

// startEncryptedServer returns a server whose srtAddress refuses plain callers.
func startEncryptedServer(t *testing.T) *testServer {
	server := startServer(t, enablePassphrases)
	listener, err := srt.ListenEncrypted("127.0.0.1:0")
	require.NoError(t, err)
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, server.service.ServeSRT(t.Context(), listener)) })
	t.Cleanup(group.Wait)
	server.srtAddress = listener.Addr().String()
	return server
}

func connectEncryptedSRT(server *testServer, streamID, passphrase string) (gosrt.Conn, error) {
	config := newSRTConfig(streamID, time.Second)
	config.Passphrase = passphrase
	return gosrt.Dial("srt", server.srtAddress, config)
}

func TestEncryptedSRTCallerPublishesByChannelName(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"streamid=arena", "streamid=live/arena?takeover=true&pbkeylen=32", "streamid=#!::r=live,u=arena,m=publish&pbkeylen=24"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			for _, server := range []*testServer{startServer(t, enablePassphrases), startEncryptedServer(t)} {
				diagnostics, err := runFFmpegPublisher(t, server, "SRT&passphrase="+passphrase+"&"+options)
				require.NoError(t, err, diagnostics)
				require.Equal(t, 25, len(hashPictures(t, server.getSegmentsAfterCleanEnd(t)[0])))
			}
		})
	}
}

func (s *testServer) getSegmentsAfterCleanEnd(t *testing.T) [][]byte {
	require.Len(t, s.waitForDisconnect(t, cleanEnd).saved, 1)
	return s.getSegments()
}

func TestEncryptedSRTPortStatesWhyItRefuses(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		streamID, passphrase string
		authenticationError  error
		expectedCode         packet.RejectionReason
		expectedReason       string // Empty if no channel can be told.
	}{
		"wrong passphrase":      {channelName, passphrase + "0", nil, packet.REJ_BADSECRET, "passphrase is wrong"},
		"key as passphrase":     {channelName, streamKey, nil, packet.REJ_BADSECRET, "not the key itself"},
		"key in the stream ID":  {streamKey, passphrase, nil, packet.REJ_BADSECRET, "rotate the key"},
		"plain with the key":    {streamKey, "", nil, packet.REJ_UNSECURE, "has no passphrase"},
		"plain with the name":   {channelName, "", nil, packet.REJ_UNSECURE, "has no passphrase"},
		"disabled channel":      {channelName, passphrase, channel.ErrGone, packet.REJX_NOTFOUND, "disabled"},
		"playback":              {"#!::r=arena,m=request", passphrase, nil, packet.REJX_BAD_MODE, "use HLS"},
		"unknown channel":       {"other", passphrase, nil, packet.REJX_NOTFOUND, ""},
		"unavailable registry":  {channelName, passphrase, context.DeadlineExceeded, packet.REJX_DOWN, ""},
		"passphrase in the URL": {passphrase, "", nil, packet.REJ_UNSECURE, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startEncryptedServer(t)
			server.update(func(state *backendState) { state.authenticationError = testCase.authenticationError })
			_, err := connectEncryptedSRT(server, testCase.streamID, testCase.passphrase)
			require.ErrorContains(t, err, testCase.expectedCode.String())
			if testCase.expectedReason != "" {
				server.waitForDisconnect(t, testCase.expectedReason)
			}
			require.Zero(t, server.service.CountPublishers())
		})
	}
}

func TestChannelNameAloneIsNoCredential(t *testing.T) {
	t.Parallel()
	_, err := connectSRT(startServer(t, enablePassphrases).srtAddress, channelName)
	require.ErrorContains(t, err, packet.REJX_UNAUTHORIZED.String())
}

func TestKeyRotationDisconnectsEncryptedCaller(t *testing.T) {
	t.Parallel()
	server := startEncryptedServer(t)
	conn, err := connectEncryptedSRT(server, channelName, passphrase)
	require.NoError(t, err)
	defer conn.Close()
	server.update(func(state *backendState) { state.authenticationError = channel.ErrInvalidKey })
	server.waitForDisconnect(t, "stream key was changed")
}

// This test fails if a new version of gosrt no longer logs what srt.refusalHook reads.
func TestSRTCallerWithoutLiveModeGetsAReason(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"streamid=KEY&tlpktdrop=0", "streamid=KEY&nakreport=0", "streamid=arena&passphrase=" + passphrase + "&tlpktdrop=0"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			server := startServer(t, enablePassphrases)
			_, err := runFFmpegPublisher(t, server, "SRT&"+options)
			require.Error(t, err)
			server.waitForDisconnect(t, "remove tlpktdrop=0, nakreport=0")
		})
	}
}
