package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSearchFindsTheHighestCountThatPasses(t *testing.T) {
	for _, highest := range []int{0, 1, 9, 18, 19, 23} {
		count, err := searchChannelCount(20, func(count int) (float64, error) { return min(1, float64(highest)/float64(count)), nil })
		require.NoError(t, err)
		require.Equal(t, highest, count)
	}
}
