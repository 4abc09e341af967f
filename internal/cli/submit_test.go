package cli

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

func TestInvalidLineIsQuotedInEveryEncoding(t *testing.T) {
	t.Parallel()
	utf16Source, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("SELECT 1;\r\nUPDAT é\r\n")
	require.NoError(t, err)
	for _, source := range []string{"SELECT 1;\nUPDAT é", "SELECT 1;\rUPDAT é\r", utf16Source} {
		failure := &client.Error{Problem: model.Problem{Code: model.ErrorInvalidFile, Detail: "syntax error", Line: 2}}
		assert.EqualError(t, addFileLocation(&cobra.Command{}, failure, "fix.sql", source), "fix.sql:2: syntax error\n2 | UPDAT é")
	}
}
