package httpapi

import (
	"errors"
	"net"
	"slices"
	"sync"
)

var errRevoked = errors.New("body was read after its request had ended")

// LentBody reads memory that its owner will reuse. A transport may go on reading a request's body after the call has returned.
type LentBody struct {
	mutex  sync.Mutex
	reader *net.Buffers // Nil after Revoke.
}

// NewLentBody returns a body that reads pieces in order until Revoke.
func NewLentBody(pieces ...[]byte) *LentBody {
	return &LentBody{reader: new(net.Buffers(slices.Clone(pieces)))}
}

func (b *LentBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.reader == nil {
		return 0, errRevoked
	}
	return b.reader.Read(buffer)
}

// Revoke makes all later reads fail.
func (b *LentBody) Revoke() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reader = nil
}
