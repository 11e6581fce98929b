package mp4

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	boxes "github.com/Eyevinn/mp4ff/mp4"

	"github.com/pocket-arena/sparecast/internal/media"
)

// chunksPerSecond is how often the tracks alternate in the file.
const chunksPerSecond = 2

type sample struct {
	duration      uint32
	ptsOffset     int32
	isSync        bool
	descriptionID uint32 // From 1.
	size          uint32
	getPayload    func() ([]byte, error)
}

type track struct {
	timeScale int64
	// start is the first sample's DTS and end is the end of the presentation, in units of timeScale. What precedes 0 is not presented.
	start, end    int64
	width, height int // The display size; 0 for audio.
	descriptions  []boxes.Box
	samples       []sample
}

// chunk is a run of one track's samples that are adjacent in the file.
type chunk struct {
	period  int64 // Its time, multiplied by chunksPerSecond.
	samples []sample
	table   *boxes.StblBox
}

type file struct {
	header []boxes.Box
	chunks []chunk
	// dataSize is the size of all samples, and size that of the file.
	dataSize, size uint64
}

// layOutFile builds the index. The first audio track is the one that plays by default.
func layOutFile(tracks []*track) (*file, error) {
	const dataHeaderSize = 8
	movie := boxes.NewMoovBox()
	movie.AddChild(boxes.CreateMvhd())
	movie.Mvhd.Timescale, movie.Mvhd.NextTrackID = media.TicksPerSecond, uint32(len(tracks)+1)
	result := &file{header: []boxes.Box{boxes.NewFtyp("isom", 1, []string{"isom", "iso2", "avc1", "mp41", "mp42"}), movie}}
	for index, t := range tracks {
		box := t.buildBox(uint32(index + 1))
		if index > 1 {
			box.Tkhd.Flags &^= 1 // track_enabled
		}
		movie.AddChild(box)
		movie.Mvhd.Duration = max(movie.Mvhd.Duration, box.Tkhd.Duration)
		chunks, err := t.divideSamples(box.Mdia.Minf.Stbl)
		if err != nil {
			return nil, err
		}
		result.chunks = append(result.chunks, chunks...)
	}
	slices.SortStableFunc(result.chunks, func(a, b chunk) int { return cmp.Compare(a.period, b.period) })
	dataOffset := result.header[0].Size() + movie.Size() + dataHeaderSize
	chunkCounts := map[*boxes.StblBox]int{}
	for _, c := range result.chunks {
		c.table.Stco.ChunkOffset[chunkCounts[c.table]] = uint32(dataOffset + result.dataSize)
		chunkCounts[c.table]++
		for _, s := range c.samples {
			result.dataSize += uint64(s.size)
		}
	}
	if result.size = dataOffset + result.dataSize; result.size > math.MaxUint32 {
		return nil, fmt.Errorf("MP4 file would have %d bytes; the limit is %d", result.size, uint32(math.MaxUint32))
	}
	return result, nil
}

// buildBox returns the track's index without its chunks.
func (t *track) buildBox(id uint32) *boxes.TrakBox {
	isVideo, mediaType := t.height > 0, "audio"
	if isVideo {
		mediaType = "video"
	}
	template := boxes.CreateEmptyTrak(id, uint32(t.timeScale), mediaType, "und")
	header, table := template.Tkhd, template.Mdia.Minf.Stbl
	for _, description := range t.descriptions {
		table.Stsd.AddChild(description)
	}
	offsets, syncSamples := &boxes.CttsBox{EndSampleNr: []uint32{0}}, &boxes.StssBox{}
	for index, s := range t.samples {
		if index == 0 || s.duration != t.samples[index-1].duration {
			table.Stts.SampleCount, table.Stts.SampleTimeDelta = append(table.Stts.SampleCount, 0), append(table.Stts.SampleTimeDelta, s.duration)
		}
		table.Stts.SampleCount[len(table.Stts.SampleCount)-1]++
		if index == 0 || s.ptsOffset != t.samples[index-1].ptsOffset {
			offsets.EndSampleNr, offsets.SampleOffset = append(offsets.EndSampleNr, 0), append(offsets.SampleOffset, s.ptsOffset)
		}
		offsets.EndSampleNr[len(offsets.SampleOffset)] = uint32(index + 1)
		if s.isSync {
			syncSamples.SampleNumber = append(syncSamples.SampleNumber, uint32(index+1))
		}
		table.Stsz.SampleSize = append(table.Stsz.SampleSize, s.size)
		template.Mdia.Mdhd.Duration += uint64(s.duration)
	}
	if table.Stsz.SampleNumber = uint32(len(t.samples)); isVideo {
		table.AddChild(offsets)
		table.AddChild(syncSamples)
		header.Width, header.Height = boxes.Fixed32(t.width<<16), boxes.Fixed32(t.height<<16)
	} else {
		header.AlternateGroup = 1
	}

	header.Duration = uint64(max(0, t.end) * media.TicksPerSecond / t.timeScale)
	editList, delay := &boxes.ElstBox{}, uint64(max(0, t.start)*media.TicksPerSecond/t.timeScale)
	if delay > 0 {
		editList.Entries = []boxes.ElstEntry{{SegmentDuration: delay, MediaTime: -1, MediaRateInteger: 1}}
	}
	editList.Entries = append(editList.Entries, boxes.ElstEntry{SegmentDuration: header.Duration - delay, MediaTime: max(0, -t.start), MediaRateInteger: 1})
	box, edits := boxes.NewTrakBox(), &boxes.EdtsBox{}
	edits.AddChild(editList)
	for _, child := range []boxes.Box{header, edits, template.Mdia} {
		box.AddChild(child)
	}
	return box
}

// divideSamples returns the track's chunks, and lists them in table without their offsets.
func (t *track) divideSamples(table *boxes.StblBox) (chunks []chunk, err error) {
	dts, first := t.start, 0
	for index, s := range t.samples {
		if period := dts * chunksPerSecond / t.timeScale; index == 0 || period != chunks[len(chunks)-1].period || s.descriptionID != t.samples[first].descriptionID {
			chunks, first = append(chunks, chunk{period: period, table: table}), index
		}
		chunks[len(chunks)-1].samples = t.samples[first : index+1]
		dts += int64(s.duration)
	}
	for index, c := range chunks {
		if err := table.Stsc.AddEntry(uint32(index+1), uint32(len(c.samples)), c.samples[0].descriptionID); err != nil {
			return nil, fmt.Errorf("index MP4 chunk %d: %w", index, err)
		}
	}
	table.Stco.ChunkOffset = make([]uint32, len(chunks))
	return chunks, nil
}

func (f *file) write(output io.Writer) error {
	data := &boxes.MdatBox{}
	data.SetLazyDataSize(f.dataSize)
	for _, box := range append(slices.Clip(f.header), data) {
		if err := box.Encode(output); err != nil {
			return fmt.Errorf("write MP4 box %s: %w", box.Type(), err)
		}
	}
	for _, c := range f.chunks {
		for _, s := range c.samples {
			payload, err := s.getPayload()
			if err == nil {
				_, err = output.Write(payload)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
