package cli

import (
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// addConfigFlags declares --config and the override flags, and returns the function that loads the
// configuration after the flags have been parsed.
func addConfigFlags(command *cobra.Command) func() (config.Config, error) {
	flags := command.Flags()
	path := flags.String("config", os.Getenv("SPARECAST_CONFIG"), "configuration `file` (SPARECAST_CONFIG)")
	assignments := flags.StringArray("set", nil, "override one configuration key, as `key=value`; repeatable")
	keysByFlag := map[string]string{"name": "name", "zone": "zone", "data-dir": "data_directory", "log-level": "log.level"}
	for flag, key := range keysByFlag {
		flags.String(flag, "", "override the configuration key "+key)
	}
	flags.Bool("allow-plaintext", false, "permit unencrypted peer, etcd, worker and admin traffic off loopback")
	keysByFlag["allow-plaintext"] = "allow_plaintext"
	_ = command.RegisterFlagCompletionFunc("set", func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
		return strings.Fields(strings.Join(config.ListKeys(), "= ") + "="), cobra.ShellCompDirectiveNoSpace
	})
	return func() (config.Config, error) {
		overrides := *assignments
		for flag, key := range keysByFlag {
			if flags.Changed(flag) {
				overrides = append(overrides, key+"="+flags.Lookup(flag).Value.String())
			}
		}
		return config.Load(*path, os.Getenv, overrides)
	}
}
