package dispatch

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/socket"
	"github.com/pocket-arena/sparecast/internal/protocols/workerproto"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/replica"
	"github.com/pocket-arena/sparecast/internal/storage/spool"
)

// upload is an authorized request with the results of one bundle.
type upload struct {
	request      *http.Request
	controller   *http.ResponseController
	body         *socket.BulkReader
	grant        *workerproto.Grant
	manifest     workerproto.Manifest
	size         int // The sum of the manifest's sizes.
	checkedIndex int // Of the result that may be checked.

	// The results of a bundle share one pass over their source.
	joinerOnce sync.Once
	joiner     encoder.Joiner
	joinerErr  error
}

// parseUpload reads only the headers. The caller closes the upload's body.
func parseUpload(w http.ResponseWriter, r *http.Request, grant *workerproto.Grant) (*upload, error) {
	if grant.IsCheck() {
		return nil, fmt.Errorf("%w: the capability is for a check, which has no result", errBadRequest)
	}
	manifest, err := workerproto.ParseManifest(r.Header, len(grant.Outputs))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadRequest, err)
	}
	u := &upload{request: r, controller: http.NewResponseController(w), body: socket.NewBodyReader(r), grant: grant, manifest: manifest}
	for _, digest := range manifest.Results {
		if digest.Size == 0 || digest.Size > media.MaxSegmentSize {
			return nil, fmt.Errorf("%w: result has %d bytes, expected 1 to %d", replica.ErrInvalid, digest.Size, media.MaxSegmentSize)
		}
		u.size += digest.Size
	}
	return u, nil
}

// receiveBody charges the next size bytes of an upload to the memory of all incomplete ones. A worker can declare any size and send nothing.
func (d *Dispatcher) receiveBody(u *upload, size int) (spool.Body, error) {
	return d.receiver.ReceiveBody(io.LimitReader(u.body, int64(size)), size, func() {
		_ = u.controller.SetReadDeadline(time.Now()) // Fails only if the connection is broken.
	})
}

// readResults appends validated results to contents until it has resultCount. The caller releases them, also after an error.
func (d *Dispatcher) readResults(u *upload, contents []*buffer.Buffer, resultCount int) ([]*buffer.Buffer, error) {
	digests, size := u.manifest.Results[len(contents):resultCount], 0
	for _, digest := range digests {
		size += digest.Size
	}
	body, err := d.receiveBody(u, size)
	if err != nil {
		return contents, err
	}
	defer body.Release()
	for _, digest := range digests {
		index := len(contents)
		content, err := d.options.Objects.Receive(io.LimitReader(body.Reader, int64(digest.Size)), digest.Size)
		if err != nil {
			return contents, err
		}
		contents = append(contents, content)
		if checksum := object.ComputeChecksum(content.Bytes()); checksum != digest.Checksum {
			return contents, fmt.Errorf("%w: result has checksum %016x, but header %s declares %016x", replica.ErrInvalid, checksum, workerproto.ResultsHeader, digest.Checksum)
		}
		if err := d.options.Results.Validate(u.grant.Describe(index), content.Bytes()); errors.Is(err, encoder.ErrOversized) {
			return contents, err // No quarantine, or a publisher who found such a source could remove right workers.
		} else if err != nil {
			return contents, fmt.Errorf("%w: %w", replica.ErrInvalid, err)
		}
	}
	return contents, nil
}
