package record

import (
	"fmt"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// computedSettings follows the custom settings that recorded statements have changed, because they can hold stored data.
type computedSettings struct {
	// lastRestoreNumbers has the last entry before which the file gives a setting a value as a literal.
	lastRestoreNumbers map[settingValue]int
	// origins has the last entry that gave a setting a value during its execution.
	origins map[settingValue]*Entry
	// firesDeferredTriggers is true for an entry whose commit can fire the triggers of an earlier write.
	firesDeferredTriggers map[*Entry]bool
	// lastEntry is the last entry in the file.
	lastEntry *Entry
}

type settingValue struct{ name, value string }

func newComputedSettings(entries []*Entry) computedSettings {
	computed := computedSettings{lastRestoreNumbers: map[settingValue]int{}, origins: map[settingValue]*Entry{}, lastEntry: &Entry{}}
	computed.firesDeferredTriggers = map[*Entry]bool{}
	hasUncommittedWrite := false
	previous := &Entry{}
	for _, entry := range entries {
		computed.firesDeferredTriggers[entry] = hasUncommittedWrite && entry.CommitSQL != ""
		hasUncommittedWrite = (hasUncommittedWrite || entry.isCommittedWrite()) && !entry.EndsTransaction
		for name, setting := range entry.Settings {
			if previous.Connection != entry.Connection || previous.FinalSettings[name] != setting {
				computed.lastRestoreNumbers[settingValue{name, setting.Value}] = entry.Number
			}
		}
		previous = entry
	}
	return computed
}

func (c *computedSettings) addEntry(entry *Entry) {
	c.lastEntry = entry
	for name, setting := range entry.FinalSettings {
		if IsCustomSetting(name) && entry.Settings[name] != setting {
			c.origins[settingValue{name, setting.Value}] = entry
		}
	}
}

// assertComputedSettings precedes next. It asserts each computed value that the file replaces there or passes
// to another connection, if next or a later entry gets that value from a literal.
// A random value that no statement has used yet is replaced by that literal instead.
func (b *builder) assertComputedSettings(next *Entry) {
	computed := &b.computedSettings
	for _, name := range slices.Sorted(maps.Keys(b.settings)) {
		setting := b.settings[name]
		key := settingValue{name, setting.Value}
		origin := computed.origins[key]
		isKept := computed.lastEntry.Connection == next.Connection && next.Settings[name] == setting
		if origin == nil || computed.lastRestoreNumbers[key] < next.Number || next.Number > b.lastWriteNumber {
			continue
		}
		if origin == computed.lastEntry && !computed.firesDeferredTriggers[origin] && b.generated.schema.setsOnlyRandomSettings(origin) {
			b.write(origin, formatSettingChanges("SELECT", nil, map[string]Setting{name: setting}))
			delete(computed.origins, key)
			continue
		}
		if isKept {
			continue
		}
		assertion := formatRowAssertion(fmt.Sprintf("'statement %d'", origin.Number), resultName, 1, &Result{Rows: [][]*string{{&setting.Value}}})
		query := "SELECT coalesce(current_setting(" + QuoteText(name) + ", true), '')"
		b.write(origin, fmt.Sprintf("\n-- Statement %d made this setting.\n%s;\n", origin.Number, wrapInQuery(query, "", assertion)))
	}
}

// setsOnlyRandomSettings reports whether entry does nothing but call set_config with random values that use no data, setting or clock.
func (s *Schema) setsOnlyRandomSettings(entry *Entry) bool {
	reached := s.listReachedCode(entry, parseEntry(entry), entry.SQL)
	code := reached[0]
	code.parseCode()
	if code.IsOpaque || len(code.fragments) == 0 || reached.has(codeKey{"current_setting", eventCall}) {
		return false
	}
	return !slices.ContainsFunc(code.fragments, func(fragment syntax.Fragment) bool { return !s.isRandomSettingCall(fragment.Node) })
}

func (s *Schema) isRandomSettingCall(root *pg.Node) bool {
	query := root.GetSelectStmt()
	if len(query.GetTargetList()) != 1 || query.FromClause != nil || query.WithClause != nil || query.WhereClause != nil || s.canReadData(root) || readsClock(root) {
		return false
	}
	call := query.TargetList[0].GetResTarget().GetVal().GetFuncCall()
	_, name := syntax.SplitName(call.GetFuncname())
	return name == "set_config" && len(call.Args) == 3 && s.isDataIndependent(call.Args[1]) && s.classifyExpression(call.Args[1]) == expressionArbitrary
}
