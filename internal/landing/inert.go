package landing

import (
	"slices"

	"github.com/pgland/pgland/internal/execution"
)

// omitInertStatements replaces the slow statements that only display rows. Nobody
// sees those, and validating them would tie the landing to every row that they count.
func (l *Landing) omitInertStatements() error {
	file := *l.program.File
	file.Statements = slices.Clone(file.Statements)
	for index, statement := range file.Statements {
		if l.durations[index] > negligibleDuration && l.schema.IsInert(statement.SQL) {
			file.Statements[index].SQL, l.durations[index] = emptyStatement, 0
		}
	}
	if slices.Equal(file.Statements, l.program.File.Statements) {
		return nil
	}
	program, err := execution.NewProgram(&file, l.program.Catalog, l.program.BlindWrites)
	if err != nil {
		return err
	}
	l.program = program
	return program.UseSmallImages(l.request.Evidence.ReadableTables, l.request.AuthorResult)
}
