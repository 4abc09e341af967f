package undo

// A row that an INSERT trigger gave now() cannot show whether an update sets that time or keeps it. This
// file recognizes the one form of trigger that must set it: an unconditional one that ends with the assignment.

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

var clockCalls = []string{"now ( )", "current_timestamp", "localtimestamp", "current_date", "clock_timestamp ( )", "statement_timestamp ( )", "transaction_timestamp ( )"}

// findClockTrigger returns a trigger that sets column from the clock in every update of t, and after which no trigger can assign it, or nil.
func (t *table) findClockTrigger(column string) *trigger {
	index := slices.IndexFunc(t.triggers, func(current trigger) bool {
		return current.TableOID == t.OID && current.clockColumn == column &&
			!slices.ContainsFunc(t.triggers, func(other trigger) bool { return other.Name > current.Name && other.canAssignColumn(column) })
	})
	if index < 0 || !t.isTime(column) {
		return nil
	}
	return &t.triggers[index]
}

// findClockColumn returns X if body ends with "NEW.X := now(); RETURN NEW; END" and can end in no other way. Otherwise it returns "".
func findClockColumn(body string) string {
	tokens, err := syntax.Scan(body)
	if err != nil {
		return ""
	}
	// statements has the words between two semicolons.
	statements := [][]string{nil}
	exitCount := 0
	previousWord := ""
	for _, token := range tokens {
		word := body[token.Start:max(token.Start, token.End)]
		if !strings.HasPrefix(word, `"`) {
			word = strings.ToLower(word)
		}
		if word == "return" || word == "exit" || word == "exception" && previousWord != "raise" {
			exitCount++
		}
		previousWord = word
		if token.Token == pg.Token_ASCII_59 {
			statements = append(statements, nil)
		} else {
			statements[len(statements)-1] = append(statements[len(statements)-1], word)
		}
	}
	statements = slices.DeleteFunc(statements, func(words []string) bool { return len(words) == 0 })
	count := len(statements)
	if exitCount != 1 || count < 3 || !slices.Equal(statements[count-1], []string{"end"}) || !slices.Equal(statements[count-2], []string{"return", "new"}) {
		return ""
	}
	words := statements[count-3]
	if words[0] == "begin" {
		words = words[1:]
	}
	if len(words) < 5 || words[0] != "new" || words[1] != "." || words[3] != ":=" && words[3] != "=" || !slices.Contains(clockCalls, strings.Join(words[4:], " ")) {
		return ""
	}
	return strings.ReplaceAll(strings.TrimSuffix(strings.TrimPrefix(words[2], `"`), `"`), `""`, `"`)
}

// formatClockTriggerTest returns a format for formatColumns that is true if column still has its clock trigger when the file runs.
func (t *table) formatClockTriggerTest(column string) string {
	found := t.findClockTrigger(column)
	if found == nil {
		return "false"
	}
	return fmt.Sprintf("EXISTS (SELECT FROM pg_catalog.pg_trigger g JOIN pg_catalog.pg_proc p ON p.oid = tgfoid WHERE tgrelid = {table}::regclass AND %s = '%s')",
		triggerSignatureSQL, found.Signature)
}

// triggerSignatureSQL hashes the definition of the trigger g and of its function p.
const triggerSignatureSQL = `encode(sha256(convert_to(concat_ws(':', tgtype, tgenabled, tgattr, tgqual IS NULL, tgargs, prosrc), getdatabaseencoding())), 'hex')`

// listClockTriggerTests returns the SQL of formatClockTriggerTest for each column that has such a trigger.
func (t *table) listClockTriggerTests() map[string]string {
	tests := map[string]string{}
	for _, column := range t.listUngeneratedColumns() {
		if t.findClockTrigger(column) != nil {
			tests[column] = t.formatColumns([]string{column}, "", t.formatClockTriggerTest(column))
		}
	}
	return tests
}

// setClockColumn sets that field of a trigger that fires before every update.
func (t *trigger) setClockColumn() {
	if t.Source == "moddatetime" && t.IsInC {
		t.clockColumn = strings.TrimSuffix(t.Arguments, `\000`)
	} else if !t.IsInC {
		t.clockColumn = findClockColumn(t.Source)
	}
}
