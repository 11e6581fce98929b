// Package buffer provides reference-counted memory for objects.
package buffer

// Buffer holds the bytes of one object.
type Buffer struct{ data []byte }

// Wrap returns a buffer that is backed by data instead of a pool.
func Wrap(data []byte) *Buffer { return &Buffer{data: data} }

// Bytes returns the content. It must not be modified, or used after Release.
func (b *Buffer) Bytes() []byte { return b.data }

// Release drops one reference.
func (b *Buffer) Release() {}
