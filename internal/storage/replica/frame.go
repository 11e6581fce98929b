package replica

import (
	"crypto/tls"
	"net"

	"github.com/pocket-arena/sparecast/internal/platform/buffer"
	"github.com/pocket-arena/sparecast/internal/platform/priority"
	"github.com/pocket-arena/sparecast/internal/platform/timing"
	"github.com/pocket-arena/sparecast/internal/protocols/wire"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// A peer stream is an upgraded HTTP connection with pipelined requests and unordered responses.
//
//	frame: header length (1 byte) | CRC-32 of the header (4) | header | payload
//
// Both ends send frameVersion in versionHeader, and leave TLS after the upgrade: the CRC with the header, and each
// maxRecordSize of the payload, is then a record of recordCipher.
const (
	streamPath      = "/peer/v1/objects/"
	upgradeProtocol = "sparecast-objects/1"
	versionHeader   = "Sparecast-Frame-Version"
	frameVersion    = 2
	checksumSize    = 4
	// refListVersion is the format of a query's payload.
	refListVersion = 1
	// streamTimeout is how long a stream may go without progress while work is outstanding.
	streamTimeout = timing.Session / 2
)

type frameKind uint8

const (
	kindPut   frameKind = iota + 1 // Payload: the object.
	kindGet                        // Response payload: the object.
	kindQuery                      // Payload: a refList. Response payload: 1 byte per ref, 1 if it is durable; a spaceReport for an empty list.
	kindSuccess
	kindNotFound // The object is absent or expired.
	kindFailure  // Payload: the error text.
	kindCancel   // Fails the put or get with this call ID if it still waits in a queue, and has no response.
	kindHolders  // Corrects the holders of the receiver's copy to those of the ref; see holders.go.
)

type frame struct {
	kind        frameKind
	callID      uint64
	ref         object.Ref // In a response, set only if the payload is an object.
	payloadSize int
	level       priority.Level // In the sender's queue, and of a put in the receiver's disk queue.
	payload     *buffer.Buffer
	onRelease   func() // If set, it is called when the frame has been sent or discarded.
}

func (f *frame) CodeFields(c *wire.Codec) {
	wire.Int(c, &f.kind)
	wire.Int(c, &f.callID)
	f.ref.CodeFields(c)
	wire.Int(c, &f.payloadSize)
	wire.Int(c, &f.level)
}

func (f *frame) releasePayload() {
	if f.payload != nil {
		f.payload.Release()
	}
	if f.onRelease != nil {
		f.onRelease()
	}
}

type refList []object.Ref

func (l *refList) CodeFields(c *wire.Codec) {
	wire.Slice(c, (*[]object.Ref)(l), (*object.Ref).CodeFields)
}

// link is an upgraded connection.
type link struct {
	net.Conn
	sealer, opener *recordCipher
}

// newLink takes the direction in which this end sends.
// Neither end sends a frame before the upgrade is complete, so TLS has none in its buffer.
func newLink(conn net.Conn, direction byte) link {
	encrypted, isTLS := conn.(*tls.Conn)
	if !isTLS {
		return link{Conn: conn}
	}
	state := encrypted.ConnectionState()
	return link{
		Conn:   encrypted.NetConn(),
		sealer: &recordCipher{state: state, direction: direction},
		opener: &recordCipher{state: state, direction: fromClient + fromServer - direction},
	}
}
