package store

import (
	"archive/zip"
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
	"github.com/pocket-arena/sparecast/internal/storage/object"
	"github.com/pocket-arena/sparecast/internal/storage/vfs"
)

// listReleaseObjects returns what testdata/release-0.1.0.zip holds. The content compresses well.
func listReleaseObjects() (refs []object.Ref, contents [][]byte) {
	for index := range 40 {
		size := []int{1, 4096, packingLimit - 1, packingLimit, 100_001}[index%5]
		content := bytes.Repeat(fmt.Append(nil, "object ", index), size)[:size]
		refs, contents = append(refs, object.Ref{
			Key:  object.Key{Channel: 0xc4a22e1, Revision: int64(1000 + index), Nonce: 1<<63 + uint64(index)},
			Size: size, Checksum: object.ComputeChecksum(content), Holders: [2]cluster.ServerID{7, 1 << 30},
		}), append(contents, content)
	}
	return refs, contents
}

// Release 0.1.0 wrote the archive; never write it again. It has two sealed files, of which one was
// recycled, and one that a crash left without a summary.
func TestStoreOfTheFirstReleaseOpensWhole(t *testing.T) {
	archive, err := zip.OpenReader("testdata/release-0.1.0.zip")
	require.NoError(t, err)
	defer archive.Close()
	path := t.TempDir()
	require.NoError(t, os.CopyFS(path, archive))
	refs, contents := listReleaseObjects()
	for range 2 { // The first start seals the last file.
		directory, err := vfs.OpenDirectory(path)
		require.NoError(t, err)
		s := openStore(t, directory, 0)
		require.ElementsMatch(t, refs, s.ListObjects())
		for index, ref := range refs {
			content, err := s.Get(ref)
			require.NoError(t, err)
			require.True(t, bytes.Equal(contents[index], content.Bytes()), "object %d differs", index)
			content.Release()
		}
		require.NoError(t, s.Close())
	}
}
