package strictyaml

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

var octalPattern = regexp.MustCompile(`^[-+]?0[0-9_]+$`)

// HasLeadingZero reports whether Go and YAML would read the integer text as octal.
func HasLeadingZero(text string) bool { return octalPattern.MatchString(text) }

// checkNumbers refuses what the decoder reads as another number without an error: it takes 064 for 52,
// and for an integer it takes 50.000 for 50 and 10.5 for 10. node has been decoded into a value of type target.
func checkNumbers(node *yaml.Node, target reflect.Type) error {
	if reflect.PointerTo(target).Implements(reflect.TypeFor[yaml.Unmarshaler]()) {
		return nil
	}
	var errs []error
	switch value := reflect.Zero(target); {
	case node.Alias != nil:
		return checkNumbers(node.Alias, target)
	case target.Kind() == reflect.Pointer:
		return checkNumbers(node, target.Elem())
	case target.Kind() == reflect.Slice:
		for _, element := range node.Content {
			errs = append(errs, checkNumbers(element, target.Elem()))
		}
	case target.Kind() == reflect.Struct && node.Kind == yaml.MappingNode:
		for index := 0; index < len(node.Content); index += 2 {
			for _, field := range reflect.VisibleFields(target) {
				if key, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); key == node.Content[index].Value {
					errs = append(errs, checkNumbers(node.Content[index+1], field.Type))
				}
			}
		}
	case !value.CanInt() && !value.CanUint() && !value.CanFloat():
	case HasLeadingZero(node.Value):
		return fmt.Errorf("line %d: %s has a leading zero, which YAML reads as octal; remove it", node.Line, node.Value)
	case !value.CanFloat() && node.ShortTag() == "!!float":
		var number float64
		if node.Decode(&number) != nil || number != math.Trunc(number) || !strings.ContainsAny(node.Value, "eE") {
			return fmt.Errorf("line %d: %s is not an integer; expected digits only, such as 3000", node.Line, node.Value)
		}
	}
	return errors.Join(errs...)
}
