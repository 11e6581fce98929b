package ingest_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/cluster/pki"
	"github.com/pocket-arena/sparecast/internal/ingest"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/protocols/srt"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

const (
	channelName = "arena"
	streamKey   = "test-stream-key-0123456789"
	waitTimeout = 30 * time.Second

	ownerID cluster.ServerID = 5
)

// backendState is what ingest has told the rest of the server, and the faults that it will meet.
type backendState struct {
	saved       []timeline.Source
	ended       []string
	status      channel.InputStatus
	disconnects []string
	writeCount  int

	authenticationError error
	maxBitrate          int
	isAhead             bool
	appendErrors        []error // Each fails one AppendSource.
}

// backend stands in for the registry, the object store and the owner of one channel.
type backend struct {
	mutex   sync.Mutex
	state   backendState
	objects map[uint64][]byte // By checksum.
}

func (b *backend) update(change func(*backendState)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change(&b.state)
}

func (b *backend) getState() (state backendState) {
	b.update(func(current *backendState) { state = *current })
	return state
}

func (b *backend) getSegments() (segments [][]byte) {
	b.update(func(state *backendState) {
		for _, source := range state.saved {
			segments = append(segments, b.objects[source.Object.Checksum])
		}
	})
	return segments
}

func (b *backend) AuthenticatePublisher(ctx context.Context, name, key string) (channel.Channel, error) {
	if name != channelName {
		return channel.Channel{}, channel.ErrNotFound
	}
	return b.FindChannelByKey(ctx, key)
}

func (b *backend) FindChannelByKey(_ context.Context, key string) (channel.Channel, error) {
	if key != streamKey {
		return channel.Channel{}, channel.ErrInvalidKey
	}
	state := b.getState()
	return channel.Channel{ID: 1, Name: channelName, Features: channel.Features{MaxBitrate: state.maxBitrate}}, state.authenticationError
}

func (b *backend) RecordInput(_ channel.ID, status channel.InputStatus) {
	b.update(func(state *backendState) { state.status = status })
}

func (b *backend) RecordDisconnect(_ channel.ID, _, reason string) {
	b.update(func(state *backendState) { state.disconnects = append(state.disconnects, reason) })
}

func (b *backend) Write(_ context.Context, request replica.WriteRequest) (object.Ref, error) {
	var body bytes.Buffer
	_, err := body.ReadFrom(request.Body)
	checksum := object.ComputeChecksum(body.Bytes())
	if err == nil && request.Validate != nil {
		err = request.Validate(body.Bytes(), checksum)
	}
	if err == nil {
		b.update(func(state *backendState) { b.objects[checksum], state.writeCount = body.Bytes(), state.writeCount+1 })
	}
	key := object.Key{Channel: request.Channel}
	return object.Ref{Key: key, Size: body.Len(), Checksum: checksum, Holders: [2]cluster.ServerID{1: request.Preferred}}, err
}

// OpenSession commits nothing, so the saved sources can be given to any timeline.Channel.
func (b *backend) OpenSession(context.Context, channel.ID, string, string, bool, channel.LatencyMode) (int64, error) {
	return 0, nil
}

// ReportSessions gives every publisher the turn. Tests of several publishers use an ownerRouter.
func (b *backend) ReportSessions(_ context.Context, reports []timeline.Report) ([]timeline.Ruling, error) {
	return slices.Repeat([]timeline.Ruling{{Verdict: timeline.VerdictPublish}}, len(reports)), nil
}

func (b *backend) GetOwner(channel.ID) cluster.ServerID { return ownerID }

func (b *backend) AppendSource(_ context.Context, source timeline.Source) (timeline.Receipt, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state := &b.state
	if len(state.appendErrors) > 0 {
		err := state.appendErrors[0]
		state.appendErrors = state.appendErrors[1:]
		return timeline.Receipt{}, err
	}
	var expectedIndex int64
	if first := slices.IndexFunc(state.saved, func(s timeline.Source) bool { return s.Broadcast == source.Broadcast }); first >= 0 {
		if state.saved[len(state.saved)-1].Broadcast != source.Broadcast {
			return timeline.Receipt{}, timeline.ErrBroadcastClosed
		}
		expectedIndex = int64(len(state.saved) - first)
		if sequence := int64(first) + source.Index; source.Index < expectedIndex &&
			slices.Contains([]uint64{source.Object.Checksum, source.AlternateChecksum}, state.saved[sequence].Object.Checksum) {
			return timeline.Receipt{Sequence: sequence, IsDuplicate: true}, nil
		}
	}
	if source.Index != expectedIndex {
		return timeline.Receipt{}, &timeline.IndexConflictError{Index: source.Index, ExpectedIndex: expectedIndex}
	}
	state.saved = append(state.saved, source)
	return timeline.Receipt{Sequence: int64(len(state.saved) - 1), IsAhead: state.isAhead}, nil
}

func (b *backend) DescribeChannel(context.Context, channel.ID) (timeline.Description, error) {
	saved := b.getState().saved
	if len(saved) == 0 {
		return timeline.Description{}, nil
	}
	last := saved[len(saved)-1].Info
	formats, startTicks := map[int64]media.Format{}, map[int64]int64{}
	for _, source := range saved {
		formats[source.Index], startTicks[source.Index] = source.Info.Format, source.Info.StartTicks
	}
	return timeline.Description{
		EarlierFormats: formats, StartTicks: startTicks,
		Live: true, Broadcast: saved[len(saved)-1].Broadcast, PTSDelay: saved[len(saved)-1].PTSDelay,
		Segments: make([]timeline.SegmentDescription, len(saved)), Format: last.Format, EndTicks: last.StartTicks + media.ConvertToTicks(last.Duration),
	}, nil
}

func (b *backend) EndBroadcast(_ context.Context, _ channel.ID, broadcast string) error {
	b.update(func(state *backendState) { state.ended = append(state.ended, broadcast) })
	return nil
}

// testServer is a Service on all its listeners.
type testServer struct {
	*backend
	service                                        *ingest.Service
	httpClient                                     *http.Client
	httpURL, rtmpAddress, rtmpsAddress, srtAddress string
}

func startServer(t testing.TB, changes ...func(*ingest.Options)) *testServer {
	return startServerWithListeners(t, listenTCP, changes...)
}

func startServerWithListeners(t testing.TB, listen func(testing.TB) net.Listener, changes ...func(*ingest.Options)) *testServer {
	shared := &backend{objects: map[uint64][]byte{}}
	var log strings.Builder
	options := ingest.Options{
		ServerName: "server-1", Registry: shared, Objects: shared, Router: shared,
		Logger: slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug})),
	}
	for _, change := range changes {
		change(&options)
	}
	service, err := ingest.New(options)
	require.NoError(t, err)
	mux := http.NewServeMux()
	service.RegisterRoutes(mux)
	httpServer := &httptest.Server{Listener: listen(t), Config: &http.Server{Handler: mux, ConnContext: socket.AddConnToContext}}
	httpServer.Start()
	plain, secure := listen(t), listen(t)
	srtListener, err := srt.Listen("127.0.0.1:0")
	require.NoError(t, err)

	var group sync.WaitGroup
	tlsListener := tls.NewListener(secure, newTLSConfig(t))
	group.Go(func() { assert.NoError(t, service.ServeRTMP(t.Context(), plain)) })
	group.Go(func() { assert.NoError(t, service.ServeRTMP(t.Context(), tlsListener)) })
	group.Go(func() { assert.NoError(t, service.ServeSRT(t.Context(), srtListener)) })
	t.Cleanup(func() {
		httpServer.CloseClientConnections()
		httpServer.Close()
		group.Wait()
		assert.Zero(t, service.CountPublishers())
		assert.NotContains(t, log.String(), streamKey)
	})
	return &testServer{shared, service, httpServer.Client(), httpServer.URL, plain.Addr().String(), secure.Addr().String(), srtListener.Addr().String()}
}

func listenTCP(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func newTLSConfig(t testing.TB) *tls.Config {
	authority, err := pki.CreateAuthority("test")
	require.NoError(t, err)
	issued, err := pki.IssueServer(authority, "server-1", []string{"127.0.0.1"})
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(issued.Certificate, issued.Key)
	require.NoError(t, err)
	return &tls.Config{Certificates: []tls.Certificate{certificate}}
}

func (s *testServer) waitForState(t testing.TB, description string, condition func(backendState) bool) backendState {
	t.Helper()
	testenv.WaitUntil(t, waitTimeout, description, func() bool { return condition(s.getState()) })
	return s.getState()
}

func (s *testServer) waitForFirstSegment(t testing.TB) {
	t.Helper()
	s.waitForState(t, "a segment is saved", func(state backendState) bool { return len(state.saved) > 0 })
}

// waitForDisconnect returns the state after the first disconnect, whose reason must contain expected.
func (s *testServer) waitForDisconnect(t testing.TB, expected string) backendState {
	t.Helper()
	state := s.waitForState(t, "the publisher is disconnected", func(state backendState) bool { return len(state.disconnects) > 0 })
	require.Contains(t, state.disconnects[0], expected)
	return state
}
