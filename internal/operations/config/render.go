package config

import (
	"bytes"
	_ "embed"
	"fmt"
	"regexp"

	"go.yaml.in/yaml/v3"
)

//go:embed sparecast.yaml
var defaultFile []byte

var topLevelCommentPattern = regexp.MustCompile(`(?m)^([^#\n].*)\n#`)

// Render returns the configuration as a file with the comments of sparecast.yaml.
func (c Config) Render() ([]byte, error) {
	var template, values yaml.Node
	if err := yaml.Unmarshal(defaultFile, &template); err != nil {
		return nil, fmt.Errorf("parse default configuration: %w", err)
	}
	if err := values.Encode(c); err != nil {
		return nil, fmt.Errorf("encode configuration: %w", err)
	}
	replaceValues(template.Content[0], &values)
	var output bytes.Buffer
	encoder := yaml.NewEncoder(&output)
	encoder.SetIndent(2)
	if err := encoder.Encode(&template); err != nil {
		return nil, fmt.Errorf("encode configuration: %w", err)
	}
	// The encoder drops blank lines.
	return topLevelCommentPattern.ReplaceAll(output.Bytes(), []byte("$1\n\n#")), nil
}

// replaceValues requires mappings with the same keys in the same order. Comments belong to key nodes.
func replaceValues(template, values *yaml.Node) {
	for index := 1; index < len(template.Content); index += 2 {
		if template.Content[index].Kind == yaml.MappingNode {
			replaceValues(template.Content[index], values.Content[index])
		} else {
			template.Content[index] = values.Content[index]
		}
	}
}
