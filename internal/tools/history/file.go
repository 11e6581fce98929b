package history

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"sync"
)

// A history file is fileHeader and then a gob stream of pairs: an event's kind, and the event.
const fileHeader = "sparecast history 1\n"

// Writer is a Recorder that saves events.
type Writer struct {
	mutex   sync.Mutex
	buffer  *bufio.Writer
	encoder *gob.Encoder
	err     error
}

// NewWriter starts a history file on output.
func NewWriter(output io.Writer) *Writer {
	buffer := bufio.NewWriterSize(output, 1<<20)
	_, err := buffer.WriteString(fileHeader)
	return &Writer{buffer: buffer, encoder: gob.NewEncoder(buffer), err: err}
}

// Record implements Recorder. After an error it discards events, and Flush returns the error.
func (w *Writer) Record(event Event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = errors.Join(w.encoder.Encode(event.getKind()), w.encoder.Encode(event))
	}
}

// Flush writes the buffered events and returns the first error of the Writer.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = w.buffer.Flush()
	}
	if w.err != nil {
		return fmt.Errorf("write history: %w", w.err)
	}
	return nil
}

var decodersByKind = map[byte]func(*gob.Decoder) (Event, error){
	kindUpload:           decodeEvent[Upload],
	kindBroadcastEnd:     decodeEvent[BroadcastEnd],
	kindPlaylistResponse: decodeEvent[PlaylistResponse],
	kindObjectFetch:      decodeEvent[ObjectFetch],
	kindJobStart:         decodeEvent[JobStart],
	kindResultUpload:     decodeEvent[ResultUpload],
	kindViewerStall:      decodeEvent[ViewerStall],
	kindViewerPlayback:   decodeEvent[ViewerPlayback],
	kindServerFault:      decodeEvent[ServerFault],
	kindRecordingList:    decodeEvent[RecordingList],
	kindWatermark:        decodeEvent[Watermark],
	kindWorkerFault:      decodeEvent[WorkerFault],
}

func decodeEvent[T Event](decoder *gob.Decoder) (Event, error) {
	var event T
	err := decoder.Decode(&event)
	return event, err
}

// Replay passes the events of a history file to recorder, in the order in which they were saved.
func Replay(input io.Reader, recorder Recorder) error {
	header := make([]byte, len(fileHeader))
	if length, _ := io.ReadFull(input, header); string(header) != fileHeader {
		return fmt.Errorf("history header is %q, expected %q", header[:length], fileHeader)
	}
	decoder := gob.NewDecoder(input)
	for index := 0; ; index++ {
		var kind byte
		if err := decoder.Decode(&kind); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read kind of history event %d: %w", index, err)
		}
		decode, isKnown := decodersByKind[kind]
		if !isKnown {
			return fmt.Errorf("history event %d has unknown kind %d", index, kind)
		}
		event, err := decode(decoder)
		if err != nil {
			return fmt.Errorf("read history event %d: %w", index, err)
		}
		recorder.Record(event)
	}
}
