// Package strictyaml decodes YAML that users write, in which a mistyped key must be an error.
package strictyaml

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// ErrEmpty means that the input holds no document. The target is unchanged.
var ErrEmpty = errors.New("YAML input is empty")

// rewrites replace the decoder's messages that name Go types.
var rewrites = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	{regexp.MustCompile(`field (.*) not found in type \S+`), `unknown key "$1"`},
	{regexp.MustCompile("cannot unmarshal !!\\w+ `(.*)` into time.Duration"), `found "$1", expected a duration with a unit, such as 30s`},
	{regexp.MustCompile("cannot unmarshal !!str `(.*)` into (u?int|float)\\d*"), `found "$1", expected a number without quotes, separators or a unit`},
	{regexp.MustCompile("cannot unmarshal !!str `(.*)` into \\w+\\.[A-Z]\\w+"), `found "$1", expected keys, each followed by a colon and an ordinary space`},
}

// characterHints name what editors and web pages insert, for which the parser gives no cause or a wrong line.
var characterHints = []struct {
	pattern     *regexp.Regexp
	description string
}{
	{regexp.MustCompile("(?m)^```"), "a Markdown fence, which must be deleted"},
	{regexp.MustCompile(`(?m)^ *\t\s*[^\s#]`), "a tab in its indentation, expected spaces"},
	{regexp.MustCompile(`(?m)^[^#\n]*\x{a0}`), "a no-break space (U+00A0), expected an ordinary one"},
}

// Decode decodes exactly one document over target. Its errors name lines and keys, not Go's field names.
func Decode(data []byte, target any) error {
	err := decodeDocument(data, target)
	for _, hint := range characterHints {
		if match := hint.pattern.FindIndex(data); err != nil && match != nil {
			return fmt.Errorf("%w; line %d has %s", err, 1+bytes.Count(data[:match[0]], []byte("\n")), hint.description)
		}
	}
	return err
}

func decodeDocument(data []byte, target any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	err := decoder.Decode(target)
	if typeError, found := errors.AsType[*yaml.TypeError](err); found {
		message := strings.Join(typeError.Errors, "\n")
		for _, rewrite := range rewrites {
			message = rewrite.pattern.ReplaceAllString(message, rewrite.replacement)
		}
		return errors.New(message)
	} else if errors.Is(err, io.EOF) {
		return ErrEmpty
	} else if err != nil {
		return err
	}
	var next any
	if err := decoder.Decode(&next); next != nil || (err != nil && !errors.Is(err, io.EOF)) {
		return errors.New("found a second YAML document, expected one")
	}
	var document yaml.Node
	if err := yaml.Unmarshal(data, &document); err != nil {
		return err
	}
	return checkNumbers(document.Content[0], reflect.TypeOf(target).Elem())
}
