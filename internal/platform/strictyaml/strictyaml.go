// Package strictyaml decodes YAML that users write, in which a mistyped key must be an error.
package strictyaml

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// ErrEmpty means that the input holds no document. The target is unchanged.
var ErrEmpty = errors.New("YAML input is empty")

var unknownKeyPattern = regexp.MustCompile(`field (.*) not found in type \S+`)

// Decode decodes exactly one document over target. Its errors name lines and keys, not Go's field names.
func Decode(data []byte, target any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	err := decoder.Decode(target)
	if typeError, found := errors.AsType[*yaml.TypeError](err); found {
		return errors.New(unknownKeyPattern.ReplaceAllString(strings.Join(typeError.Errors, "\n"), `unknown key "$1"`))
	} else if errors.Is(err, io.EOF) {
		return ErrEmpty
	} else if err != nil {
		return err
	}
	var next any
	if err := decoder.Decode(&next); next != nil || (err != nil && !errors.Is(err, io.EOF)) {
		return errors.New("found a second YAML document, expected one")
	}
	return nil
}
