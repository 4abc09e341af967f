package proxy

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/generate/recording/record"
)

// literalSettings are those under which PostgreSQL converts a literal, when it parses a statement.
var literalSettings = []string{"timezone", "timezone_abbreviations", "datestyle", "intervalstyle", "lc_monetary", "array_nulls"}

// sessionState is the result of pgland.read_session_state.
type sessionState struct {
	Settings        map[string]string      `json:"settings"`
	TemporaryTables record.TemporaryTables `json:"temporary_tables"`
	// TemporarySchemaOID is 0 until the session creates a temporary object.
	TemporarySchemaOID uint32   `json:"temporary_schema_oid"`
	Cursors            []string `json:"cursors"`
	// ScanCount increases with each scan of a table or an index that is no catalog.
	ScanCount int64 `json:"scan_count"`
	// WriteCount increases with each row that the session writes, and each table that it opens for writing.
	WriteCount int64 `json:"write_count"`
}

func (s *session) trackSettings(names []string) {
	for _, name := range names {
		if name = strings.ToLower(name); !record.IsCustomSetting(name) || slices.Contains(s.settingNames, name) {
			continue
		}
		// The role may not read some settings of extensions.
		if _, err := s.recorder.selectChangedSettings(map[string]string{name: ""}); !isStatementError(err) {
			s.settingNames = append(s.settingNames, name)
		}
	}
}

func (s *session) readState() (state sessionState, err error) {
	names, err := json.Marshal(s.settingNames)
	if err != nil {
		return state, err
	}
	row, err := s.server.queryRow("SELECT pgland.read_session_state($1)", nil, nil, [][]byte{names})
	if err != nil {
		return state, err
	}
	return state, json.Unmarshal([]byte(*row[0]), &state)
}

// setFinalState completes entry, whose statement has run.
func (s *session) setFinalState(entry *record.Entry, final sessionState) (err error) {
	s.temporarySchemaOID = final.TemporarySchemaOID
	entry.FinalTemporaryTables = final.TemporaryTables
	entry.FinalSettings, err = s.recorder.selectChangedSettings(final.Settings)
	return err
}

// readCommittedTables returns the session's temporary tables just after a commit. It uses the
// helper, because a query in the client's session would begin the client's next transaction.
func (s *session) readCommittedTables() (tables record.TemporaryTables, err error) {
	if s.temporarySchemaOID == 0 {
		return nil, nil
	}
	err = s.recorder.useHelper(nil, func() error {
		rows, err := s.recorder.helper.query(fmt.Sprintf("SELECT pgland.list_temporary_tables(%d)", s.temporarySchemaOID))
		if err != nil {
			return err
		}
		return json.Unmarshal([]byte(*rows[0][0]), &tables)
	})
	if err != nil {
		s.recorder.end(fmt.Errorf("a transaction could not be recorded: %w", err))
	}
	return tables, s.recorder.Err()
}

// readParseSettings remembers the settings under which the client has just prepared the statement with this name.
func (s *session) readParseSettings(name string) error {
	statement := s.statements[name]
	if !statement.DependsOnParseSettings {
		return nil
	}
	state, err := s.readState()
	statement.parseSettings = state.Settings
	return err
}

// findParseProblem is not empty if a literal of the statement had another meaning when it was prepared.
func (p *portal) findParseProblem() string {
	for _, name := range literalSettings {
		if p.parseSettings != nil && p.parseSettings[name] != p.inspection.Settings[name] {
			return fmt.Sprintf("it was prepared under another value of %s, on which its literals can depend; prepare it again, or use parameters", name)
		}
	}
	return ""
}

// forgetClosedCursors keeps only the cursors that state has. A function can then use the name of another.
func (s *session) forgetClosedCursors(state sessionState) {
	maps.DeleteFunc(s.isCursorHeld, func(name string, _ bool) bool { return !slices.Contains(state.Cursors, name) })
}
