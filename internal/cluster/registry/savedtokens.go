package registry

import (
	"encoding/json"
	"slices"
)

// ExportAdminTokens encodes the hashes of the admin tokens. A server saves them, so that it can recognize
// its operators after a restart without a quorum, when the registry cannot be loaded.
func (r *Registry) ExportAdminTokens() []byte {
	r.mirror.mutex.RLock()
	defer r.mirror.mutex.RUnlock()
	data, _ := json.Marshal(slices.SortedFunc(r.mirror.adminTokens.iterate(), compareTokens)) // No field can fail.
	return data
}

// ContainsAdminToken reports whether secret is a valid token in a result of ExportAdminTokens.
func ContainsAdminToken(exported []byte, secret string) bool {
	var tokens []token
	hash := hashSecret(secret)
	return json.Unmarshal(exported, &tokens) == nil && slices.ContainsFunc(tokens, func(t token) bool { return t.Hash == hash && t.IsValid() })
}
