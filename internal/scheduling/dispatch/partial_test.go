package dispatch_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/tools/knownbug"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// On a link that has just become full, the rest of a bundle's upload takes seconds.
func TestLowestRenditionDoesNotWaitForTheRestOfItsBundle(t *testing.T) {
	knownbug.ExpectFailure(t, "the lowest rendition is stored", func(t *testing.T) {
		c := startCluster(t)
		server := c.servers[0]
		grant := buildGrant("one", media.Slice{End: media.PartCount}, c.addJobs(server, 2)...)
		results := synthetic.GenerateAll(grant.BuildRequest(), 0)
		body, bodyWriter := io.Pipe()
		defer bodyWriter.Close()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, server.identity.PublicURL+workerproto.ResultPath, body)
		require.NoError(t, err)
		request.Header = buildTransferHeader(signGrant(t, clusterSecret, grant), results...)
		go func() {
			if response, err := http.DefaultClient.Do(request); err == nil {
				response.Body.Close()
			}
		}()
		_, err = bodyWriter.Write(append(results[0], results[1][:len(results[1])/2]...))
		require.NoError(t, err)
		testenv.WaitUntil(t, 2*time.Second, "the lowest rendition is stored", func() bool { return server.writeCount.Load() > 0 })
	})
}
