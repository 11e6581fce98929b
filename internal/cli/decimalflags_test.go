package cli

import "testing"

func TestIntegerFlagsRefuseALeadingZero(t *testing.T) {
	t.Chdir(t.TempDir())
	requireFailure(t, "init --encoder ffmpeg --server a=h --shards 064", "leading zero")
	requireFailure(t, "channel create news --priority -010", "leading zero")
}
