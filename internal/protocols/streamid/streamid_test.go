package streamid

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const streamKey = "live_Ab-9.~key"

// parseTemplate parses fields that are separated by "|", with the stream key for KEY.
func parseTemplate(template string) (ID, error) {
	return Parse(strings.Split(strings.ReplaceAll(template, "KEY", streamKey), "|")...)
}

func TestKeyIsTheFirstCandidate(t *testing.T) {
	for _, template := range []string{
		"KEY", "KEY|live|rtmp://host:1935/live", "|live/KEY|rtmp://host/live/KEY", "|live/KEY/", "|KEY", "||rtmps://[::1]:443/live/KEY",
		"/KEY/", "live//KEY", " KEY\r\n", "\tKEY\x00", "\u00a0KEY\u200b", `"KEY"`, "<KEY>", "KEY%20", "KEY+", "live%2FKEY", "live_Ab%2d9.%7Ekey", "KEY%",
		"mp4:KEY", "publish:KEY", "rtmp://host/live/KEY|live", "KEY?name=value", "KEY&name=value", "KEY name=value", "?key=KEY", "streamid=KEY",
		"#!::r=KEY", "#!::u=name,m=publish,r=live/KEY", "#!::u=KEY,bmd_uuid=0000-1111,bmd_name=Mixer", "#!::h=live/KEY,m=publish",
		"%23!::r=KEY,m=publish", "%2523!%253A%253Ar%253DKEY%252Cm%253Dpublish", "#!::r=KEY, m=Publish\n", "KEY?m=other",
		"KEY?takeover=false&bandwidthtest=0", "KEY|live/another_key",
	} {
		id, err := parseTemplate(template)
		require.NoError(t, err, template)
		require.Equal(t, streamKey, id.Candidates[0], template)
		require.Zero(t, id.Options, template)
	}
}

func TestKeyIsALaterCandidate(t *testing.T) {
	for _, template := range []string{"stream|live/KEY", "KEY/stream", "#!::r=live,u=KEY", "stream?key=KEY|live", "stream|live?token=KEY|rtmp://host/live?token=KEY"} {
		id, err := parseTemplate(template)
		require.NoError(t, err, template)
		require.Contains(t, id.Candidates, streamKey, template)
	}
}

func TestCandidatesAreBounded(t *testing.T) {
	id, err := Parse("a/b/c/d/e/f/g/h/h")
	require.NoError(t, err)
	require.Equal(t, []string{"h", "g", "f", "e", "d", "c"}, id.Candidates)
}

func TestOptionsAreFoundInEveryField(t *testing.T) {
	for name, expected := range map[string]Options{"takeover": {IsTakeover: true}, "bandwidthtest": {IsBandwidthTest: true}, "BandwidthTest": {IsBandwidthTest: true}} {
		for _, template := range []string{
			"KEY?NAME=true", "KEY?NAME", "KEY?NAME=1 ", "KEY?NAME=TRUE/", "KEY/?NAME=true", "KEY&NAME=true", "KEY ? NAME = true", "KEY?a=b&NAME=true&c=d",
			"KEY?a=b?NAME=true", "KEY%3FNAME%3Dtrue", "KEY|live?NAME=true", "|live/KEY?NAME=true", "NAME=true|live/KEY", "||rtmp://host/live/KEY?NAME=true",
			"#!::r=KEY?NAME=true,m=publish", "#!::r=KEY,NAME=true", "KEY?NAME=true|live?NAME=false",
		} {
			id, err := parseTemplate(strings.ReplaceAll(template, "NAME", name))
			require.NoError(t, err, template)
			require.Equal(t, expected, id.Options, template)
			require.Equal(t, streamKey, id.Candidates[0], template)
		}
		options, err := ParseOptions("a=b&" + name + "=true")
		require.NoError(t, err)
		require.Equal(t, expected, options)
	}
}

func TestKeyThatContainsAnOptionNameIsNoOption(t *testing.T) {
	for _, key := range []string{"takeover", "bandwidthtest", "my-takeover", "takeover-2"} {
		id, err := Parse(key, "live")
		require.NoError(t, err)
		require.Equal(t, ID{Candidates: []string{key, "live"}}, id)
	}
}

func TestInvalidIDsAreRefusedWithoutTheKey(t *testing.T) {
	for template, expected := range map[string]string{
		"KEY?bandwidthtest=ture": "bandwidthtest has an invalid value",
		"KEY?takeover=KEY":       "takeover has an invalid value",
		"#!::r=KEY,m=request":    "use HLS for playback",
		"%23!::m=request,r=KEY":  "use HLS for playback",
	} {
		id, err := parseTemplate(template)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), streamKey)
		require.Equal(t, []string{streamKey}, id.Candidates)
	}
}
