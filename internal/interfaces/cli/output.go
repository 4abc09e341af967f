package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"unicode"
	"unicode/utf16"

	"github.com/spf13/cobra"
)

// isJSONOutput reports whether the command was given --json.
func isJSONOutput(command *cobra.Command) bool {
	enabled, _ := command.Flags().GetBool("json")
	return enabled
}

// printResult prints value as JSON if the command was given --json, and calls
// writeText otherwise.
func printResult(command *cobra.Command, value any, writeText func(output io.Writer)) error {
	if isJSONOutput(command) {
		return writeJSON(command.OutOrStdout(), value)
	}
	writeText(command.OutOrStdout())
	return nil
}

// writeJSON writes one line. encoding/json leaves C1 controls and bidirectional
// overrides as they are, so they are escaped here for the reader's terminal.
func writeJSON(output io.Writer, value any) error {
	var encoded, escaped strings.Builder
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	for _, character := range encoded.String() {
		if character == '\n' || unicode.IsGraphic(character) {
			escaped.WriteRune(character)
			continue
		}
		for _, codeUnit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&escaped, `\u%04x`, codeUnit)
		}
	}
	_, err := io.WriteString(output, escaped.String())
	return err
}
