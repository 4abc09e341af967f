package proxy

import (
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/generate/recording/record"
)

// trackComputedSettings saves the custom settings that a recorded statement has changed, because it can have copied stored data to them.
func (s *session) trackComputedSettings(initial, final map[string]string) {
	if s.computedSettings == nil {
		s.computedSettings = map[string]string{}
	}
	for name, value := range final {
		if record.IsCustomSetting(name) && value != initial[name] {
			s.computedSettings[name] = value
		}
	}
}

// recordSettingReads adds a read for each of s.computedSettings that bound can have returned without reading a table.
func (s *session) recordSettingReads(bound *portal) error {
	readsSetting := bound.Class == record.ClassRead && !bound.inspection.ReadsData && !bound.inspection.MayWrite && slices.Contains(bound.Functions, "current_setting")
	for _, name := range slices.Sorted(maps.Keys(s.computedSettings)) {
		// An empty element of SettingNames is a name that is not a literal.
		matchesName := func(other string) bool { return other == "" || strings.EqualFold(other, name) }
		isRead := strings.EqualFold(bound.ShownSetting, name) || readsSetting && slices.ContainsFunc(bound.SettingNames, matchesName)
		if !isRead {
			continue
		}
		state, err := s.readState()
		if err != nil {
			return err
		}
		value := state.Settings[name]
		if value != s.computedSettings[name] {
			continue
		}
		entry := &record.Entry{
			Connection: s.number, SQL: "SELECT coalesce(current_setting(" + record.QuoteText(name) + ", true), '')",
			Result: &record.Result{Columns: []record.Column{{}}},
		}
		entry.SetRows([][]*string{{&value}})
		if err := s.setFinalState(entry, state); err != nil {
			return err
		}
		entry.Settings, entry.TemporaryTables = entry.FinalSettings, entry.FinalTemporaryTables
		if err := s.addEntry(entry); err != nil {
			return err
		}
	}
	return nil
}
