package srt

import (
	"reflect"
	"runtime"
	"unsafe"

	"github.com/datarhei/gosrt/packet"
)

// handshakeLogFunction is the closure func() string { return cif.String() } of gosrt's listener.
const handshakeLogFunction = "github.com/datarhei/gosrt.newConnRequest.func2"

// setOptionalFlags lets gosrt accept a caller with tlpktdrop=0 or nakreport=0. Neither option affects what a publisher's
// receiver does, and libsrt accepts both, but gosrt requires their flags.
//
// gosrt has no setting for that, and exposes a handshake before its check only to the closure that logs it. So this
// reads the closure's one variable. In a version of gosrt that has moved it, TestSRTCallerMayTurnOffOptionalFlags fails.
func setOptionalFlags(dumpHandshake func() string) {
	if runtime.FuncForPC(reflect.ValueOf(dumpHandshake).Pointer()).Name() != handshakeLogFunction {
		return
	}
	type closure struct {
		_         uintptr // The address of the code.
		handshake *packet.CIFHandshake
	}
	if extension := (*(**closure)(unsafe.Pointer(&dumpHandshake))).handshake.SRTHS; extension != nil {
		extension.SRTFlags.TLPKTDROP, extension.SRTFlags.PERIODICNAK = true, true
	}
}
