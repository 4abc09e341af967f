package install_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// The lists below have every SECURITY DEFINER function, by who can use it. Before you add one, make sure that it
//
//   - sets search_path, or qualifies every name and operator;
//   - plans no query on a table that a user owns, and parses no value of a user's type: see functions/17_user_code.sql;
//   - executes no SQL from an argument or a setting as the superuser;
//   - returns nothing that its caller's role cannot read.
var (
	// triggerDefiners can be attached only by a superuser.
	triggerDefiners = strings.Fields(`
		pgland.append_audit_event pgland.capture_statement pgland.handle_ddl_event pgland.handle_trigger_event
		pgland.mark_runner pgland.pass_gate pgland.require_approval pgland.unmark_runner pgland.unpublish_at_index_drop pgland_shadow.authorize_write`)

	// serviceDefiners are granted only to the role pgland.
	serviceDefiners = strings.Fields(`
		pgland.check_history pgland.expire_declarations pgland.get_custom_settings pgland.read_process_status pgland.republish_requested_table pgland.reserve_keys
		pgland.arm_gate pgland.count_remaining_values pgland.disarm_gate pgland.log_restart_point pgland.terminate_realtime_runners pgland.update_dump_members
		pgland_shadow.abandon_job pgland_shadow.add_hot_rows pgland_shadow.adopt_job pgland_shadow.attach_job pgland_shadow.change_placeholders
		pgland_shadow.analyze_swapped_table pgland_shadow.create_rewrite_queue pgland_shadow.set_polled_tables
		pgland_shadow.complete_key pgland_shadow.create_copy pgland_shadow.create_index pgland_shadow.create_job pgland_shadow.create_log
		pgland_shadow.create_log_function pgland_shadow.delete_last_pages pgland_shadow.describe_node pgland_shadow.detach_job pgland_shadow.drop_job
		pgland_shadow.list_followers pgland_shadow.record_standbys
		pgland_shadow.block_writers pgland_shadow.list_volumes pgland_shadow.loosen_job_dependencies pgland_shadow.prepare_shrinking pgland_shadow.request_lock
		pgland_shadow.sample_commits pgland_shadow.start_copy_counts pgland_shadow.stop_mirror pgland_shadow.prepare_long_copy pgland_shadow.trim_logs`)

	// guardedDefiners need a runner's session, the secret of an execution or a job, or a branch.
	guardedDefiners = strings.Fields(`
		pgland.advance_branch_sequence pgland.allow_object_changes pgland.begin_execution pgland.close_armed_gate pgland.create_image_table
		pgland.close_barrier pgland.list_prepared_writes pgland.begin_schema_session pgland.prepare_schema_build pgland.prepare_schema_verdict pgland.insert_schema_verdict
		pgland.begin_schema_guard pgland.end_schema_guard pgland.create_probe_view pgland.find_unreviewed_table pgland.isolate_sequences
		pgland.count_other_changes pgland.make_index_unique
		pgland.delete_captured_rows pgland.disable_functions pgland.end_branch_execution pgland.get_trace_counters pgland.count_captured_rows
		pgland.insert_effects pgland.insert_landed_verdict pgland.insert_row_chunk pgland.insert_trigger_event pgland.list_captured_rows
		pgland.limit_notifications pgland.lock_catalogs pgland.lock_rows_as_owners pgland.omit_columns pgland.prepare_landed_verdict pgland.replace_functions pgland.restore_functions
		pgland.set_capture_level pgland.set_typed_capture pgland.set_deadlock_detection pgland.set_event_triggers pgland.set_plan_dumps pgland.set_tracing pgland.watch_untracked_state
		pgland.redirect_sequences pgland.skip_trigger pgland_shadow.create_sequence_range pgland_shadow.verify_sequence_ranges
		pgland_shadow.begin_swap pgland_shadow.create_job_table pgland_shadow.create_mirror pgland_shadow.delete_effects pgland_shadow.exchange_files_early pgland_shadow.lock_tables
		pgland_shadow.reserve_tables pgland_shadow.rewrite_rows pgland_shadow.start_mirror pgland_shadow.swap_tables pgland_shadow.take_number pgland_shadow.verify_job
		pgland_shadow.create_row_count_view pgland_shadow.finish_swap pgland_shadow.reject_mirrored_snapshots pgland_shadow.write_in_place`)

	// publicDefiners reach only the caller's own session or execution, or versions, counts and states that hold no row value.
	publicDefiners = strings.Fields(`
		pgland.apply_privileged_setting pgland.can_read_many_images pgland.compute_settings_digest pgland.count_deferrable_writes
		pgland.capture_row pgland.list_granted_fields pgland.count_row_writes pgland.find_restore_cause pgland.has_serializable_default pgland.list_declarations
		pgland.get_database_identity pgland.get_object_version pgland.get_schema_version pgland.get_session_version pgland.has_event_triggers_by_default pgland.has_landed
		pgland.is_rehearsal pgland.list_function_commands pgland.list_login_settings pgland.list_pending_objects pgland.list_readable_tables pgland.list_returned_sequences
		pgland.choose_chunk_size pgland.find_capture_table pgland.format_typed_chunk pgland.has_only_stamps pgland.list_captured_leaves pgland.list_typed_captures
		pgland.list_row_versions pgland.list_sequence_positions pgland.list_unarmed_committers pgland.raise_violation pgland.read_images pgland.read_many_images
		pgland.register_write pgland.report_keyless_write pgland.request_sequence_position pgland.request_trigger_round
		pgland_shadow.compress_wal pgland_shadow.loosen_workspace_dependencies pgland_shadow.reject_old_export
		pgland_shadow.reject_old_snapshot pgland_shadow.require_mirror`)

	// qualifiedDefiners set no search_path, and so qualify every name and operator.
	qualifiedDefiners = strings.Fields(`
		pgland.capture_row pgland.capture_statement pgland.pass_gate pgland.register_write pgland.report_keyless_write`)
)

type definer struct {
	Name string
	// CallSQL passes NULL for each argument.
	CallSQL       string
	HasSearchPath bool
	IsPublic      bool
	IsForService  bool
}

func TestEverySecurityDefinerFunctionIsReviewed(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	rows, _ := database.Connect(t).Query(t.Context(), `
		SELECT name, format('SELECT %s(%s)', name, (SELECT string_agg('NULL::' || format_type(type, NULL), ', ') FROM unnest(proargtypes) type)),
		       prosqlbody IS NOT NULL OR 'search_path=pg_catalog, pg_temp' = ANY (coalesce(proconfig, '{}')),
		       has_function_privilege('public', oid, 'EXECUTE'), has_function_privilege('pgland', oid, 'EXECUTE')
		FROM pg_proc, format('%s.%s', pronamespace::regnamespace, proname) name WHERE prosecdef`)
	definers, err := pgx.CollectRows(rows, pgx.RowToStructByPos[definer])
	require.NoError(t, err)
	customer := pgtest.Connect(t, database.AppURL)
	unseenNames := slices.Concat(triggerDefiners, serviceDefiners, guardedDefiners, publicDefiners)
	for _, function := range definers {
		assert.True(t, function.HasSearchPath || slices.Contains(qualifiedDefiners, function.Name), "%s sets no search_path", function.Name)
		switch {
		case slices.Contains(triggerDefiners, function.Name):
			assert.False(t, function.IsPublic || function.IsForService, function.Name)
		case slices.Contains(serviceDefiners, function.Name):
			assert.True(t, function.IsForService && !function.IsPublic, "%s must be among the service functions of 99_privileges.sql", function.Name)
		case slices.Contains(guardedDefiners, function.Name):
			_, err := customer.Exec(t.Context(), function.CallSQL)
			assert.Contains(t, []string{"42501", "PL002", "PL004"}, sqlstate.GetCode(err), "%s: %v", function.CallSQL, err)
		case !slices.Contains(publicDefiners, function.Name):
			assert.Fail(t, fmt.Sprintf("the SECURITY DEFINER function %s is not on a list in definers_test.go", function.Name))
		}
		unseenNames = slices.DeleteFunc(unseenNames, func(name string) bool { return name == function.Name })
	}
	assert.Empty(t, unseenNames, "these functions are no longer SECURITY DEFINER")
}
