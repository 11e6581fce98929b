package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func TestInputShowsASlowRateAndAMinimumKeyframeInterval(t *testing.T) {
	var detail admin.ChannelDetail
	detail.Input = &channel.InputStatus{KeyframeIntervalSeconds: 4.5, IsKeyframeIntervalMinimum: true, SlowArrivalRate: 0.6}
	detail.Input.FrameRate = 30
	var text strings.Builder
	printChannelDetail(&text, detail)
	require.Regexp(t, `30 fps at 0.60 of real time \(18 fps arrive\), .* keyframe interval at least 4.5 s`, text.String())
}

func TestChannelDetailSeparatesThePastFromThePresent(t *testing.T) {
	for pattern, change := range map[string]func(*admin.ChannelDetail){
		`State\tlive\n.*\nInput\t.*\nWarning\tlong GOP\n.*Z, of an earlier broadcast: clean end`: func(*admin.ChannelDetail) {},
		`State\toffline\n.*\nEnded\tunknown\nLast input\t.*\nLast warning\tlong GOP`:             func(d *admin.ChannelDetail) { d.Live, d.EndReason = false, "unknown" },
		`State\tunknown\n.*Z: clean end`: func(d *admin.ChannelDetail) { d.Broadcast, d.SegmentsError = "", "no owner" },
		`State\tlive, no input\n`:        func(d *admin.ChannelDetail) { d.SilenceSeconds = 12 },
	} {
		detail := admin.ChannelDetail{Channel: admin.Channel{Live: true}, Broadcast: "second"}
		detail.Input = &channel.InputStatus{Warnings: []string{"long GOP"}}
		detail.LastDisconnect = &channel.Disconnect{Broadcast: "first", Reason: "clean end"}
		change(&detail)
		var text strings.Builder
		printChannelDetail(&text, detail)
		require.Regexp(t, "(?s)"+pattern, text.String())
	}
}
