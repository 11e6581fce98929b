// Package object identifies the immutable byte strings that servers store.
package object

import (
	"encoding/base64"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
)

const tokenVersion = 1

// Key names an object for all time.
type Key struct {
	Channel channel.ID
	// Revision is the newest metadata revision that the writer knew when the write began, or that of a
	// result's source. An object may be deleted once Revision is below the floor of its channel's shard.
	Revision int64
	Nonce    uint64 // Random.
}

// CodeFields implements wire.Message.
func (k *Key) CodeFields(c *wire.Codec) {
	wire.Fixed(c, &k.Channel)
	wire.Int(c, &k.Revision)
	wire.Fixed(c, &k.Nonce)
}

// Ref is everything needed to find and verify an object.
type Ref struct {
	Key
	Size     int
	Checksum uint64 // See ComputeChecksum.
	// Holders stored the object durably when it was written. Repair may add copies elsewhere.
	Holders [2]cluster.ServerID
	Tail    Tail
}

// CodeFields implements wire.Message. A negative size marks a chained Ref, which exists from format version 4.
func (r *Ref) CodeFields(c *wire.Codec) {
	wire.Int(c, &r.Holders[0])
	wire.Int(c, &r.Holders[1])
	r.Key.CodeFields(c)
	size := r.Size
	if r.IsChained() {
		size = -size
	}
	wire.Int(c, &size)
	wire.Fixed(c, &r.Checksum)
	if size < 0 {
		r.Tail.CodeFields(c)
	}
	if !c.IsDecoding() {
		return
	}
	if r.Size = max(size, -size); size < 0 && (r.Size < 0 || r.Tail.Size <= 0 || r.Tail.RevisionOffset < 0) {
		c.Fail("chained object of %d bytes has tail %+v", r.Size, r.Tail)
	}
}

// ComputeChecksum returns the 64-bit XXH3 hash of data.
func ComputeChecksum(data []byte) uint64 { return xxh3.Hash(data) }

// AppendToken appends the URL-safe text form of the reference.
func (r *Ref) AppendToken(buffer []byte) []byte {
	return base64.RawURLEncoding.AppendEncode(buffer, wire.Append(make([]byte, 0, 64), tokenVersion, r))
}

// ParseToken is the inverse of AppendToken.
func ParseToken(token string) (Ref, error) {
	var ref Ref
	data, err := base64.RawURLEncoding.Strict().DecodeString(token)
	if err == nil {
		err = wire.Decode(data, tokenVersion, &ref)
	}
	if err != nil {
		return Ref{}, fmt.Errorf("object token %.80q: %w", token, err)
	}
	return ref, nil
}

// HolderPrefixLength is the number of characters at the start of a token that depend only on its first holder.
const HolderPrefixLength = 6

// FormatHolderPrefix returns the start of the tokens whose first holder is id. An edge cache routes by it. One ID
// in 4,096 is too short to fill the prefix; most of its tokens then match no server, and any server answers them.
func FormatHolderPrefix(id cluster.ServerID) string {
	ref := Ref{Holders: [2]cluster.ServerID{id}}
	return string(ref.AppendToken(nil)[:HolderPrefixLength])
}
