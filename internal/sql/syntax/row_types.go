package syntax

import (
	"errors"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// ParseFunctionWithRowTypes is [ParseFunction] for a body that assigns to a field of a %ROWTYPE variable, which the
// parser accepts only for a record. Source has "record" for those types, so the result must not be executed.
func ParseFunctionWithRowTypes(definition string, statement *pg.CreateFunctionStmt) (*Procedure, error) {
	body, language := getFunctionBody(statement)
	start := strings.LastIndex(definition, body)
	if language != "plpgsql" || start < 0 {
		return nil, errors.New("the definition does not contain a PL/pgSQL body without escapes")
	}
	return parseWithRowTypes(body, func(replaced string) (*Procedure, error) {
		return parseBody(definition[:start]+replaced+definition[start+len(body):], replaced)
	})
}

func parseWithRowTypes(body string, parse func(body string) (*Procedure, error)) (*Procedure, error) {
	tokens, err := Scan(body)
	if err != nil {
		return nil, err
	}
	getText := func(index int) string { return body[tokens[index].Start:max(tokens[index].Start, tokens[index].End)] }
	var source strings.Builder
	copiedEnd, rowTypes := int32(0), map[string]string{}
	for index := 3; index < len(tokens); index++ {
		if tokens[index-1].Token != pg.Token_ASCII_37 || !strings.EqualFold(getText(index), "rowtype") {
			continue
		}
		first := index - 2
		for first > 2 && tokens[first-1].Token == pg.Token_ASCII_46 {
			first -= 2
		}
		if tokens[first].Start < copiedEnd || index+1 == len(tokens) || tokens[index+1].Token != pg.Token_ASCII_59 {
			continue
		}
		source.WriteString(body[copiedEnd:tokens[first].Start] + " record")
		copiedEnd = tokens[index].End
		rowTypes[strings.ToLower(strings.Trim(getText(first-1), `"`))] = body[tokens[first].Start:copiedEnd]
	}
	procedure, err := parse(source.String() + body[copiedEnd:])
	if err != nil {
		return nil, err
	}
	for index, variable := range procedure.Variables {
		if typeText, isRowType := rowTypes[strings.ToLower(variable.Name)]; isRowType && variable.Type == "" {
			procedure.Variables[index].Type = typeText
		}
	}
	return procedure, nil
}
