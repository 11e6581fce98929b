// Package wire is the binary encoding of stored records and of messages on hot paths.
//
// A type describes its layout once, in a method that passes each field to a Codec. The same method
// encodes and decodes, so the two directions cannot disagree.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed message")

// Message is a value with a binary layout.
type Message interface {
	CodeFields(c *Codec)
}

// Codec either appends fields to a buffer or reads them from one. After the first decoding error
// it leaves all further fields unchanged.
type Codec struct {
	data     []byte
	version  byte
	decoding bool
	err      error
}

// Append appends the format version and the message to buffer.
func Append(buffer []byte, version byte, message Message) []byte {
	c := Codec{data: append(buffer, version), version: version}
	message.CodeFields(&c)
	return c.data
}

// Decode fills message from data, which must have a format version from 1 to maxVersion and no trailing bytes.
// The message does not alias data.
func Decode(data []byte, maxVersion byte, message Message) error {
	if len(data) == 0 {
		return fmt.Errorf("%w: length is 0", ErrMalformed)
	}
	if data[0] == 0 || data[0] > maxVersion {
		return fmt.Errorf("%w: format version is %d, expected 1 to %d", ErrMalformed, data[0], maxVersion)
	}
	c := Codec{data: data[1:], version: data[0], decoding: true}
	message.CodeFields(&c)
	if c.err == nil && len(c.data) > 0 {
		c.Fail("%d trailing bytes", len(c.data))
	}
	return c.err
}

// Version returns the format version of the message. A field that a version added is coded only from that version on.
func (c *Codec) Version() byte { return c.version }

// IsDecoding reports whether the codec reads fields.
func (c *Codec) IsDecoding() bool { return c.decoding }

// Fail records a decoding error unless there is one already.
func (c *Codec) Fail(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	c.data = nil
}

type integer interface {
	~int | ~int8 | ~int16 | ~int32 | ~int64 | ~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Int codes an integer as a varint. Use Fixed for uniformly distributed 64-bit values.
func Int[T integer](c *Codec, value *T) {
	if !c.decoding {
		c.data = binary.AppendVarint(c.data, int64(*value))
		return
	}
	decoded, length := binary.Varint(c.data)
	if length <= 0 || int64(T(decoded)) != decoded {
		c.Fail("integer is truncated or out of range")
		return
	}
	*value, c.data = T(decoded), c.data[length:]
}

// Fixed codes a 64-bit value in 8 bytes.
func Fixed[T ~uint64](c *Codec, value *T) {
	if !c.decoding {
		c.data = binary.LittleEndian.AppendUint64(c.data, uint64(*value))
		return
	}
	if len(c.data) < 8 {
		c.Fail("%d bytes remain, expected 8", len(c.data))
		return
	}
	*value, c.data = T(binary.LittleEndian.Uint64(c.data)), c.data[8:]
}

// Float codes a finite number in 8 bytes.
func Float(c *Codec, value *float64) {
	bits := math.Float64bits(*value)
	Fixed(c, &bits)
	if !c.decoding {
		return
	}
	if decoded := math.Float64frombits(bits); math.IsNaN(decoded) || math.IsInf(decoded, 0) {
		c.Fail("number %v is not finite", decoded)
	} else {
		*value = decoded
	}
}

// Bool codes a boolean in 1 byte.
func Bool(c *Codec, value *bool) {
	var number uint8
	if *value {
		number = 1
	}
	Int(c, &number)
	if c.decoding {
		*value = number != 0
	}
}

// Bytes codes a length-prefixed string or byte slice.
func Bytes[T ~string | ~[]byte](c *Codec, value *T) {
	length := codeLength(c, len(*value))
	if !c.decoding {
		c.data = append(c.data, *value...)
	} else if slice, isSlice := any(value).(*[]byte); isSlice && length > 0 { // The conversion below would copy it twice.
		*slice, c.data = slices.Clone(c.data[:length]), c.data[length:]
	} else if length > 0 {
		*value, c.data = T(string(c.data[:length])), c.data[length:]
	}
}

// Slice codes a length-prefixed list. Each element must occupy at least 1 byte.
func Slice[T any](c *Codec, values *[]T, codeElement func(element *T, c *Codec)) {
	length := codeLength(c, len(*values))
	if c.decoding && length > 0 {
		*values = make([]T, length)
	}
	for index := 0; index < length && c.err == nil; index++ {
		codeElement(&(*values)[index], c)
	}
}

func codeLength(c *Codec, length int) int {
	Int(c, &length)
	if c.decoding && (length < 0 || length > len(c.data)) {
		c.Fail("length %d exceeds the %d remaining bytes", length, len(c.data))
	}
	if c.err != nil {
		return 0
	}
	return length
}
