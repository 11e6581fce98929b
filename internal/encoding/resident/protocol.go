// Package resident is the interface between a worker and the program sparecast-encoder.
//
// A resident process loads the codec libraries once, and never reads a job's bytes. For each job it receives three
// pipes, forks, and answers with the child's process ID and then its wait status.
// The child reads a Pipeline and frames from the first pipe, writes frames to the second and its
// log to the third, and exits. So no memory, and no code that a hostile stream has injected, outlives a job.
// journal/resident-encoder.md has the alternatives.
package resident

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"github.com/pocket-arena/sparecast/internal/media"
)

// ProgramName is the file name of the program.
const ProgramName = "sparecast-encoder"

// ServeArgument starts a resident process. It names the version of this protocol, and is repeated in the program's serve.c.
const ServeArgument = "serve-3"

// Pipeline is a decoder, a filter graph and encoders. Options are pairs of a name and a value, as on FFmpeg's command line.
type Pipeline struct {
	DecoderOptions []string
	// Graph reads frames with timestamps in ticks from its only input, and has the outputs [output0], [output1] and so on.
	Graph   string
	Outputs []Output
	// Reductions replace some of those outputs, and read the graph's output ReductionLabel. The FFmpeg program cannot run them.
	Reductions []Reduction
}

// ReductionLabel names an output of a graph, in yuv420p.
const ReductionLabel = "unscaled"

// Reduction takes every Step-th picture from FirstIndex on, and scales it with package scale for an output and further reductions.
type Reduction struct {
	OutputIndex      int
	FirstIndex, Step int
	Width, Height    int
	Reductions       []Reduction
}

// Output is the encoder behind one output of a graph.
type Output struct {
	Codec           string
	Options         []string
	BitstreamFilter string // May be empty.
	// FirstPTS, unless it is 0, is that of the input frame which becomes the output's first. The output then has an IDR
	// picture at each later keyframe of the input, or at its next frame.
	FirstPTS int64 `json:",omitempty"`
}

// recordHeader precedes the bytes of a frame, or of a Pipeline in JSON.
type recordHeader struct {
	Size        uint32
	OutputIndex uint16
	IsKeyframe  bool
	PTS, DTS    int64
}

// AppendFrame appends the record of a frame. outputIndex is 0 for a source's frame.
func AppendFrame(buffer []byte, outputIndex int, frame media.Sample) []byte {
	header := recordHeader{Size: uint32(len(frame.Data)), OutputIndex: uint16(outputIndex), IsKeyframe: frame.IsKeyframe, PTS: frame.PTS, DTS: frame.DTS}
	buffer, _ = binary.Append(buffer, binary.LittleEndian, &header) // It fails only for a type without a fixed size.
	return append(buffer, frame.Data...)
}

// AppendRunEnd appends an input record without data, which forbids a B-frame for the picture with pictureIndex among those of
// an output. It must precede that picture's source frame.
func AppendRunEnd(buffer []byte, outputIndex, pictureIndex int) []byte {
	return AppendFrame(buffer, outputIndex, media.Sample{PTS: int64(pictureIndex)})
}

// ReadFrame returns the next record, whose Data uses buffer if that is large enough. It returns io.EOF only between records.
func ReadFrame(reader io.Reader, buffer []byte) (outputIndex int, frame media.Sample, err error) {
	var header recordHeader
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil {
		return 0, frame, err
	}
	if header.Size > media.MaxSegmentSize {
		return 0, frame, fmt.Errorf("frame of %d bytes exceeds %d", header.Size, media.MaxSegmentSize)
	}
	if cap(buffer) < int(header.Size) {
		buffer = make([]byte, header.Size)
	}
	frame = media.Sample{PTS: header.PTS, DTS: header.DTS, IsKeyframe: header.IsKeyframe, Data: buffer[:header.Size]}
	if _, err = io.ReadFull(reader, frame.Data); err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return int(header.OutputIndex), frame, err
}

// AppendPipeline appends the first record of a job's input.
func AppendPipeline(buffer []byte, pipeline Pipeline) []byte {
	data, _ := json.Marshal(pipeline) // Strings always have an encoding.
	return AppendFrame(buffer, 0, media.Sample{Data: data})
}

// ReadPipeline reads the first record of a job's input.
func ReadPipeline(reader io.Reader) (pipeline Pipeline, err error) {
	_, record, err := ReadFrame(reader, nil)
	if err != nil {
		return pipeline, fmt.Errorf("read the pipeline: %w", err)
	}
	return pipeline, json.Unmarshal(record.Data, &pipeline)
}
