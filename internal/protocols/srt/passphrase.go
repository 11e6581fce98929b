package srt

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
)

// DerivePassphrase returns the passphrase of the channel whose stream key has the hash keyHash, so it changes with the key.
// A listener needs the passphrase itself, and the registry stores no key. With clusterSecret in it, a backup does not reveal it.
func DerivePassphrase(clusterSecret, keyHash string) string {
	const characterCount = 26 // 130 bits.
	mac := hmac.New(sha256.New, []byte(clusterSecret))
	mac.Write([]byte("srt-passphrase/" + keyHash))
	return "srt_" + base32.StdEncoding.EncodeToString(mac.Sum(nil))[:characterCount]
}
