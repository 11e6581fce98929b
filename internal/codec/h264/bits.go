package h264

// bitReader reads the payload of an H.264 NAL unit in place, skipping emulation prevention bytes.
// Past the end it returns zeros and sets hasOverrun.
type bitReader struct {
	data       []byte
	current    byte
	bitCount   int // Unread bits of current.
	zeroCount  int // Consecutive zero bytes before data.
	hasOverrun bool
	byteCount  int // The bytes that were loaded, without emulation prevention.
}

func (r *bitReader) readBits(count int) (value int) {
	for range min(count, 32) {
		if r.bitCount == 0 {
			r.loadByte()
		}
		r.bitCount--
		value = value<<1 | int(r.current>>r.bitCount&1)
	}
	return value
}

func (r *bitReader) loadByte() {
	if r.zeroCount >= 2 && len(r.data) > 0 && r.data[0] == 3 {
		r.data, r.zeroCount = r.data[1:], 0
	}
	if r.current, r.bitCount = 0, 8; len(r.data) == 0 {
		r.hasOverrun = true
		return
	}
	r.current, r.data, r.byteCount = r.data[0], r.data[1:], r.byteCount+1
	if r.zeroCount++; r.current != 0 {
		r.zeroCount = 0
	}
}

// getPosition returns the number of bits that were read.
func (r *bitReader) getPosition() int { return 8*r.byteCount - r.bitCount }

// readGolomb reads an unsigned Exp-Golomb code.
func (r *bitReader) readGolomb() int {
	const maxPrefixLength = 31
	length := 0
	for length < maxPrefixLength && r.readBits(1) == 0 {
		length++
	}
	return 1<<length - 1 + r.readBits(length)
}

func (r *bitReader) skipGolomb(count int) {
	for range count {
		r.readGolomb()
	}
}

// readSEINumber reads the payloadType or payloadSize of an SEI message.
func (r *bitReader) readSEINumber() (value int) {
	for {
		part := r.readBits(8)
		if value += part; part != 0xff {
			return value
		}
	}
}

// skipBytes requires a byte boundary.
func (r *bitReader) skipBytes(count int) {
	for ; count > 0 && !r.hasOverrun; count-- {
		r.loadByte()
	}
	r.bitCount = 0
}
