package config

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"
)

// Size is a number of bytes, written as 1048576, 500MB or 2GiB.
type Size int64

// bitUnitPattern matches the units that ParseBytes would take for bytes, because it ignores case.
var bitUnitPattern = regexp.MustCompile(`[KMGT]i?b$`)

// UnmarshalYAML implements yaml.Unmarshaler.
func (s *Size) UnmarshalYAML(node *yaml.Node) error {
	const maxSize = 1 << 60
	byteCount, err := humanize.ParseBytes(node.Value)
	// ParseBytes drops commas, which would read 1,5GiB as 15GiB.
	if err != nil || byteCount > maxSize || strings.Contains(node.Value, ",") {
		return fmt.Errorf("line %d: size %q must be written like 1048576, 500MB or 1.5GiB", node.Line, node.Value)
	}
	if bitUnitPattern.MatchString(node.Value) {
		return fmt.Errorf("line %d: size %q is in bits; expected bytes, such as 100MB for 800Mb", node.Line, node.Value)
	}
	*s = Size(byteCount)
	return nil
}

// MarshalYAML implements yaml.Marshaler with the largest unit that is exact.
func (s Size) MarshalYAML() (any, error) {
	for index, unit := range []string{"TiB", "GiB", "MiB", "KiB"} {
		if factor := Size(1) << (40 - 10*index); s > 0 && s%factor == 0 {
			return fmt.Sprintf("%d%s", s/factor, unit), nil
		}
	}
	return int64(s), nil
}
