package hls

import (
	"time"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

const (
	// RecordingPrefix and an ID are the directory of a recording or a clip, which has the layout of a channel's.
	RecordingPrefix = "r~"
	// RewindFileName is the multivariant playlist of the recording that is in progress.
	RewindFileName = "rewind.m3u8"
	// MultivariantFileName is the viewers' entry.
	MultivariantFileName = "master.m3u8"
)

// FormatRecordingURL returns the path of a file of a recording or a clip.
func FormatRecordingURL(channelName, id, fileName string) string {
	return "/hls/" + channelName + "/" + RecordingPrefix + id + "/" + fileName
}

// FormatSegmentName returns the last path element of an entry's URI.
func FormatSegmentName(entry *timeline.ListedEntry) string {
	return string(appendSegmentName(make([]byte, 0, 128), entry))
}

// AppendDuration appends the value of EXTINF.
func AppendDuration(text []byte, duration time.Duration) []byte {
	return appendDuration(text, duration)
}

// AppendVariant appends a variant whose playlist is directory + v.Name + "/" + fileName.
func AppendVariant(text []byte, v timeline.Variant, directory, fileName string) []byte {
	if v.Label == v.Name {
		v.Label = directory + v.Name
	}
	v.Name = directory + v.Name
	return appendVariant(text, v, fileName)
}
