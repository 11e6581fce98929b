package scenario

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Duration is a time.Duration in Go syntax.
type Duration time.Duration

// UnmarshalYAML implements yaml.Unmarshaler.
func (d *Duration) UnmarshalYAML(node *yaml.Node) error {
	value, err := time.ParseDuration(node.Value)
	if err != nil {
		return fmt.Errorf("line %d: %q is not a duration; expected a number with a unit, such as 250ms, 4s or 2m", node.Line, node.Value)
	}
	*d = Duration(value)
	return nil
}

func (d Duration) String() string { return time.Duration(d).String() }

// Integer is a decimal integer. The YAML decoder alone would read 3.000 as 3 and 0100 as 64.
type Integer int

// UnmarshalYAML implements yaml.Unmarshaler.
func (i *Integer) UnmarshalYAML(node *yaml.Node) error {
	value, err := strconv.Atoi(strings.ReplaceAll(node.Value, "_", ""))
	if err != nil {
		return fmt.Errorf("line %d: %q is not an integer; expected digits only, such as 3000", node.Line, node.Value)
	}
	*i = Integer(value)
	return nil
}

// Range is a uniform distribution, written as a number or as [min, max].
type Range struct{ Min, Max float64 }

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *Range) UnmarshalYAML(node *yaml.Node) error {
	bounds := []string{node.Value, node.Value}
	if node.Kind == yaml.ScalarNode || (node.Decode(&bounds) == nil && len(bounds) == 2) {
		// The YAML decoder would read 030 as 24.
		minimum, minimumErr := strconv.ParseFloat(bounds[0], 64)
		maximum, maximumErr := strconv.ParseFloat(bounds[1], 64)
		if *r = (Range{minimum, maximum}); minimumErr == nil && maximumErr == nil {
			return nil
		}
	}
	return fmt.Errorf("line %d, column %d: expected a number or [min, max], such as 1.5 or [0.6, 1.4]", node.Line, node.Column)
}

func (r Range) draw(random *rand.Rand) float64 { return r.Min + random.Float64()*(r.Max-r.Min) }
