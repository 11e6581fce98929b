package strictyaml

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type numberSettings struct {
	Name    string        `yaml:"name"`
	Share   *float64      `yaml:"share"`
	Timeout time.Duration `yaml:"timeout"`
	Items   []struct {
		Count int `yaml:"count"`
	} `yaml:"items"`
}

func TestAmbiguousNumbersAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"items: [{count: 50.000}]": "line 1: 50.000 is not an integer",
		"items: [{count: 10.5}]":   "line 1: 10.5 is not an integer",
		"items:\n- count: 064":     "line 2: 064 has a leading zero",
		"share: 030":               "line 1: 030 has a leading zero",
		`share: "0.8"`:             `line 1: found "0.8", expected a number without quotes`,
		"timeout: 120":             `line 1: found "120", expected a duration with a unit`,
	} {
		require.ErrorContains(t, Decode([]byte(text), new(numberSettings)), expected)
	}
	var settings numberSettings
	require.NoError(t, Decode([]byte("name: 007\nshare: 0.5\nitems: [{count: 3.4e6}, {count: 50_000}, {count: 0}]"), &settings))
	require.Equal(t, "007", settings.Name)
	require.Equal(t, []int{3_400_000, 50_000, 0}, []int{settings.Items[0].Count, settings.Items[1].Count, settings.Items[2].Count})
}

func TestErrorNamesAPastedCharacter(t *testing.T) {
	for text, expected := range map[string]string{
		"```yaml\nname: a\n```":              "line 1 has a Markdown fence",
		"name: a\nitems:\n\t- count: 1":      "line 3 has a tab",
		"# a\u00a0b\nname: a\nshare:\u00a01": "line 3 has a no-break space",
	} {
		require.ErrorContains(t, Decode([]byte(text), new(numberSettings)), expected)
	}
	require.NoError(t, Decode([]byte("name: a\u00a0b"), new(numberSettings)))
}
