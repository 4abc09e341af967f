package record

import (
	"fmt"
	"maps"
	"slices"
)

// computedSettings follows the custom settings that recorded statements have changed, because they can hold stored data.
type computedSettings struct {
	// lastRestoreNumbers has the last entry before which the file gives a setting a value as a literal.
	lastRestoreNumbers map[settingValue]int
	// origins has the last entry that gave a setting a value during its execution.
	origins map[settingValue]*Entry
	// lastEntry is the last entry in the file.
	lastEntry *Entry
}

type settingValue struct{ name, value string }

func newComputedSettings(entries []*Entry) computedSettings {
	computed := computedSettings{lastRestoreNumbers: map[settingValue]int{}, origins: map[settingValue]*Entry{}, lastEntry: &Entry{}}
	previous := &Entry{}
	for _, entry := range entries {
		if entry.IsClockReading {
			continue
		}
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
// An unasserted value that no statement has used yet is replaced by that literal instead.
func (b *builder) assertComputedSettings(next *Entry) {
	computed := &b.computedSettings
	for _, name := range slices.Sorted(maps.Keys(b.settings)) {
		setting := b.settings[name]
		key := settingValue{name, setting.Value}
		origin := computed.origins[key]
		isKept := computed.lastEntry.Connection == next.Connection && next.Settings[name] == setting
		if origin == nil || computed.lastRestoreNumbers[key] < next.Number {
			continue
		}
		if origin == computed.lastEntry && b.unasserted.numbers[origin.Number] {
			b.write(origin, formatSettingChanges(nil, map[string]Setting{name: setting}))
			delete(computed.origins, key)
			continue
		}
		if isKept {
			continue
		}
		assertion := formatRowAssertion(origin.Number, resultName, 1, Result{Rows: [][]*string{{&setting.Value}}}, nil)
		query := "SELECT coalesce(current_setting(" + QuoteText(name) + ", true), '')"
		b.write(origin, fmt.Sprintf("\n-- Statement %d made this setting.\n%s;\n", origin.Number, wrapInQuery(query, "", assertion)))
	}
}
