package admin

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/platform/monotonic"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// maxBackupCount bounds the concurrent backups of a server. Each holds a list of all channels and recordings while its client reads.
const maxBackupCount = 2

func (h *Handler) limitBackups(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !h.backupSlots.TryAcquire(1) {
			WriteError(w, fmt.Errorf("this server is already sending %d backups", maxBackupCount))
			return
		}
		defer h.backupSlots.Release(1)
		next(w, r)
	}
}

// writeBackup encodes the long lists entry by entry. As one buffer, 2.4 million recordings would take gigabytes.
func writeBackup(w http.ResponseWriter, file backupFile) {
	rest, err := json.Marshal(struct {
		backupFile
		// These hide the fields of the same name.
		Channels   any `json:"channels,omitempty"`
		Tokens     any `json:"tokens,omitempty"`
		Recordings any `json:"recordings,omitempty"`
	}{backupFile: file})
	if err != nil {
		httpapi.WriteError(w, http.StatusInternalServerError, err)
		return
	}
	httpapi.WriteJSONHeader(w, http.StatusOK)
	output := bufio.NewWriterSize(w, progressWriteSize) // It keeps its first error for Flush.
	_, _ = output.Write(bytes.TrimSuffix(rest, []byte("}")))
	if err = writeListField(output, "channels", file.Channels); err == nil {
		err = writeListField(output, "tokens", file.Tokens)
	}
	if err == nil && len(file.Recordings) > 0 {
		err = writeListField(output, "recordings", file.Recordings)
	}
	if _, _ = io.WriteString(output, "}\n"); err != nil || output.Flush() != nil {
		panic(http.ErrAbortHandler)
	}
}

func writeListField[Entry any](output *bufio.Writer, name string, entries []Entry) error {
	var throttle monotonic.Throttle
	encoder := json.NewEncoder(output)
	fmt.Fprintf(output, ",%q:[", name)
	for index := range entries {
		if throttle.CountStep(); index > 0 {
			_ = output.WriteByte(',')
		}
		if err := encoder.Encode(&entries[index]); err != nil {
			return err
		}
	}
	return output.WriteByte(']')
}
