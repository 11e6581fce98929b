package workerproto

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/scheduling/job"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

const (
	capabilityVersion = 2
	signatureSize     = 16
	minSecretSize     = 16
)

// ErrInvalidCapability is wrapped if a capability is malformed or was not signed by this cluster.
var ErrInvalidCapability = errors.New("job capability is missing, malformed or not signed by this cluster")

// Identity names one worker process on every server. Only Pool is authenticated.
type Identity struct {
	Pool, Name string
	Instance   uint64
}

// Grant is the content of a capability: permission for one worker to read the inputs of one bundle and
// to write its results. It holds no expiry time, because no clock is shared; servers honour it only
// while one of the jobs is open.
type Grant struct {
	Bundle  job.Bundle
	Source  object.Ref
	Preroll []object.Ref
	Info    media.SegmentInfo
	Outputs []media.Output // Of Bundle.Renditions.
	Threads int            // The slots that the encode occupies.
	Holder  Identity
	// Result is set for a check, which compares Bundle.Slice of this published segment with the source.
	// Its Bundle has no channel, and its Sequence is the encoder.Sample.Seed; see GetSeed.
	Result object.Ref
	// Parts is set if Result is chained. Only a worker of StreamVersion can read such a grant.
	Parts CheckedParts `json:",omitzero"`
}

// IsCheck reports whether the grant asks for a verdict instead of results.
func (g *Grant) IsCheck() bool { return g.Bundle.Channel == 0 }

// MarkOwnResult tells the holder of a check that the result is its own, by a negative Sequence. A worker of release 0.3 takes that for another seed.
func (g *Grant) MarkOwnResult() { g.Bundle.Sequence = ^g.Bundle.Sequence }

// GetSeed returns the seed of a check, and whether MarkOwnResult has been called.
func (g *Grant) GetSeed() (seed uint64, isOwnResult bool) {
	return uint64(max(g.Bundle.Sequence, ^g.Bundle.Sequence)), g.Bundle.Sequence < 0
}

// MinTrialSequence is above the sequence number of every segment.
const MinTrialSequence = 1 << 62

// IsTrial reports whether the grant's result is only checked, and never published.
func (g *Grant) IsTrial() bool { return !g.IsCheck() && g.Bundle.Sequence >= MinTrialSequence }

// CodeFields implements wire.Message.
func (g *Grant) CodeFields(c *wire.Codec) {
	g.Bundle.CodeFields(c)
	codeWithoutTail(&g.Source, c)
	wire.Slice(c, &g.Preroll, codeWithoutTail)
	g.Info.CodeFields(c)
	wire.Slice(c, &g.Outputs, (*media.Output).CodeFields)
	wire.Int(c, &g.Threads)
	wire.Bytes(c, &g.Holder.Pool)
	g.codeHolderName(c)
	wire.Fixed(c, &g.Holder.Instance)
	if g.IsCheck() {
		if g.Result.CodeFields(c); g.Result.IsChained() {
			g.Parts.CodeFields(c)
		}
	}
}

// ListInputs returns the preroll segments, oldest first, followed by the source and a check's result.
func (g *Grant) ListInputs() []object.Ref {
	inputs := append(slices.Clip(g.Preroll), g.Source)
	if g.IsCheck() {
		return append(inputs, g.Result)
	}
	return inputs
}

// BuildRequest returns the encoder's request, without its input bytes and ReportProgress.
func (g *Grant) BuildRequest() encoder.Request {
	return encoder.Request{
		SourceChecksum: g.Source.Checksum, SourceSize: g.Source.Size, Info: g.Info, Outputs: g.Outputs, Slice: g.Bundle.Slice, Threads: g.Threads,
	}
}

// Describe returns what a validator needs to know about the result for Outputs[outputIndex].
func (g *Grant) Describe(outputIndex int) encoder.Description {
	request := g.BuildRequest()
	return request.Describe(outputIndex)
}

// ParseCapability reads a capability without verifying it. Workers use it; servers use Signer.Verify.
func ParseCapability(capability string) (Grant, error) {
	var grant Grant
	payload, _, err := splitCapability(capability)
	if err == nil {
		err = wire.Decode(payload, capabilityVersion, &grant)
	}
	return grant, err
}

// Signer makes and verifies capabilities: URL-safe grants with a truncated HMAC-SHA-256. It is safe for concurrent use.
type Signer struct {
	hashes sync.Pool
}

// NewSigner derives a key from the cluster secret.
func NewSigner(secret []byte) (*Signer, error) {
	if len(secret) < minSecretSize {
		return nil, fmt.Errorf("cluster secret has %d bytes, expected at least %d", len(secret), minSecretSize)
	}
	derivation := hmac.New(sha256.New, secret)
	derivation.Write([]byte("sparecast job capability"))
	key := derivation.Sum(nil)
	return &Signer{hashes: sync.Pool{New: func() any { return hmac.New(sha256.New, key) }}}, nil
}

// Sign returns the capability for grant.
func (s *Signer) Sign(grant *Grant) string {
	payload := wire.Append(make([]byte, 0, 256), capabilityVersion, grant)
	return base64.RawURLEncoding.EncodeToString(s.appendSignature(payload, payload))
}

// Verify checks the capability's signature, and only then decodes it.
func (s *Signer) Verify(capability string) (*Grant, error) {
	payload, signature, err := splitCapability(capability)
	if err != nil {
		return nil, err
	}
	if !hmac.Equal(signature, s.appendSignature(nil, payload)) {
		return nil, ErrInvalidCapability
	}
	var grant Grant
	return &grant, wire.Decode(payload, capabilityVersion, &grant)
}

func (s *Signer) appendSignature(buffer, payload []byte) []byte {
	mac := s.hashes.Get().(hash.Hash)
	defer s.hashes.Put(mac)
	mac.Reset()
	mac.Write(payload)
	return mac.Sum(buffer)[:len(buffer)+signatureSize]
}

func splitCapability(capability string) (payload, signature []byte, err error) {
	data, err := base64.RawURLEncoding.Strict().DecodeString(capability)
	if err != nil || len(data) <= signatureSize {
		return nil, nil, ErrInvalidCapability
	}
	return data[:len(data)-signatureSize], data[len(data)-signatureSize:], nil
}
