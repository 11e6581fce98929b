package object_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/storage/object"
)

// chunkStore gives each object the next of its revisions.
type chunkStore struct {
	revisions []int64
	contents  map[object.Ref][]byte
}

func (s *chunkStore) writeChunk(content []byte) (object.Ref, error) {
	index := len(s.contents)
	ref := object.Ref{Key: object.Key{Channel: 1, Revision: s.revisions[index], Nonce: uint64(index) << 32}, Size: len(content), Checksum: object.ComputeChecksum(content)}
	s.contents[ref] = bytes.Clone(content)
	return ref, nil
}

func TestEveryChunkCompletesARefOfTheBytesSoFar(t *testing.T) {
	store := chunkStore{revisions: []int64{20, 10, 30}, contents: map[object.Ref][]byte{}}
	var chain object.Chain
	var expected []byte
	for index, data := range []string{"first", "second", "third"} {
		before := chain.GetRef()
		require.Error(t, chain.Extend([]byte(data), func([]byte) (object.Ref, error) { return object.Ref{}, errors.New("disk is full") }))
		require.Equal(t, before, chain.GetRef())
		require.NoError(t, chain.Extend([]byte(data), store.writeChunk))
		expected = append(expected, data...)

		ref, err := object.ParseToken(string(new(chain.GetRef()).AppendToken(nil)))
		require.NoError(t, err)
		require.Equal(t, chain.GetRef(), ref)
		require.Equal(t, []int64{20, 10, 10}[index], ref.Revision, "the oldest chunk holds the floor")
		require.Equal(t, object.ComputeChecksum(expected), ref.Checksum)
		chunks, err := ref.ListChunks(store.contents[ref.GetLastChunk()])
		require.NoError(t, err)
		var joined []byte
		for _, chunk := range chunks {
			require.NotEqual(t, ref.Key, chunk.Object.Key)
			joined = append(joined, store.contents[chunk.Object][:chunk.DataSize]...)
		}
		require.Equal(t, expected, joined)
	}
}

func TestTracksShareChunksAndHaveTheirOwnRefs(t *testing.T) {
	store := chunkStore{revisions: []int64{10, 20, 30}, contents: map[object.Ref][]byte{}}
	var chain object.Chain
	require.NoError(t, chain.ExtendTracks([]byte("aBBccc"), []int{1, 2, 3}, store.writeChunk))
	require.NoError(t, chain.ExtendTracks([]byte("ddEf"), []int{2, 1, 1}, store.writeChunk))
	require.NoError(t, chain.ExtendTracks([]byte("ghh"), []int{1, 0, 2}, store.writeChunk))
	keys := map[object.Key]bool{}
	for track, expected := range []string{"addg", "BBE", "cccfhh"} {
		ref := chain.GetTrackRef(track)
		keys[ref.Key], keys[ref.GetLastChunk().Key] = true, true
		chunks, err := ref.ListChunks(store.contents[ref.GetLastChunk()])
		require.NoError(t, err)
		var joined []byte
		for offset := range ref.Size {
			chunk, isFound := object.NarrowChunk(chunks, offset, 1)
			require.True(t, isFound)
			joined = append(joined, store.contents[chunk.Object][chunk.Offset])
		}
		require.Equal(t, expected, string(joined))
		require.Equal(t, object.ComputeChecksum(joined), ref.Checksum)
	}
	require.Len(t, keys, 5, "three tracks and two last chunks")
}

func TestInventedChainedRefIsRefused(t *testing.T) {
	store := chunkStore{revisions: []int64{10, 20}, contents: map[object.Ref][]byte{}}
	var chain object.Chain
	require.NoError(t, chain.Extend([]byte("first"), store.writeChunk))
	require.NoError(t, chain.Extend([]byte("second"), store.writeChunk))
	valid := chain.GetRef()
	content := store.contents[valid.GetLastChunk()]
	for name, change := range map[string]func(*object.Ref){
		"revision after a ban": func(ref *object.Ref) { ref.Revision, ref.Tail.RevisionOffset = 20, 0 },
		"other channel":        func(ref *object.Ref) { ref.Channel++ },
		"other track":          func(ref *object.Ref) { ref.Tail.Track++ },
		"smaller size":         func(ref *object.Ref) { ref.Size-- },
		"larger size":          func(ref *object.Ref) { ref.Size++ },
	} {
		ref := valid
		change(&ref)
		_, err := ref.ListChunks(content)
		require.Error(t, err, name)
	}
	for size := range len(content) {
		_, err := valid.ListChunks(content[:size])
		require.Error(t, err, "content of %d bytes", size)
	}
}
