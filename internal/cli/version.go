package cli

import (
	"cmp"
	"fmt"
	"regexp"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// release is also read by the Makefile.
const release = "0.5.0"

// version is set by the Makefile, to the same value as in the package.
var version string

func getVersion() string {
	info, _ := debug.ReadBuildInfo()
	return cmp.Or(version, formatVersion(info))
}

// formatVersion appends what the go command has recorded about the commit, in the Makefile's notation. info may be nil.
func formatVersion(info *debug.BuildInfo) string {
	if info == nil {
		return release
	}
	if commit := pseudoVersionPattern.FindStringSubmatch(info.Main.Version); commit != nil {
		return release + "+git" + commit[1] + "." + commit[2]
	}
	return release
}

// pseudoVersionPattern matches the time and the hash in the module version of a commit without a tag.
var pseudoVersionPattern = regexp.MustCompile(`(\d{14})-([0-9a-f]{8})[0-9a-f]{4}`)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "sparecast %s %s %s/%s\n", getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
