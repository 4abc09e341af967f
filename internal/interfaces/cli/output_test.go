package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestJSONOutputEscapesInvisibleCharactersWithoutChangingValues(t *testing.T) {
	t.Parallel()
	const text = "é<\n\x1b\x7f\u009b\u202e\U000e0041"
	var output strings.Builder
	require.NoError(t, writeJSON(&output, text))
	assert.Contains(t, output.String(), `é<\n\u001b\u007f\u009b\u202e\udb40\udc41`)
	var decoded string
	require.NoError(t, json.Unmarshal([]byte(output.String()), &decoded))
	assert.Equal(t, text, decoded)
}
