package archive

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

const testKey = "news/1/0-source.ts"

func createContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	return content
}

// openStoredBytes opens stored as the file with testKey, without the timeouts of a bucket's requests.
func openStoredBytes(stored []byte) (*verifiedFile, error) {
	open := func(offset int64) (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(stored[offset:])), nil }
	body, _ := open(0)
	file := &verifiedFile{key: testKey, stored: &seekableFile{open: open, body: body, size: int64(len(stored))}, reportCorruption: func(error) {}}
	return file, file.readStart()
}

func TestVerifiedFileReturnsEveryRange(t *testing.T) {
	for _, size := range []int{0, 1, blockSize, blockSize + 1, (fieldsPerPacket - 1) * blockSize, fieldsPerPacket * blockSize} {
		content := createContent(size)
		file, err := openStoredBytes(slices.Concat(buildFileHeader(testKey, content), content))
		require.NoError(t, err)
		if size == 1 {
			require.NoError(t, iotest.TestReader(file, content))
		}
		for _, offset := range []int{size / 2, 0, size} {
			_, err = file.Seek(int64(offset), io.SeekStart)
			require.NoError(t, err)
			data, err := io.ReadAll(file)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[offset:], data), "size %d has other bytes from offset %d on", size, offset)
		}
	}
}

func TestVerifiedFileReturnsNoCorruptByte(t *testing.T) {
	content := createContent(2*blockSize + 100)
	intact := slices.Concat(buildFileHeader(testKey, content), content)
	invertByte := func(offset int) []byte {
		stored := slices.Clone(intact)
		stored[offset] ^= 0xff
		return stored
	}
	for name, test := range map[string]struct {
		stored       []byte
		expectedSize int
	}{
		"empty":           {stored: nil},
		"truncated":       {stored: intact[:len(intact)-100]},
		"extended":        {stored: slices.Concat(intact, []byte{0})},
		"without header":  {stored: content},
		"another key":     {stored: slices.Concat(buildFileHeader("news/1/1-source.ts", content), content)},
		"size":            {stored: invertByte(len(nullPacketHeader))},
		"first block":     {stored: invertByte(packetSize)},
		"second checksum": {stored: invertByte(len(nullPacketHeader) + 2*fieldSize), expectedSize: blockSize},
		"last block":      {stored: invertByte(len(intact) - 1), expectedSize: 2 * blockSize},
	} {
		var data []byte
		file, err := openStoredBytes(test.stored)
		if err == nil {
			data, err = io.ReadAll(file)
		}
		require.ErrorIs(t, err, errCorrupt, name)
		require.True(t, bytes.Equal(content[:test.expectedSize], data), "%s: got %d bytes, expected %d", name, len(data), test.expectedSize)
	}
}

// BenchmarkChecksums uses a source of 4 s at 6 Mbit/s.
func BenchmarkChecksums(b *testing.B) {
	content := createContent(3e6)
	stored := slices.Concat(buildFileHeader(testKey, content), content)
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			buildFileHeader(testKey, content)
		}
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			file, err := openStoredBytes(stored)
			require.NoError(b, err)
			_, err = io.Copy(io.Discard, file)
			require.NoError(b, err)
		}
	})
}
