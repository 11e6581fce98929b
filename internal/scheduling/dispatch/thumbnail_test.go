package dispatch_test

import (
	"context"
	"image"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/delivery/thumbnail"
	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/scheduling/dispatch"
)

type thumbnailRecorder chan thumbnail.Picture

func (r thumbnailRecorder) Write(_ context.Context, picture thumbnail.Picture) error {
	r <- picture
	return nil
}

func TestServerChecksAThumbnailAndItsCapability(t *testing.T) {
	written := make(thumbnailRecorder, 10)
	c := startCluster(t, func(options *dispatch.Options) { options.Thumbnails = written })
	jobs := c.createJobs(c.servers[0], 2)
	width, height := sourceInfo.FitThumbnail()
	valid := encoder.CompressThumbnail(image.NewGray(image.Rect(0, 0, width, height)))
	capability := signCapability(t, clusterSecret, jobs[0], "worker")
	for name, test := range map[string]struct {
		capability     string
		file           []byte
		expectedStatus int
	}{
		"valid":            {capability, valid, http.StatusOK},
		"other type":       {capability, []byte("<svg onload='alert(1)'/>"), http.StatusUnprocessableEntity},
		"other dimensions": {capability, encoder.CompressThumbnail(image.NewGray(image.Rect(0, 0, width, height+2))), http.StatusUnprocessableEntity},
		"too large":        {capability, make([]byte, media.MaxThumbnailSize+1), http.StatusUnprocessableEntity},
		"other secret":     {signCapability(t, []byte("the secret of another cluster"), jobs[0], "worker"), valid, http.StatusUnauthorized},
		"higher rendition": {signCapability(t, clusterSecret, jobs[1], "worker"), valid, http.StatusForbidden},
		"first slice":      {signGrant(t, clusterSecret, buildGrant("worker", media.Slice{End: 4}, jobs[0])), valid, http.StatusForbidden},
	} {
		status, body := c.servers[0].sendRequest(t, http.MethodPut, workerproto.ThumbnailPath, buildTransferHeader(test.capability), test.file)
		require.Equal(t, test.expectedStatus, status, "%s: %s", name, body)
	}
	require.Len(t, written, 1)
	require.Equal(t, thumbnail.Picture{Channel: 1, Sequence: jobs[0].ID.Sequence, Revision: jobs[0].Source.Revision, File: valid}, <-written)
}
