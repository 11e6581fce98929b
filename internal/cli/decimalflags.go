package cli

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pocket-arena/sparecast/internal/platform/strictyaml"
)

// decimalValue is an integer flag that refuses 010, which pflag would read as 8.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	if strictyaml.HasLeadingZero(text) {
		return errors.New("a leading zero would mean octal; remove it")
	}
	return v.Value.Set(text)
}

// refuseOctalFlags applies decimalValue to the integer flags of command and its subcommands.
func refuseOctalFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if kind := strings.TrimPrefix(flag.Value.Type(), "u"); kind == "int" || kind == "int64" {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		refuseOctalFlags(subcommand)
	}
}
