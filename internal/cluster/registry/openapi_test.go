package registry

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOpenAPIStatesTheValidatedLimits(t *testing.T) {
	document, err := os.ReadFile("../../../api/openapi.yaml")
	require.NoError(t, err)
	for _, schema := range []string{
		fmt.Sprintf("stream_key: {type: string, pattern: '%s'", streamKeyPattern),
		fmt.Sprintf("viewers: {type: integer, minimum: 0, maximum: %d,", maxViewerCount),
		fmt.Sprintf("additionalProperties: {type: integer, minimum: 0, maximum: %d}", maxViewerCount),
		fmt.Sprintf("priority: {type: integer, minimum: %d, maximum: %d,", -maxPriority, maxPriority),
	} {
		isDocumented := strings.Contains(string(document), schema)
		assert.True(t, isDocumented, "api/openapi.yaml lacks %q", schema)
	}
}
