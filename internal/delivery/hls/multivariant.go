package hls

import (
	"fmt"

	"github.com/pocket-arena/sparecast/internal/channel/timeline"
)

// RenderMultivariant returns the multivariant playlist over a view of the newest window.
func RenderMultivariant(c *timeline.Channel, view timeline.View) []byte {
	variants, isIndependent := c.ListVariants(view)
	text := []byte("#EXTM3U\n#EXT-X-VERSION:3\n")
	if isIndependent {
		text = append(text, "#EXT-X-INDEPENDENT-SEGMENTS\n"...)
	}
	if view == timeline.ViewAligned {
		// Chromium starts on the least BANDWIDTH. After one segment it switches for good, at any link speed, which refills its queue.
		lowest := &variants[len(variants)-1]
		lowest.Bandwidth, lowest.AverageBandwidth = 2, 2
	}
	for _, v := range variants {
		text = appendVariant(text, v, FormatFileName(c.GetWindowID(), view))
	}
	if view == timeline.ViewAligned {
		start := variants[len(variants)-1]
		start.Bandwidth, start.AverageBandwidth = 1, 1
		text = appendVariant(text, start, FormatFileName(c.GetWindowID(), timeline.ViewStart))
	} else if audio, exists := c.DescribeAudio(); exists {
		// Without RESOLUTION and a video codec, players do not take it for the lowest picture. Chromium's own would start on it.
		text = appendVariant(text, audio, FormatFileName(c.GetWindowID(), view))
	}
	return text
}

func appendVariant(text []byte, v timeline.Variant, fileName string) []byte {
	format := &v.Format
	if v.IsAudioOnly() {
		return fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d,CODECS=\"%s\",AVERAGE-BANDWIDTH=%d\n%s/%s\n", v.Bandwidth, format.AudioCodec, v.AverageBandwidth, v.Name, fileName)
	}
	text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%dx%d,FRAME-RATE=%.3f", v.Bandwidth, format.Width, format.Height, format.FrameRate)
	if format.VideoCodec != "" && format.AudioCodec != "" {
		text = fmt.Appendf(text, `,CODECS="%s,%s"`, format.VideoCodec, format.AudioCodec)
	} else if format.VideoCodec != "" {
		text = fmt.Appendf(text, `,CODECS="%s"`, format.VideoCodec)
	}
	if videoRange := format.GetVideoRange(); videoRange != "SDR" {
		text = append(append(text, ",VIDEO-RANGE="...), videoRange...)
	}
	if v.Label != v.Name {
		text = fmt.Appendf(text, `,NAME="%s"`, v.Label) // Not in RFC 8216; hls.js reads it.
	}
	return fmt.Appendf(text, ",AVERAGE-BANDWIDTH=%d\n%s/%s\n", v.AverageBandwidth, v.Name, fileName)
}
