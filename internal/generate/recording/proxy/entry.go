package proxy

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/internal/generate/recording/record"
	"github.com/pgland/pgland/internal/sql/proposal"
)

// recordedSettings change the meaning of SQL or the text of a value. Each
// session adds the custom settings that it names, and any other that it sets.
var recordedSettings = []string{
	"search_path", "timezone", "datestyle", "intervalstyle", "extra_float_digits", "bytea_output", "lc_monetary", "lc_numeric", "lc_time",
	"array_nulls", "transform_null_equals", "default_text_search_config", "role", "client_encoding", "standard_conforming_strings",
}

// voidOID is that of the type void.
const voidOID = 2278

// harmlessFunctions are volatile, but return the same value every time.
var harmlessFunctions = []string{"pg_sleep", "set_config", "pg_advisory_xact_lock"}

// inspection is the result of pgland.inspect_statement.
type inspection struct {
	// MayWrite is true if the statement calls a user's volatile function.
	MayWrite bool `json:"may_write"`
	// ReadsData is false for a query of only catalogs and built-in functions.
	ReadsData        bool   `json:"reads_data"`
	VolatileFunction string `json:"volatile_function"`
	// HasOrderedSource is true if the statement names a set-returning function, or a view with one, with ORDER BY or with a set operation.
	HasOrderedSource bool   `json:"has_ordered_source"`
	Isolation        string `json:"isolation"`
	Now              string `json:"now"`
	LocalNow         string `json:"local_now"`
	// ClockMicroseconds is the value for record.Entry.StartedAt.
	ClockMicroseconds int64 `json:"clock_microseconds"`
	// Positions is set if the statement can write.
	Positions []sequencePosition `json:"positions"`
	sessionState
}

// inspectStatement fills bound.inspection, and waits until the transaction is
// the branch's only writer if the statement can write.
func (s *session) inspectStatement(bound *portal) error {
	if (bound.Class != record.ClassRead && bound.Class != record.ClassWrite) || bound.MustRunAlone {
		return nil
	}
	if limit := s.recorder.maxRecordBytes; s.recorder.recordBytes.Load()+s.transaction.byteCount > limit {
		return s.failStatement(pgerrcode.ProgramLimitExceeded, fmt.Sprintf("the branch's record has reached max_record_bytes (%d): propose it, and continue on a new branch", limit))
	}
	s.trackSettings(bound.SettingNames)
	functions := slices.DeleteFunc(slices.Clone(bound.Functions), func(name string) bool { return slices.Contains(harmlessFunctions, name) })
	request, err := json.Marshal(map[string]any{
		"functions": functions, "relations": bound.Relations, "settings": s.settingNames,
		"needs_lock": bound.Class == record.ClassWrite || bound.LocksRows,
	})
	if err != nil {
		return err
	}
	row, err := s.server.queryRow("SELECT pgland.inspect_statement($1)", nil, nil, [][]byte{request})
	if failure, ok := err.(*statementError); ok { //nolint:errorlint // queryRow does not wrap it.
		failure.Where = ""
	}
	if err != nil {
		return err
	}
	err = json.Unmarshal([]byte(*row[0]), &bound.inspection)
	s.forgetClosedCursors(bound.inspection.sessionState)
	return err
}

// recordPortal adds a statement that has succeeded to the record, or to the
// open transaction if that has written.
func (s *session) recordPortal(bound *portal) error {
	s.trackSettings(bound.SettingNames)
	if bound.PreparedName != "" {
		delete(s.statements, bound.PreparedName)
	}
	isNewCursor := s.trackCursors(bound)
	found := bound.inspection
	isWrite := bound.Class == record.ClassWrite || found.MayWrite
	if err := s.recordSettingReads(bound); err != nil {
		return err
	}
	if bound.Class == record.ClassIgnored {
		return nil
	}
	final, err := s.readState()
	if err != nil {
		return err
	}
	// An operator, a cast or a built-in function can use a table that the statement does not name. FETCH continues an asserted query.
	usesData := found.ReadsData || final.ScanCount > found.ScanCount && bound.FetchedCursor == "" || final.WriteCount > found.WriteCount
	isRecorded := isWrite || isNewCursor || bound.DeclaredCursor != "" || (usesData || bound.UsesSequence() || bound.ReadsClock && bound.InnerQuery != "") && !bound.IsExplain
	if !isRecorded && bound.ReadsClock && !bound.IsExplain && bound.description != nil {
		return s.recordClockReading(bound)
	}
	if !isRecorded && len(bound.SettingNames) == 0 {
		return nil
	}
	if bound.InnerQuery != "" && !isWrite {
		return s.recordInnerQuery(bound)
	}
	entry := &record.Entry{Connection: s.number, SQL: bound.SQL, IsWrite: isWrite, Now: found.Now, LocalNow: found.LocalNow, RowCount: bound.tag.RowsAffected()}
	entry.StartedAt = found.ClockMicroseconds
	entry.Problem = s.findProblem(bound, isWrite)
	if err := s.readLastTransactionTime(entry); err != nil {
		return err
	}
	s.detectHiddenWrite(entry, final.WriteCount > found.WriteCount)
	if isWrite {
		if err := s.countDraws(entry, bound); err != nil {
			return err
		}
		if err := s.setUpsertCounts(entry, bound); err != nil {
			return err
		}
	}
	settingCount := len(s.settingNames)
	if err := s.fillEntry(entry, bound); err != nil {
		entry.Problem = cmp.Or(entry.Problem, err.Error())
	} else if len(bound.SettingNames) > 0 { // The name can be a parameter.
		s.trackSettings(record.Analyze(entry.SQL).SettingNames)
	}
	if !isRecorded {
		return nil
	}
	if len(s.settingNames) > settingCount {
		if final, err = s.readState(); err != nil {
			return err
		}
	}
	if err := s.setFinalState(entry, final); err != nil {
		return err
	}
	s.trackComputedSettings(found.Settings, final.Settings)
	return s.addEntry(entry)
}

// recordClockReading records a query such as SELECT now(), because a later write can send its result back.
func (s *session) recordClockReading(bound *portal) error {
	entry := &record.Entry{Connection: s.number, SQL: bound.SQL, IsClockReading: true}
	err := s.fillEntry(entry, bound)
	if err != nil {
		entry.Problem = err.Error()
	}
	s.trackSettings(record.Analyze(entry.SQL).SettingNames)
	return s.addEntry(entry)
}

func (s *session) addEntry(entry *record.Entry) error {
	if len(entry.SQL) > proposal.MaxSQLBytes {
		entry.SQL, entry.Problem = fmt.Sprintf("%.1000s", entry.SQL), fmt.Sprintf("it is longer than a proposal file may be (%d bytes)", proposal.MaxSQLBytes)
	}
	if entry.Problem != "" {
		s.client.Send(&pgproto3.NoticeResponse{Severity: "WARNING", SeverityUnlocalized: "WARNING", Code: pgerrcode.Warning, Message: "pgland cannot replay this statement: " + entry.Problem})
	}
	if !entry.IsWrite && len(s.transaction.entries) == 0 {
		return s.storeNow(entry)
	}
	s.transaction.entries = append(s.transaction.entries, entry)
	s.transaction.byteCount += measureEntry(entry)
	return nil
}

// detectHiddenWrite makes a write of a read that has written rows. As the first of its
// transaction, it did so without the lock that orders the writers.
func (s *session) detectHiddenWrite(entry *record.Entry, hasWritten bool) {
	if entry.IsWrite || !hasWritten {
		return
	}
	entry.IsWrite = true
	if len(s.transaction.entries) == 0 {
		entry.Problem = "it wrote through a view or a function that is not declared VOLATILE"
	}
}

func (s *session) findProblem(bound *portal, isWrite bool) string {
	found := bound.inspection
	switch {
	case bound.Problem != "":
		return bound.Problem
	case bound.byteCount > maxResultBytes:
		return resultTooLargeMessage
	case !isWrite && bound.UsesSequence():
		return "it returns a value of a sequence, which differs at landing; use INSERT ... RETURNING"
	case !isWrite && found.VolatileFunction != "":
		return fmt.Sprintf("its result depends on the volatile function %s", found.VolatileFunction)
	case isWrite && found.Isolation != "" && found.Isolation != "read committed" && s.transaction.initialCommitCount != s.recorder.getCommitCount():
		return fmt.Sprintf("its %s transaction does not see a write that another connection has committed", found.Isolation)
	}
	return bound.findParseProblem()
}

// hasOrderedSource reports whether a view or a function determines the order of the portal's rows.
func (p *portal) hasOrderedSource() bool {
	return p.inspection.HasOrderedSource && (p.Class == record.ClassRead || p.IsQuery || p.Insert != nil)
}

// fillEntry sets the settings, the SQL and the result of entry.
func (s *session) fillEntry(entry *record.Entry, bound *portal) (err error) {
	if entry.Settings, err = s.recorder.selectChangedSettings(bound.inspection.Settings); err != nil {
		return err
	}
	entry.TemporaryTables = bound.inspection.TemporaryTables
	if bound.CopyFrom != nil {
		return s.fillCopyEntry(entry, bound)
	}
	var binaries []binaryValue
	parameters := make([]record.Parameter, len(bound.parameters))
	for index, value := range bound.parameters {
		parameters[index].Value = value
		if parameters[index].Type, err = s.recorder.getTypeName(bound.parameterOIDs[index]); err != nil {
			return err
		}
		// One format code applies to all parameters, and none means text.
		if len(bound.formats) > 0 && bound.formats[min(index, len(bound.formats)-1)] == pgproto3.BinaryFormat && value != nil {
			binaries = append(binaries, binaryValue{bound.parameterOIDs[index], &parameters[index].Value})
		}
	}
	if err := s.recorder.convertToExactText(binaries, entry.Settings); err != nil {
		return fmt.Errorf("a binary parameter cannot be converted to text: %w", err)
	}
	binaries = nil
	rows := make([][]*string, len(bound.rows))
	for rowIndex, row := range bound.rows {
		rows[rowIndex] = slices.Clone(row)
		for index, field := range bound.description.Fields {
			if field.Format == pgproto3.BinaryFormat && row[index] != nil {
				binaries = append(binaries, binaryValue{field.DataTypeOID, &rows[rowIndex][index]})
			}
		}
	}
	if err := s.recorder.convertToText(binaries, entry.Settings); err != nil {
		return fmt.Errorf("a binary value cannot be converted to text: %w", err)
	}
	if bound.description != nil {
		entry.Result, entry.ReservedKeys = &record.Result{Columns: bound.listColumns(), IsOrdered: bound.IsOrdered || bound.hasOrderedSource()}, bound.reservedKeys
		entry.Result.IsVoid = !slices.ContainsFunc(bound.description.Fields, func(field pgproto3.FieldDescription) bool { return field.DataTypeOID != voidOID })
		entry.SetRows(rows)
		// Only --unasserted needs the rows of a large read, so they must not fill the record.
		if !entry.IsWrite && s.recorder.recordBytes.Load()+s.transaction.byteCount > s.recorder.maxRecordBytes/2 {
			entry.Result.DigestLargeRead()
		}
	}
	sql, err := record.InlineParameters(cmp.Or(bound.InnerQuery, bound.SQL), parameters)
	if err == nil && bound.IsPositioned {
		sql, err = record.ReplaceCurrentOf(sql, bound.currentRowCondition)
	}
	entry.SQL = cmp.Or(sql, entry.SQL)
	return err
}
