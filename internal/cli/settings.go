package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/operations/admin"
)

func newSettingsCommand() *cobra.Command {
	return newCommandGroup("settings", "Show or change cluster-wide settings, without a restart",
		newOperatorCommand(&cobra.Command{Use: "get", Aliases: []string{"list", "show"}, Short: "Show the settings in effect", Args: cobra.NoArgs},
			func(ctx context.Context, client *admin.Client, _ []string) (admin.Settings, error) {
				return client.GetSettings(ctx)
			}, printSettings),
		newOperatorCommand(&cobra.Command{
			Use: "set KEY=VALUE...", Short: "Override keys of the configuration on all servers", Args: cobra.MinimumNArgs(1),
			Long:    "Overrides keys of the configuration on all servers, also after their restart. The value 'default' ends that.",
			Example: "  sparecast settings set retention=5m webhook.url=https://site.example/events\n  sparecast settings set retention=default",
		}, updateSettings, printSettings),
	)
}

func updateSettings(ctx context.Context, client *admin.Client, assignments []string) (admin.Settings, error) {
	update := registry.Settings{}
	for _, assignment := range assignments {
		key, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return nil, fmt.Errorf("argument %q must have the form KEY=VALUE", assignment)
		}
		update[key] = value
	}
	return client.UpdateSettings(ctx, update)
}

func printSettings(w io.Writer, settings admin.Settings) {
	fmt.Fprintln(w, "KEY\tVALUE\tSOURCE")
	values, _ := settings.FlattenKeys() // A server repeats no key.
	for _, key := range slices.Sorted(maps.Keys(values)) {
		source := "configuration"
		if settings.IsOverridden(key) {
			source = "API"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", escapeText(key), escapeText(values[key]), source)
	}
}
