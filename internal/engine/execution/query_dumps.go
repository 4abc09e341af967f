package execution

// This file reads the node trees that debug_print_rewritten sends. A name in their text has its
// spaces escaped, and a constant is a list of bytes, so no user's text can equal one of the fields below.

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/analyzer/trace"
)

const (
	// maxDumpBytes is the size of a dump that takes about 3 ms, in which no signal is handled.
	maxDumpBytes = 128 << 10
	// setConfigField identifies a call of set_config, and setStatementNode a SET statement or clause.
	setConfigField   = " :funcid 2078 "
	setStatementNode = "{VARIABLESETSTMT :kind "
	// xmaxField identifies a reference to the system column xmax.
	xmaxField = " :varattno -4 "
)

// lockFeatures maps the fields that use lock state to their SQL.
var lockFeatures = map[string]string{" :waitPolicy 1 ": "SKIP LOCKED", " :waitPolicy 2 ": "NOWAIT", " :nowait true}": "NOWAIT"}

// unexpandedNodes are the utility statements that expand the views of their query without a dump.
var unexpandedNodes = []string{"{CREATETABLEASSTMT :", "{DECLARECURSORSTMT :", "{EXPLAINSTMT :", "{REFRESHMATVIEWSTMT :"}

// dumpSummary describes the dumps that a session has received.
type dumpSummary struct {
	// lockFeature is SKIP LOCKED, NOWAIT, lock_timeout or empty.
	lockFeature string
	// canBeSuppressed is true if a query can have changed client_min_messages.
	canBeSuppressed    bool
	hasUnexpandedViews bool
	hasLargeStatement  bool
	readsXmax          bool
}

func (s *Session) handleNotice(connection *pgconn.PgConn, notice *pgconn.Notice) {
	// RAISE cannot set a notice's source file.
	if notice.File != "print.c" {
		trace.HandleNotice(connection, notice)
		return
	}
	dump := strings.ReplaceAll(notice.Detail, "\n", " ") // Its lines are broken at spaces.
	s.dumps.addDump(dump, notice.Where == "")
}

func (d *dumpSummary) addDump(dump string, isTopLevel bool) {
	for field, feature := range lockFeatures {
		if strings.Contains(dump, field) {
			d.lockFeature = feature
		}
	}
	// pgland.set_plan_dumps sets client_min_messages again before the next statement.
	isSetStatement := isTopLevel && strings.Contains(dump, ":utilityStmt "+setStatementNode)
	for _, name := range listChangedSettings(dump) {
		switch strings.ToLower(name) {
		case analyzer.LockTimeoutSetting:
			d.lockFeature = analyzer.LockTimeoutSetting
		case "", "client_min_messages":
			d.canBeSuppressed = d.canBeSuppressed || !isSetStatement
		}
	}
	d.hasUnexpandedViews = d.hasUnexpandedViews || slices.ContainsFunc(unexpandedNodes, func(node string) bool { return strings.Contains(dump, node) })
	d.readsXmax = d.readsXmax || strings.Contains(dump, xmaxField)
	d.hasLargeStatement = d.hasLargeStatement || len(dump) > maxDumpBytes
}

// listChangedSettings returns the setting of each SET, RESET and set_config in dump. It is "" for RESET ALL or a computed name.
func listChangedSettings(dump string) (names []string) {
	for _, fields := range strings.Split(dump, setStatementNode)[1:] {
		_, fields, _ = strings.Cut(fields, " :name ")
		name, _, _ := strings.Cut(fields, " ")
		names = append(names, strings.TrimSuffix(name, "<>"))
	}
	for _, fields := range strings.Split(dump, setConfigField)[1:] {
		_, arguments, _ := strings.Cut(fields, " :args (")
		names = append(names, parseTextConstant(arguments))
	}
	return names
}

// parseTextConstant returns the value of the node that begins nodes, or "" if that is not a constant.
func parseTextConstant(nodes string) string {
	const headerByteCount = 4
	node, _, _ := strings.Cut(nodes, "}")
	_, list, _ := strings.Cut(strings.TrimSuffix(node, "]"), "[")
	numbers := strings.Fields(list)
	if !strings.HasPrefix(node, "{CONST ") || len(numbers) < headerByteCount {
		return ""
	}
	var text []byte
	for _, number := range numbers[headerByteCount:] {
		value, err := strconv.Atoi(number)
		if err != nil {
			return ""
		}
		text = append(text, byte(value))
	}
	return string(text)
}
