package transfer

import (
	"io"
	"slices"
	"sync"
)

// Memory is the concatenation of byte slices. It is safe for concurrent use.
type Memory struct {
	size   int64
	mutex  sync.RWMutex
	pieces [][]byte
}

// NewMemory does not copy pieces.
func NewMemory(pieces ...[]byte) *Memory {
	m := &Memory{pieces: pieces}
	for _, piece := range pieces {
		m.size += int64(len(piece))
	}
	return m
}

// NewReader returns a reader of all bytes.
func (m *Memory) NewReader() *io.SectionReader { return io.NewSectionReader(m, 0, m.size) }

// Detach copies the pieces, and returns the copy. All readers continue in it, so the owner may reuse the pieces.
func (m *Memory) Detach() []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pieces = [][]byte{slices.Concat(m.pieces...)}
	return m.pieces[0]
}

// ReadAt implements io.ReaderAt.
func (m *Memory) ReadAt(buffer []byte, offset int64) (count int, err error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, piece := range m.pieces {
		skippedSize := min(offset, int64(len(piece)))
		count, offset = count+copy(buffer[count:], piece[skippedSize:]), offset-skippedSize
	}
	if count < len(buffer) {
		err = io.EOF
	}
	return count, err
}
