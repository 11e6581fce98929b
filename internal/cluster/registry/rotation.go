package registry

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/channel"
)

// RotateStreamKey replaces the stream key of an existing channel with an unpredictable one. A retry returns the same key.
func (r *Registry) RotateStreamKey(ctx context.Context, name string, precondition Precondition) (PutResult, error) {
	return writeChannel(ctx, r, name, func(d *draft) (PutResult, error) {
		record, streamKey := d.channels.getDrafted(d, name), NewStreamKey()
		if !record.exists() {
			return PutResult{}, channel.ErrNotFound
		}
		if precondition.RequestID != "" && r.options.ClusterSecret != "" {
			stamp := record.versionStamp
			if !precondition.isRetryOf(stamp) {
				stamp = d.createStamp(stamp, precondition.RequestID)
			}
			streamKey = deriveStreamKey(r.options.ClusterSecret, record.ID, stamp)
		}
		return d.updateChannel(name, ChannelUpdate{StreamKey: &streamKey, Precondition: precondition})
	})
}

// deriveStreamKey lets every server answer a retry, although the store has only the key's hash. stamp is
// that of the rotation, so a request ID that is used again later revives no earlier key.
func deriveStreamKey(clusterSecret string, id channel.ID, stamp versionStamp) string {
	signature := hmac.New(sha256.New, []byte(clusterSecret))
	fmt.Fprintf(signature, "stream key\n%d\n%d\n%s", uint64(id), stamp.Version, stamp.RequestID)
	return streamKeyPrefix + base32.StdEncoding.EncodeToString(signature.Sum(nil))[:streamKeyTextLength]
}
