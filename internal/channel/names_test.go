package channel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompareNamesOrdersNumbersByValue(t *testing.T) {
	names := []string{"a", "ch-", "ch-002", "ch-2", "ch-2-9", "ch-02-10", "ch-2a", "ch-100", "ch-99999999999999999999", "ch-100000000000000000000", "ch-a", "ch1"}
	for index, name := range names {
		require.Zero(t, CompareNames(name, name))
		for _, later := range names[index+1:] {
			require.Negative(t, CompareNames(name, later), "%s, %s", name, later)
			require.Positive(t, CompareNames(later, name), "%s, %s", later, name)
		}
	}
}
