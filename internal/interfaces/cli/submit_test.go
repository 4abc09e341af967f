package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/pgland/pgland/model"
)

func TestInvalidLineIsQuotedInEveryEncoding(t *testing.T) {
	t.Parallel()
	utf16Source, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("SELECT 1;\r\nUPDAT é\r\n")
	require.NoError(t, err)
	for _, source := range []string{"SELECT 1;\nUPDAT é", "SELECT 1;\rUPDAT é\r", utf16Source} {
		loaded, err := loadSource("-", strings.NewReader(source), nil)
		require.NoError(t, err)
		problem := &model.Problem{Code: model.ErrorInvalidFile, Detail: "syntax error", Line: 2}
		loaded.locateErrors(problem, true)
		assert.EqualError(t, problem, "<stdin>:2: syntax error\n2 | UPDAT é")
	}
}

func TestErrorsAreLocatedInTheScriptAndItsDataFiles(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(path, []byte("\ufeff1,a\r\n2;b"), 0o600))
	script := "SELECT :'text';\n\\copy t FROM '" + path + "' CSV\nUPDAT t;\n"
	loaded, err := loadSource("-", strings.NewReader(script), []string{"text=two\nlines"})
	require.NoError(t, err)
	assert.Equal(t, "SELECT 'two\nlines';\nCOPY t FROM STDIN CSV;\n1,a\r\n2;b\n\\.\nUPDAT t;\n", loaded.script.Text)
	problem := &model.Problem{Code: model.ErrorInvalidFile, Detail: "one field", Line: 5, OtherErrors: []model.LineMessage{{Line: 7, Message: "syntax error"}}}
	loaded.locateErrors(problem, true)
	assert.Equal(t, path+":2: one field\n2 | 2;b\n<stdin>:3: syntax error\n3 | UPDAT t;", problem.Detail)

	require.NoError(t, os.WriteFile(path, []byte("1,a\n2,caf\xe9\n"), 0o600))
	_, err = loadSource("-", strings.NewReader(script), nil)
	assert.ErrorContains(t, err, "<stdin>:2: "+path+":2: the line is not valid UTF-8")
}
