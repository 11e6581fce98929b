package config

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
)

func TestSettingsAcceptOnlyADecodeCostThatWorkersAccept(t *testing.T) {
	for _, text := range []string{"-1", "0", "10", "10.5", ".nan", ".inf"} {
		unchecked := NewDefault()
		if unchecked.Set("encoder.synthetic.decode_cost="+text) != nil {
			continue
		}
		_, workerErr := synthetic.New(unchecked.Encoder.Synthetic)
		_, err := NewDefault().ApplyLiveSettings(map[string]string{"encoder.synthetic.decode_cost": text})
		require.Equal(t, workerErr == nil, err == nil, "%s: %v", text, err)
	}
}
