package h264

import (
	h264syntax "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	recoveryPointPayloadType = 6
	// reservedPayloadType is that of an SEI message which decoders ignore (ITU-T H.264, D.2).
	reservedPayloadType = 127
)

// RemoveRecoveryPoint makes a recovery point an ordinary picture. It modifies accessUnit in place, and keeps its size.
func RemoveRecoveryPoint(accessUnit []byte, picture *Picture) {
	picture.IsRecoveryPoint, picture.recoveryCount = false, 0
	for unitType, unit := range IterateHeaders(accessUnit) {
		for reader := (bitReader{data: unit[1:]}); unitType == h264syntax.NALUTypeSEI && len(reader.data) > 2; {
			if reader.readSEINumber() == recoveryPointPayloadType {
				unit[len(unit)-len(reader.data)-1] = reservedPayloadType
			}
			reader.skipBytes(reader.readSEINumber())
		}
	}
}
