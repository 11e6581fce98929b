package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/channel/timeline"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

// escapeText keeps control characters in text from publishers and workers away from the terminal.
func escapeText(text string) string {
	if strings.ContainsFunc(text, unicode.IsControl) {
		return strconv.Quote(text)
	}
	return text
}

func describeChannelState(channel admin.Channel) string {
	switch {
	case channel.Disabled:
		return "disabled"
	case channel.Live:
		return "live"
	}
	return "offline"
}

func printChannelList(w io.Writer, page admin.ChannelPage) {
	fmt.Fprintln(w, "CHANNEL\tSTATE\tVIEWERS\tPRIORITY\tPROTECTED")
	slices.SortFunc(page.Channels, func(a, b admin.Channel) int { return channel.CompareNames(a.Name, b.Name) })
	for _, channel := range page.Channels {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%t\n", channel.Name, describeChannelState(channel), channel.Viewers, channel.Priority, channel.Protected)
	}
}

func printChannel(w io.Writer, channel admin.Channel) {
	printChannelWithState(w, channel, describeChannelState(channel))
}

func printChannelWithState(w io.Writer, channel admin.Channel, state string) {
	fmt.Fprintf(w, "Channel\t%s\nState\t%s\nViewers\t%d\nPriority\t%d\nProtected\t%t\n",
		channel.Name, state, channel.Viewers, channel.Priority, channel.Protected)
	if channel.LatencyMode != "" { // Servers of release 0.3 have none.
		fmt.Fprintf(w, "Latency mode\t%s\n", escapeText(string(channel.LatencyMode)))
		fmt.Fprintf(w, "Record\t%t\nPlayback policy\t%s\nLadder\t%s\n", channel.Record, escapeText(string(channel.PlaybackPolicy)), escapeText(channel.Ladder))
	}
	if !channel.StartedAt.IsZero() {
		fmt.Fprintf(w, "Started\t%s\nThumbnail\t%s\n", channel.StartedAt.Format(time.RFC3339), escapeText(channel.ThumbnailURL))
	}
	if channel.MaxBitrate > 0 {
		fmt.Fprintf(w, "Max bitrate\t%.2f Mbit/s\n", float64(channel.MaxBitrate)/1e6)
	}
	if channel.StreamKey != "" {
		fmt.Fprintf(w, "Stream key\t%s (shown only now)\n", channel.StreamKey)
	}
	if channel.SRTPassphrase != "" {
		fmt.Fprintf(w, "SRT passphrase\t%s (shown only now)\n", channel.SRTPassphrase)
	}
}

func printChannelDetail(w io.Writer, detail admin.ChannelDetail) {
	state, inputLabel, warningLabel := describeChannelState(detail.Channel), "Input", "Warning"
	switch {
	case !detail.Live:
		inputLabel, warningLabel = "Last input", "Last warning"
	case detail.SegmentsError != "":
		state = "unknown"
	case detail.SilenceSeconds > 0:
		state = "live, no input"
	}
	if detail.Live && detail.BroadcastLadder != "" && detail.BroadcastLadder != detail.Ladder {
		detail.Ladder = fmt.Sprintf("%s; next broadcast: %s", detail.BroadcastLadder, detail.Ladder)
	}
	printChannelWithState(w, detail.Channel, state)
	if detail.EndReason != "" {
		fmt.Fprintf(w, "Ended\t%s\n", escapeText(detail.EndReason))
	}
	if detail.StandbyCount > 0 {
		fmt.Fprintf(w, "Standbys\t%d, not shown to viewers; add ?takeover=true to the stream key to replace the live publisher\n", detail.StandbyCount)
	}
	if detail.SilenceSeconds > 0 {
		fmt.Fprintf(w, "Warning\tno segment has arrived for %d s; the broadcast ends unless the publisher returns\n", detail.SilenceSeconds)
	}
	if input := detail.Input; input != nil {
		var speed, bound string
		if rate := input.SlowArrivalRate; rate > 0 {
			speed = fmt.Sprintf(" at %.2f of real time (%.3g fps arrive)", rate, rate*input.FrameRate)
		}
		if input.IsKeyframeIntervalMinimum {
			bound = "at least "
		}
		fmt.Fprintf(w, "%s\t%s to %s: %s %dx%d, %.4g fps%s, audio %s, %.2f Mbit/s, keyframe interval %s%.3g s\n",
			inputLabel, input.Protocol, input.Server, input.VideoCodec, input.Width, input.Height, input.FrameRate, speed,
			cmp.Or(input.AudioCodec, "none"), float64(input.Bitrate)/1e6, bound, input.KeyframeIntervalSeconds)
		for _, warning := range input.Warnings {
			fmt.Fprintf(w, "%s\t%s\n", warningLabel, escapeText(warning))
		}
	}
	if disconnect := detail.LastDisconnect; disconnect != nil {
		var remark string
		if disconnect.Broadcast != "" && detail.Broadcast != "" && disconnect.Broadcast != detail.Broadcast {
			remark = ", of an earlier broadcast"
		}
		fmt.Fprintf(w, "Last disconnect\t%s%s: %s\n", disconnect.Time.Format(time.RFC3339), remark, escapeText(disconnect.Reason))
	}
	if detail.SegmentsError != "" {
		fmt.Fprintf(w, "Segments\tunavailable: %s\n", escapeText(detail.SegmentsError))
	}
	if len(detail.Segments) > 0 {
		fmt.Fprint(w, "\nSEQUENCE\tDURATION\tRENDITIONS\n")
	}
	for _, segment := range detail.Segments {
		fmt.Fprintf(w, "%d\t%.2f s", segment.Sequence, segment.DurationSeconds)
		for _, entry := range segment.Renditions {
			fmt.Fprintf(w, "\t%s %s", entry.Name, describeEntry(entry))
		}
		fmt.Fprintln(w)
	}
}

func printChannelHistory(w io.Writer, history admin.ChannelHistory) {
	fmt.Fprintln(w, "FIRST\tLAST\tSEQUENCE\tCOUNT\tRENDITION\tOUTCOME")
	for _, run := range history.Runs {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\t%s\n", run.FirstTime.Format(time.RFC3339), run.LastTime.Format(time.RFC3339),
			run.FirstSequence, run.Count, run.Name, describeEntry(run.EntryDescription))
	}
	for _, run := range history.Unrecorded {
		fmt.Fprintf(w, "\n%s to %s, %s: %s\n", run.After.Format(time.RFC3339), run.Before.Format(time.RFC3339), run.Name, run.Description)
	}
	if history.SegmentsError != "" {
		fmt.Fprintln(w, "\nThe newest segments may be missing: the channel's shard has no owner that answers.")
	}
	if len(history.MissingServers) > 0 {
		fmt.Fprintf(w, "\nPeriods may be missing: no answer from %s.\n", strings.Join(history.MissingServers, ", "))
	}
}

func describeEntry(entry timeline.EntryDescription) string {
	if entry.Reason != "" {
		return fmt.Sprintf("gap (%s; plays %s)", entry.Reason, entry.Fallback)
	}
	return strings.ReplaceAll(entry.State, "_", " ")
}
