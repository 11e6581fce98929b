package scenario

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const validText = header + `channels: [{name: c, count: 3}]
workers: [{name: w, count: 5}]
events: [{at: 1s, action: kill, target: w}]
`

func TestParseNamesTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{validText, "", "file is empty"},
		{"load: 0.8", "", "load is required"},
		{"load: 0.8", "load: .nan", "got NaN"},
		{"2m", "120", `line 1: "120" is not a duration`},
		{"count: 3", "cuont: 3", `line 3: unknown key "cuont"`},
		{"count: 3", "count: 3.000", `"3.000" is not an integer`},
		{"count: 3", "count: 3, source: 4k", `channels[0].source is "4k"`},
		{"count: 5", "count: 5, speed: [2, 1]", "workers[0].speed is [2, 1]"},
		{"count: 5", "count: 5, speed: [1, 2, 3]", "expected a number or [min, max]"},
		{"name: w", "name: c", `name "c" is reserved or already used`},
		{"target: w", "target: x", `events[0].target is "x"`},
		{"kill", "wipe", `action "wipe" does not apply to workers`},
		{"kill", "pause", "duration is required for action pause"},
		{"kill", "slow", "factor is required"},
		{"at: 1s", "at: 3m", "events[0].at is 3m0s"},
		{"at: 1s", "at: 1s, repeat_count: 2", "period is required"},
		{"target: w", "target: job_server, fraction: 0.5", "fraction and ramp do not apply"},
		{"events:", "---\nevents:", "second YAML document"},
	} {
		_, err := Parse([]byte(strings.Replace(validText, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestParseAcceptsWindowsFiles(t *testing.T) {
	expected, err := Parse([]byte(validText))
	require.NoError(t, err)
	actual, err := Parse([]byte("\ufeff" + strings.ReplaceAll(validText, "\n", "\r\n")))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
