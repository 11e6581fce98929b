package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/pocket-arena/sparecast/internal/archive/spool"
	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// A stored file is a header and its content. The header is a list of 64-bit fields: the content's size, and a
// checksum of each block. So any range can be verified while it is sent, and without the index. The fields are
// the payload of MPEG-TS null packets, so a stored segment remains a valid stream.
const (
	blockSize        = 128 << 10
	nullPacketHeader = "\x47\x1f\xff\x10"
	packetSize       = 188
	fieldSize        = 8
	fieldsPerPacket  = (packetSize - len(nullPacketHeader)) / fieldSize
)

// errCorrupt is reported like a missing file, because a retry cannot help either.
var errCorrupt = fmt.Errorf("%w: the archive's file is corrupt", ErrNotFound)

func computeHeaderSize(contentSize int64) int {
	fieldCount := 1 + int((contentSize+blockSize-1)/blockSize)
	return (fieldCount + fieldsPerPacket - 1) / fieldsPerPacket * packetSize
}

func getHeaderField(header []byte, index int) []byte {
	return header[index/fieldsPerPacket*packetSize+len(nullPacketHeader)+index%fieldsPerPacket*fieldSize:]
}

// computeBlockChecksum includes the key, so that an intact file under another's key is corrupt too.
func computeBlockChecksum(key string, block []byte) uint64 {
	return object.ComputeChecksum(block) ^ object.ComputeChecksum([]byte(key))
}

func buildFileHeader(key string, content []byte) []byte {
	header := make([]byte, computeHeaderSize(int64(len(content))))
	for offset := 0; offset < len(header); offset += packetSize {
		copy(header[offset:], nullPacketHeader)
	}
	binary.BigEndian.PutUint64(getHeaderField(header, 0), uint64(len(content)))
	for offset := 0; offset < len(content); offset += blockSize {
		checksum := computeBlockChecksum(key, content[offset:min(offset+blockSize, len(content))])
		binary.BigEndian.PutUint64(getHeaderField(header, 1+offset/blockSize), checksum)
	}
	return header
}

// verifiedFile reads the content of a stored file, and returns no byte of a block whose checksum differs.
type verifiedFile struct {
	key    string
	stored *seekableFile
	// reportCorruption is called with each error that wraps errCorrupt.
	reportCorruption func(error)

	header       []byte
	size, offset int64
	block        []byte // Verified, or empty.
	blockOffset  int64
}

// readStart reads the header and the first block, so that a response to most damage is an error, not a part of the file.
func (f *verifiedFile) readStart() error {
	if f.stored.size < packetSize {
		return f.newCorruptionError("it has %d bytes", f.stored.size)
	}
	f.header = make([]byte, packetSize)
	if err := f.readStoredBytes(f.header, 0); err != nil {
		return err
	}
	size := binary.BigEndian.Uint64(getHeaderField(f.header, 0))
	if f.size = int64(size); size > spool.MaxFileSize || int64(computeHeaderSize(f.size))+f.size != f.stored.size {
		return f.newCorruptionError("it has %d bytes, and its header states %d bytes of content", f.stored.size, size)
	}
	f.header = append(f.header, make([]byte, computeHeaderSize(f.size)-packetSize)...)
	if err := f.readStoredBytes(f.header[packetSize:], packetSize); err != nil || f.size == 0 {
		return err
	}
	f.block = make([]byte, 0, min(f.size, blockSize))
	return f.readBlock(0)
}

func (f *verifiedFile) newCorruptionError(format string, arguments ...any) error {
	err := fmt.Errorf("%w: %s: %s", errCorrupt, f.key, fmt.Sprintf(format, arguments...))
	f.reportCorruption(err)
	return err
}

func (f *verifiedFile) readStoredBytes(buffer []byte, offset int64) error {
	f.stored.offset = offset
	if _, err := io.ReadFull(f.stored, buffer); err != nil {
		return errUnavailable
	}
	return nil
}

func (f *verifiedFile) readBlock(offset int64) error {
	block := f.block[:min(blockSize, f.size-offset)]
	f.block = block[:0]
	if err := f.readStoredBytes(block, int64(len(f.header))+offset); err != nil {
		return err
	}
	if computeBlockChecksum(f.key, block) != binary.BigEndian.Uint64(getHeaderField(f.header, 1+int(offset/blockSize))) {
		return f.newCorruptionError("the block at offset %d has another checksum", offset)
	}
	f.block, f.blockOffset = block, offset
	return nil
}

func (f *verifiedFile) Read(buffer []byte) (int, error) {
	if f.offset >= f.size {
		return 0, io.EOF
	}
	if offset := f.offset - f.offset%blockSize; offset != f.blockOffset || len(f.block) == 0 {
		if err := f.readBlock(offset); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, f.block[f.offset-f.blockOffset:])
	f.offset += int64(count)
	return count, nil
}

func (f *verifiedFile) Seek(offset int64, whence int) (int64, error) {
	offset += [...]int64{io.SeekStart: 0, io.SeekCurrent: f.offset, io.SeekEnd: f.size}[whence]
	if offset < 0 {
		return 0, errors.New("offset is negative")
	}
	f.offset = offset
	return offset, nil
}

func (f *verifiedFile) Close() error { return f.stored.body.Close() }

// seekableFile reads at offset. It sends another request only for a read that does not continue the previous one,
// or if a response has broken off: the archive and the spool do not wait long for a slow viewer.
type seekableFile struct {
	open                     func(offset int64) (io.ReadCloser, error)
	body                     io.ReadCloser
	size, offset, bodyOffset int64
	hasProgressed            bool // Since the last failure.
}

func (f *seekableFile) Read(buffer []byte) (int, error) {
	if f.offset != f.bodyOffset {
		body, err := f.open(f.offset)
		if err != nil {
			return 0, err
		}
		_ = f.body.Close() // Its rest is of no use.
		f.body, f.bodyOffset = body, f.offset
	}
	count, err := f.body.Read(buffer)
	f.offset, f.bodyOffset, f.hasProgressed = f.offset+int64(count), f.offset+int64(count), f.hasProgressed || count > 0
	if err != nil && f.offset < f.size && f.hasProgressed {
		f.bodyOffset, f.hasProgressed, err = -1, false, nil
	}
	return count, err
}
