package proposal

import (
	"path"
	"slices"
	"strings"
	"unicode"
)

// forbiddenSettings holds patterns, in the syntax of path.Match, for the
// settings on which a landing's time limit, durability, row capture or
// interpretation of SQL text depends.
var forbiddenSettings = []string{
	"pgland.*", "*_timeout", "synchronous_commit", "commit_delay", "commit_siblings",
	"transaction_*", "default_transaction_*", "session_replication_role", "event_triggers",
	"application_name", "track_*", "stats_fetch_consistency", "tcp_*", "client_connection_check_interval",
	"client_encoding", "standard_conforming_strings", "backslash_quote", "exit_on_error",
}

// forbiddenFunctions holds patterns for the functions of PostgreSQL and its
// common extensions whose effect survives a rollback, is visible before the
// verdict, is not a row change, reaches outside the database, or depends on
// other open transactions.
var forbiddenFunctions = []string{
	"pg_export_snapshot",
	"pg_advisory_lock*", "pg_try_advisory_*", "pg_advisory_unlock*",
	"pg_promote", "pg_wal_replay_*", "pg_create_*", "pg_copy_*_slot", "pg_drop_replication_slot", "pg_sync_replication_slots",
	"pg_replication_slot_advance", "pg_replication_origin_*", "pg_logical_*", "pg_log_*",
	"pg_stat_force_next_flush", "pg_restore_*_stats", "pg_clear_*_stats", "pg_import_system_collations",
	"pg_read_file", "pg_read_binary_file", "pg_stat_file", "pg_ls_*", "pg_file_*",
	"lo_import", "lo_creat", "lo_create", "lo_unlink", "lo_put", "lo_from_bytea", "lo_truncate*", "lowrite",
	"postgres_fdw_*",
}

// irreversibleFunctions are forbidden too. No rollback undoes their effect, and
// they can harm customers or reach other systems.
var irreversibleFunctions = []string{
	"setval", "pg_terminate_backend", "pg_cancel_backend", "dblink", "dblink_*", "pg_background_*", "pg_logical_emit_message",
	"http", "http_get", "http_post", "http_put", "http_patch", "http_delete", "http_head",
	"pg_reload_conf", "pg_rotate_logfile", "pg_switch_wal", "pg_backup_*", "pg_create_restore_point", "pg_replication_origin_advance",
	"pg_stat_reset*", "pg_stat_statements_reset", "lo_export", "pg_file_write", "pg_file_rename", "pg_file_unlink",
}

// IsIrreversibleFunction reports whether a proposal must not call the function
// even through a stored function or a trigger.
func IsIrreversibleFunction(name string) bool { return matchesAny(irreversibleFunctions, name) }

// ListIrreversiblePatterns returns LIKE patterns for the names of those functions.
func ListIrreversiblePatterns() []string {
	patterns := make([]string, len(irreversibleFunctions))
	for index, pattern := range irreversibleFunctions {
		patterns[index] = strings.NewReplacer("_", `\_`, "*", "%").Replace(pattern)
	}
	return patterns
}

// FindIrreversibleCall returns the first such function whose name precedes a
// parenthesis in text, or "". text is a part of dynamic SQL, so it cannot be parsed.
func FindIrreversibleCall(text string) string {
	parts := strings.Split(text, "(")
	for _, part := range parts[:len(parts)-1] {
		part = strings.TrimRight(part, "\" \t\n")
		start := strings.LastIndexFunc(part, func(character rune) bool {
			return character != '_' && !unicode.IsLetter(character) && !unicode.IsDigit(character)
		})
		if name := strings.ToLower(part[start+1:]); IsIrreversibleFunction(name) {
			return name
		}
	}
	return ""
}

func isForbiddenSetting(name string) bool { return matchesAny(forbiddenSettings, name) }

func isForbiddenFunction(name string) bool {
	return matchesAny(forbiddenFunctions, name) || IsIrreversibleFunction(name)
}

func matchesAny(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, name)
		return isMatch
	})
}
