package parserprocess

import (
	"strings"
	"sync"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func assertParserWorks(t *testing.T) {
	tree, err := Parse("select 1 + 2")
	if assert.NoError(t, err) {
		sql, err := Deparse(tree.Stmts[0].Stmt)
		assert.NoError(t, err)
		assert.Equal(t, "SELECT 1 + 2", sql)
	}
}

// Each of these inputs ends a process that gives it to the library.
func TestCrashFailsOnlyItsCall(t *testing.T) {
	var calls sync.WaitGroup
	for name, crashParser := range map[string]func() error{
		"assertion": func() error {
			_, err := ParsePLpgSQL("CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql RETURN 1")
			return err
		},
		"stack overflow": func() error {
			_, err := Parse("SELECT 1" + strings.Repeat("+1", 1_000_000))
			return err
		},
		"memory": func() error {
			_, err := Parse("SELECT 1" + strings.Repeat(",1", 20_000_000))
			return err
		},
	} {
		calls.Go(func() { assert.ErrorIs(t, crashParser(), ErrCrashed, name) })
		calls.Go(func() { assertParserWorks(t) })
	}
	calls.Wait()
	assertParserWorks(t)
}

func TestKilledChildrenCauseNoError(t *testing.T) {
	assertParserWorks(t)
	for range maxCrashCount + 1 {
		for _, resource := range smallInputPool.AcquireAllIdle() {
			require.NoError(t, resource.Value().command.Process.Kill())
			resource.Release()
		}
		assertParserWorks(t)
	}
}

func TestResultsEqualThoseOfTheLibrary(t *testing.T) {
	words := []string{"SELECT", "1", "'é'", "a", "+", ",", "(", ")", "FROM", "WHERE", "'", ";", "$$", "--", "\n", "\xff"}
	rapid.Check(t, func(t *rapid.T) {
		sql := "SELECT " + strings.Join(rapid.SliceOfN(rapid.SampledFrom(words), 0, 6).Draw(t, "words"), " ")
		expectedTree, expectedError := pg.Parse(sql)
		tree, err := Parse(sql)
		if expectedError != nil {
			expected, isParserError := expectedError.(*parser.Error) //nolint:errorlint // The library does not wrap it.
			require.Error(t, err)
			if isParserError {
				require.Equal(t, expected, err)
			}
			return
		}
		require.NoError(t, err)
		require.True(t, proto.Equal(expectedTree, tree))
	})
}

func BenchmarkParse(b *testing.B) {
	const sql = "UPDATE accounts SET balance = balance + 250 WHERE id IN (4, 9)"
	for name, parse := range map[string]func(string) (*pg.ParseResult, error){"library": pg.Parse, "child": Parse} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := parse(sql)
				require.NoError(b, err)
			}
		})
	}
}
