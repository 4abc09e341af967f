package landing_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// PostgreSQL cannot be interrupted while it parses a literal.
func TestLargeCopyLandsInOrderWithoutALongStatement(t *testing.T) {
	f := newFixture(t, `CREATE TABLE prices (position serial, id int, description varchar(500));`)
	var source strings.Builder
	source.WriteString("COPY prices (id, description) FROM STDIN;\n")
	for id := 1; id <= 4000; id++ {
		fmt.Fprintf(&source, "%d\t%s\n", id, strings.Repeat(`x"`, id%250))
	}
	request := f.prepare(source.String() + "\\.\n")
	for _, statement := range request.File.Statements {
		assert.Less(t, len(statement.SQL), 256<<10)
	}
	f.requireLanded(request)
	assert.Equal(t, "(4000,1)", f.queryText(`SELECT (count(*), count(DISTINCT position - id)) FROM prices WHERE description = repeat('x"', id % 250)`))
}
