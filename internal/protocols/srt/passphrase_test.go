package srt

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Broadcasters keep their passphrases across releases.
func TestPassphraseIsStableAndNeedsBothInputs(t *testing.T) {
	passphrase := DerivePassphrase("secret", "hash")
	require.Equal(t, "srt_5VGTFMEQHKFS22ZQ5VJ4VNHXLI", passphrase)
	require.NotEqual(t, passphrase, DerivePassphrase("other secret", "hash"))
	require.NotEqual(t, passphrase, DerivePassphrase("secret", "other hash"))
}
