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

	"github.com/pocket-arena/sparecast/internal/encoder"
	"github.com/pocket-arena/sparecast/internal/job"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/object"
	"github.com/pocket-arena/sparecast/internal/wire"
)

const (
	tokenVersion  = 1
	signatureSize = 16
	minSecretSize = 16
)

// ErrInvalidToken is wrapped if a token is malformed or was not signed by this cluster.
var ErrInvalidToken = errors.New("token is missing, malformed or not signed by this cluster")

// Grant is the content of a capability: permission for one worker to read the inputs of one job and
// to write its result. It holds no expiry time, because no clock is shared; servers honour it only
// while the job is open.
type Grant struct {
	Job          job.ID
	Source       object.Ref
	Preroll      []object.Ref
	Info         media.SegmentInfo
	Output       media.Output
	Pool, Worker string
}

// CodeFields implements wire.Message.
func (g *Grant) CodeFields(c *wire.Codec) {
	g.Job.CodeFields(c)
	g.Source.CodeFields(c)
	wire.Slice(c, &g.Preroll, (*object.Ref).CodeFields)
	g.Info.CodeFields(c)
	g.Output.CodeFields(c)
	wire.Bytes(c, &g.Pool)
	wire.Bytes(c, &g.Worker)
}

// ListInputs returns the preroll segments, oldest first, followed by the source.
func (g *Grant) ListInputs() []object.Ref { return append(slices.Clip(g.Preroll), g.Source) }

// Describe returns what an encoder or a validator needs to know about the job.
func (g *Grant) Describe() encoder.Description {
	return encoder.Description{SourceChecksum: g.Source.Checksum, SourceSize: g.Source.Size, Info: g.Info, Output: g.Output}
}

// ParseCapability reads a capability without verifying it. Workers use it; servers use Signer.Verify.
func ParseCapability(capability string) (Grant, error) {
	var grant Grant
	payload, _, err := splitToken(capability)
	if err == nil {
		err = wire.Decode(payload, tokenVersion, &grant)
	}
	return grant, err
}

// Signer makes and verifies URL-safe tokens with a truncated HMAC-SHA-256. It is safe for concurrent use.
type Signer struct {
	hashes sync.Pool
}

// NewSigner derives a key from the cluster secret. A token is valid only for the same purpose.
func NewSigner(secret []byte, purpose string) (*Signer, error) {
	if len(secret) < minSecretSize {
		return nil, fmt.Errorf("cluster secret has %d bytes, expected at least %d", len(secret), minSecretSize)
	}
	derivation := hmac.New(sha256.New, secret)
	derivation.Write([]byte(purpose))
	key := derivation.Sum(nil)
	return &Signer{hashes: sync.Pool{New: func() any { return hmac.New(sha256.New, key) }}}, nil
}

// Sign returns a token that holds message.
func (s *Signer) Sign(message wire.Message) string {
	payload := wire.Append(make([]byte, 0, 256), tokenVersion, message)
	return base64.RawURLEncoding.EncodeToString(s.appendSignature(payload, payload))
}

// Verify checks the token's signature, and only then decodes it into message.
func (s *Signer) Verify(token string, message wire.Message) error {
	payload, signature, err := splitToken(token)
	if err != nil {
		return err
	}
	if !hmac.Equal(signature, s.appendSignature(nil, payload)) {
		return ErrInvalidToken
	}
	return wire.Decode(payload, tokenVersion, message)
}

func (s *Signer) appendSignature(buffer, payload []byte) []byte {
	mac := s.hashes.Get().(hash.Hash)
	defer s.hashes.Put(mac)
	mac.Reset()
	mac.Write(payload)
	return mac.Sum(buffer)[:len(buffer)+signatureSize]
}

func splitToken(token string) (payload, signature []byte, err error) {
	data, err := base64.RawURLEncoding.Strict().DecodeString(token)
	if err != nil || len(data) <= signatureSize {
		return nil, nil, ErrInvalidToken
	}
	return data[:len(data)-signatureSize], data[len(data)-signatureSize:], nil
}
