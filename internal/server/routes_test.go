package server

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/delivery/origin"
	"github.com/pocket-arena/sparecast/internal/ingest/admission"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
)

func TestOriginSecretNeedsTLSOffLoopback(t *testing.T) {
	for _, test := range []struct {
		url, remoteAddress string
		allowsPlaintext    bool
		expectedStatus     int
	}{
		{"https://origin/unknown", "192.0.2.1:1", false, http.StatusNotFound},
		{"http://origin/unknown", "127.0.0.1:1", false, http.StatusNotFound},
		{"http://origin/unknown", "192.0.2.1:1", true, http.StatusNotFound},
		{"http://origin/unknown", "192.0.2.1:1", false, http.StatusForbidden},
		{"http://origin/healthz", "192.0.2.1:1", false, http.StatusOK},
	} {
		s := &server{origin: &origin.Origin{}}
		s.secrets.OriginSecret, s.config.TLS.Certificate, s.config.AllowPlaintext = "secret", "server.crt", test.allowsPlaintext
		request, response := httptest.NewRequest(http.MethodGet, test.url, nil), httptest.NewRecorder()
		request.RemoteAddr = test.remoteAddress
		request.Header.Set(originSecretHeader, "secret")
		s.newViewerHandler().ServeHTTP(response, request)
		require.Equal(t, test.expectedStatus, response.Code, "%+v", test)
	}
}

func TestLowestRenditionHasItsOwnQueueForTheCores(t *testing.T) {
	signer, err := workerproto.NewSigner(make([]byte, 32))
	require.NoError(t, err)
	classifyTransfer := func(renditions job.RenditionSet) admission.Class {
		bundle := job.Bundle{SegmentID: job.SegmentID{Channel: 1}, Renditions: renditions, Slice: media.Slice{End: 1}}
		grant := workerproto.Grant{Bundle: bundle, Threads: 1, Outputs: slices.Repeat([]media.Output{{Width: 16, Height: 16, FrameDivisor: 1}}, renditions.Count())}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, workerproto.ResultPath, nil)
		request.Header.Set("Authorization", "Bearer "+signer.Sign(&grant))
		return classifyWorkerRequest(request)
	}
	require.Equal(t, admission.ClassWorker, classifyTransfer(job.LowestRendition|job.NewRenditionSet(1)))
	require.Equal(t, admission.ClassSheddable, classifyTransfer(job.NewRenditionSet(3)))
	require.Equal(t, admission.ClassJoin, classifyWorkerRequest(httptest.NewRequestWithContext(t.Context(), http.MethodGet, workerproto.SessionPath, nil)))
}

func TestOnlyProbesAreAnsweredInPlaintextBesideTLS(t *testing.T) {
	handler := requireTLS(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for url, expectedStatus := range map[string]int{
		"http://server/readyz": http.StatusOK, "http://server/healthz": http.StatusOK, "https://server/v1/status": http.StatusOK,
		"http://server/v1/status": http.StatusBadRequest, "http://server/readyz/../metrics": http.StatusBadRequest, "http://server/hls/a/master.m3u8": http.StatusBadRequest,
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, url, nil))
		require.Equal(t, expectedStatus, response.Code, url)
	}
}
