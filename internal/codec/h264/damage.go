package h264

import (
	"bytes"
	"slices"
)

// damageMarker is an SEI unit with unregistered user data, which decoders ignore. Its 16 bytes are the message's UUID.
var damageMarker = []byte("\x06\x05\x10sparecast:damage\x80")

// MarkDamaged returns a copy of an access unit that says that some of its bytes were lost. Only the container
// shows that; the slices would have to be decoded.
func MarkDamaged(accessUnit []byte) []byte {
	for unitType, unit := range IterateHeaders(accessUnit) {
		if offset := len(accessUnit) - len(unit); IsSlice(unitType) {
			return slices.Concat(accessUnit[:offset], damageMarker, ShortStartCode, unit)
		}
	}
	return accessUnit
}

// IsDamaged reports whether an access unit is a result of MarkDamaged.
func IsDamaged(accessUnit []byte) bool {
	for _, unit := range IterateHeaders(accessUnit) {
		if bytes.Equal(unit, damageMarker) {
			return true
		}
	}
	return false
}

// HasSlice reports whether an access unit holds picture data.
func HasSlice(accessUnit []byte) bool {
	for unitType := range IterateHeaders(accessUnit) {
		if IsSlice(unitType) {
			return true
		}
	}
	return false
}
