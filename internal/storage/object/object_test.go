package object

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster"
)

func TestTokenStartsWithThePrefixOfItsFirstHolder(t *testing.T) {
	prefixes := map[string]bool{}
	for index := range 100 {
		id := cluster.ComputeServerID(fmt.Sprint("server-", index+1))
		ref := Ref{Key: Key{Channel: 7, Revision: 8, Nonce: 9}, Size: 10, Holders: [2]cluster.ServerID{id, ^id}}
		require.Equal(t, FormatHolderPrefix(id), string(ref.AppendToken(nil)[:HolderPrefixLength]))
		prefixes[strings.ToLower(FormatHolderPrefix(id))] = true // A map of nginx ignores case.
	}
	require.Len(t, prefixes, 100)
}
