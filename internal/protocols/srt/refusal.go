package srt

import (
	"errors"
	"strings"

	gosrt "github.com/datarhei/gosrt"
)

var (
	errUnencrypted = errors.New("SRT caller has no passphrase, which this port requires; set streamid to the channel's name and passphrase to its " +
		"SRT passphrase, and rotate a stream key that was in the stream ID")
	errNotLiveMode = errors.New("SRT caller has turned off an option of live mode; remove tlpktdrop=0, nakreport=0, tsbpd=0 and transtype=file")
)

// refusalHook reports the callers that lack a flag of live mode. gosrt refuses them as rogue peers before Accept2
// returns, and has no setting for that. It logs the handshake and the reason synchronously, on Accept2's goroutine.
type refusalHook struct {
	gosrt.Logger
	onRefusal     func(*Request)
	dumpHandshake func() string // Of the latest handshake.
}

func (h *refusalHook) Print(topic string, _ uint32, _ int, getMessage func() string) {
	switch {
	case topic == "handshake:recv:cif":
		h.dumpHandshake = getMessage
	case topic == "handshake:recv:error" && getMessage() == "not all required flags are set":
		_, rest, _ := strings.Cut(h.dumpHandshake(), "streamId : ")
		streamID, _, _ := strings.Cut(rest, "\n")
		h.onRefusal(&Request{StreamID: streamID, Refusal: errNotLiveMode})
	}
}
