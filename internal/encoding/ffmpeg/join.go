package ffmpeg

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/media"
	"github.com/pocket-arena/sparecast/internal/protocols/mpegts"
)

// joiner makes the renditions of one source segment. Only coded pictures, with their order and color metadata, are
// taken from a worker. Audio, captions, timestamps and transport layout are the source's, and no other track survives.
type joiner struct {
	source   *track   // Its video frames have no data.
	captions [][]byte // For each frame of the source, in presentation order.
}

// storagePool saves a server an allocation of the size of each source and result.
var storagePool = sync.Pool{New: func() any { return new([]byte) }}

// borrowStorage returns an empty slice with a capacity of at least size, which is valid until release is called.
func borrowStorage(size int) (storage []byte, release func()) {
	pooled := storagePool.Get().(*[]byte)
	*pooled = slices.Grow(*pooled, size)
	return *pooled, func() { storagePool.Put(pooled) }
}

// OpenSource implements encoder.SourceOpener.
func OpenSource(info media.SegmentInfo, source []byte) (encoder.Joiner, error) {
	frames := media.FrameRange{End: info.FrameCount}
	storage, release := borrowStorage(len(source))
	defer release()
	t, err := readTrack(info, frames, source, storage)
	if err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	j := &joiner{source: t, captions: t.listCaptions(frames)}
	for index := range t.presented {
		t.presented[index].Data, t.stream.Video[index].Data = nil, nil
	}
	for index, frame := range t.stream.Audio {
		t.stream.Audio[index].Data = bytes.Clone(frame.Data)
	}
	return j.joinParts, nil
}

// joinParts implements encoder.Joiner. Each part starts with a keyframe and its own parameter sets.
func (j *joiner) joinParts(buffer []byte, description encoder.Description, parts [][]byte) ([]byte, error) {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	storage, release := borrowStorage(size)
	defer release()
	joined := mpegts.Stream{Layout: j.source.stream.Layout, Audio: j.source.stream.Audio}
	appendPart := func(description encoder.Description, part []byte) error {
		video, err := j.readPictures(description, part, storage[:0:len(part)])
		joined.Video, storage = append(joined.Video, video...), storage[len(part):len(part)]
		return err
	}
	description.Slice = media.Slice{}
	var err error
	if len(parts) == 1 {
		err = appendPart(description, parts[0])
	} else {
		err = encoder.ValidateParts(description, parts, readSlice, appendPart)
	}
	if err != nil {
		return nil, err
	}
	if !slices.IsSortedFunc(joined.Video, func(a, b media.Sample) int { return cmp.Compare(a.DTS, b.DTS) }) {
		return nil, errReordering
	}
	result := buildResult(buffer, description, joined)
	return result, checkTrailer(description, result)
}

// readPictures returns a part's frames with the source's timestamps and captions.
func (j *joiner) readPictures(description encoder.Description, part, storage []byte) ([]media.Sample, error) {
	expectedCount := findResultFrames(description).Count()
	if err := checkTrailer(description, part); err != nil || expectedCount == 0 {
		return nil, err
	}
	stream, err := mpegts.DemuxInto(storage, part)
	if err != nil {
		return nil, err
	}
	if len(stream.Video) != expectedCount {
		return nil, fmt.Errorf("result has %d frames, expected %d", len(stream.Video), expectedCount)
	}
	frames := description.Info.FindFrames(description.Slice)
	// A worker that lacks the next GOP estimates its last field's time, so a right order may need a lower DTS here.
	j.source.selectTimestamps(frames, description.Output).apply(stream.Video)
	sei := sourceSEI{frames: frames, captions: j.captions[frames.Start:frames.End], color: selectMessages(stream.Video[0], isColorMetadata)}
	sei.apply(stream.Video, description.Output)
	return stream.Video, nil
}
