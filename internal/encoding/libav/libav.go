//go:build libav

// Package libav runs a resident.Pipeline on libavcodec and libavfilter, as the FFmpeg program would.
// A process runs one pipeline and exits, so what lasts as long as the pipeline is never freed.
package libav

/*
#cgo pkg-config: libavcodec libavfilter libavutil
#include <errno.h>
#include <libavutil/avutil.h>
#include <libavutil/dict.h>

enum { error_again = AVERROR(EAGAIN), error_memory = AVERROR(ENOMEM), error_end = AVERROR_EOF };
*/
import "C"

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pocket-arena/sparecast/internal/media"
)

const errorMemory = C.error_memory

var tickTimeBase = C.AVRational{num: 1, den: media.TicksPerSecond}

// GetVersion returns the release of the libraries.
func GetVersion() string { return C.GoString(C.av_version_info()) }

// isDrained reports whether a status says that a stage has no output now, or never again.
func isDrained(status C.int) bool { return status == C.error_again || status == C.error_end }

// checkStatus returns nil unless the status of an operation is negative.
func checkStatus(operation string, status C.int) error {
	if status >= 0 {
		return nil
	}
	var text [C.AV_ERROR_MAX_STRING_SIZE]C.char
	C.av_strerror(status, &text[0], C.size_t(len(text)))
	return fmt.Errorf("%s: %s", operation, C.GoString(&text[0]))
}

// applyOptions passes options to open, and fails if that has not consumed them all.
func applyOptions(operation string, options []string, open func(**C.AVDictionary) C.int) error {
	if len(options)%2 != 0 {
		return fmt.Errorf("%s: options are %q, expected pairs of a name and a value", operation, options)
	}
	var dictionary *C.AVDictionary
	for pair := range slices.Chunk(options, 2) {
		name := strings.TrimSuffix(strings.TrimPrefix(pair[0], "-"), ":v")
		if err := checkStatus(operation, C.av_dict_set(&dictionary, C.CString(name), C.CString(pair[1]), 0)); err != nil {
			return err
		}
	}
	if err := checkStatus(operation, open(&dictionary)); err != nil {
		return err
	}
	if entry := C.av_dict_get(dictionary, C.CString(""), nil, C.AV_DICT_IGNORE_SUFFIX); entry != nil {
		return fmt.Errorf("%s: option %q is unknown", operation, C.GoString(entry.key))
	}
	return nil
}
