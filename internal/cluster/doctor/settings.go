package doctor

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/primary"
)

// minFreeSenders is the number of WAL senders and of slots that pgland can need
// at once: the change feed, its successor during a change of leader, and a
// branch host with its base backup.
const minFreeSenders = 4

// minBufferedSegmentCount leaves room for the WAL that is written during the flush of a switched segment.
const minBufferedSegmentCount = 4

// settingRules are checked on the primary. A standby needs the same values
// before it is promoted.
var settingRules = []struct {
	name    string
	isValid func(value string) bool
	level   Level
	fix     string
}{
	{"server_version", func(string) bool { return true }, LevelError, ""}, // Connecting has checked it.
	{"wal_level", isEqualTo("logical"), LevelError,
		"The change feed needs logical decoding. On every node run ALTER SYSTEM SET wal_level = logical, then restart it."},
	{"fsync", isEqualTo("on"), LevelError,
		"A power loss can lose reported verdicts. On every node run ALTER SYSTEM SET fsync = on, then reload."},
	{"full_page_writes", isEqualTo("on"), LevelWarning,
		"A power loss can corrupt pages unless the file system writes them atomically. Run ALTER SYSTEM SET full_page_writes = on, then reload."},
	{"max_slot_wal_keep_size", func(value string) bool { return value != "-1" }, LevelWarning,
		"pgland limits its own slot, but any other slot can fill the disk. Run ALTER SYSTEM SET max_slot_wal_keep_size = '16GB', then reload."},
	{"wal_keep_size", func(value string) bool { return value != "0" }, LevelWarning,
		"A series can stop at a failover, because it then reads the WAL of that time. On every node run ALTER SYSTEM SET wal_keep_size = '1GB', then reload."},
	{"track_counts", isEqualTo("on"), LevelError,
		"Autovacuum cannot clean pgland's tables. Run ALTER SYSTEM SET track_counts = on, then reload."},
	{"autovacuum", isEqualTo("on"), LevelWarning,
		"The table pgland.captured_rows grows with every landing. Run ALTER SYSTEM SET autovacuum = on, then reload."},
}

func isEqualTo(expected string) func(string) bool {
	return func(value string) bool { return value == expected }
}

func (i *inspection) checkSettings(ctx context.Context) error {
	for _, rule := range settingRules {
		var value string
		if err := i.pool.QueryRow(ctx, `SELECT current_setting($1)`, rule.name).Scan(&value); err != nil {
			return err
		}
		i.addResult(rule.name, rule.isValid(value), rule.level, fmt.Sprintf("%s is %s", rule.name, value), rule.fix)
	}
	return i.checkWALBuffers(ctx)
}

// checkWALBuffers requires minBufferedSegmentCount segments. A segment switch pads the rest of its segment, and if that fills
// the buffers, every write waits for the segment's flush. A landing cannot be interrupted in that wait, and keeps its locks.
func (i *inspection) checkWALBuffers(ctx context.Context) error {
	var bufferBytes, segmentBytes int64
	err := i.pool.QueryRow(ctx, `SELECT pg_size_bytes(current_setting('wal_buffers')), pg_size_bytes(current_setting('wal_segment_size'))`).
		Scan(&bufferBytes, &segmentBytes)
	if err != nil {
		return err
	}
	i.addResult("wal_buffers", bufferBytes >= minBufferedSegmentCount*segmentBytes, LevelWarning,
		fmt.Sprintf("wal_buffers is %dkB, and a WAL segment has %dkB", bufferBytes>>10, segmentBytes>>10),
		fmt.Sprintf("A landing can keep its locks while a base backup or archive_timeout switches the segment. On every node run ALTER SYSTEM SET wal_buffers = '%dMB', then restart it.",
			minBufferedSegmentCount*segmentBytes>>20))
	return nil
}

// checkEventTriggerSetting reads the value that other sessions get, because this one overrides it.
func (i *inspection) checkEventTriggerSetting(ctx context.Context) error {
	value, err := i.readLoadedEventTriggerSetting(ctx)
	if err == nil && value == "" && i.isInstalled {
		err = i.pool.QueryRow(ctx, `SELECT CASE WHEN pgland.has_event_triggers_by_default() THEN 'on' ELSE 'off' END`).Scan(&value)
	}
	if err != nil || value == "" {
		return err
	}
	i.addResult("event_triggers", value == "on", LevelError, "event_triggers is "+value,
		"Schema changes go unnoticed. Run ALTER SYSTEM RESET event_triggers, then reload, and reset it for the database too.")
	return nil
}

// readLoadedEventTriggerSetting opens a session without the override. It returns "" if that would fire an
// event trigger on login, if it fails, or if the session's role has its own value.
func (i *inspection) readLoadedEventTriggerSetting(ctx context.Context) (value string, err error) {
	var hasLoginTrigger bool
	if err := i.pool.QueryRow(ctx, `SELECT `+install.HasLoginTriggerSQL).Scan(&hasLoginTrigger); err != nil || hasLoginTrigger {
		return "", err
	}
	config, err := i.pool.GetConnConfig()
	if err != nil {
		return "", err
	}
	delete(config.RuntimeParams, "event_triggers")
	// The service role has its own value, and the password of the runners.
	if config.User == install.ServiceRole && (!i.isInstalled || i.pool.QueryRow(ctx, `SELECT min(runner_name::text) FROM pgland.roles`).Scan(&config.User) != nil) {
		return "", nil
	}
	var source string
	if connection, connectError := pgx.ConnectConfig(ctx, config); connectError == nil {
		defer connection.Close(ctx)
		err = connection.QueryRow(ctx, `SELECT setting, source FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.=) 'event_triggers'`).Scan(&value, &source)
	}
	if source == "user" || source == "database user" {
		return "", err
	}
	return value, err
}

// checkPatroni applies only under Patroni, and to a role that can read the configuration files.
func (i *inspection) checkPatroni(ctx context.Context) error {
	var isApplicable bool
	err := i.pool.QueryRow(ctx, `SELECT has_table_privilege('pg_file_settings', 'SELECT')
		AND EXISTS (SELECT FROM pg_stat_activity WHERE starts_with(application_name, 'Patroni'))`).Scan(&isApplicable)
	if err != nil || !isApplicable {
		return err
	}
	return i.applyRules(ctx, objectRule{
		check: "patroni", level: LevelWarning,
		query: `SELECT 'wal_level' EXCEPT SELECT name FROM pg_file_settings
		        WHERE setting = 'logical' AND sourcefile LIKE '%/postgresql.auto.conf'`,
		problem: "a power loss can empty the postgresql.conf that Patroni writes, and ALTER SYSTEM has not set",
		success: "wal_level does not depend on the postgresql.conf that Patroni writes",
		fix:     "On every node run ALTER SYSTEM SET wal_level = logical. compatibility.md lists the Patroni versions that can lose commits.",
	})
}

// checkReplicationCapacity counts what pgland already uses as available to it.
func (i *inspection) checkReplicationCapacity(ctx context.Context) error {
	for _, resource := range []struct{ setting, usageQuery string }{
		{"max_replication_slots", `SELECT count(*) FROM pg_replication_slots WHERE NOT starts_with(slot_name, 'pgland_')`},
		{"max_wal_senders", `SELECT count(*) FROM pg_stat_replication WHERE NOT starts_with(application_name, 'pgland_')`},
	} {
		var limit, usedCount int
		err := i.pool.QueryRow(ctx, `SELECT current_setting($1)::int, (`+resource.usageQuery+`)`, resource.setting).Scan(&limit, &usedCount)
		if err != nil {
			return err
		}
		level := LevelWarning
		if limit <= usedCount {
			level = LevelError
		}
		i.addResult(resource.setting, limit-usedCount >= minFreeSenders, level,
			fmt.Sprintf("%s is %d, which leaves %d for pgland", resource.setting, limit, limit-usedCount),
			fmt.Sprintf("On every node, standbys first, run ALTER SYSTEM SET %s = %d, then restart it.", resource.setting, usedCount+2*minFreeSenders))
	}
	return nil
}

func (i *inspection) checkQuorum(ctx context.Context) error {
	var canReadSenders bool
	if err := i.pool.QueryRow(ctx, `SELECT pg_has_role('pg_read_all_stats', 'USAGE')`).Scan(&canReadSenders); err != nil {
		return err
	}
	if !canReadSenders {
		i.addFinding("quorum", LevelError, "not checked: this role cannot see the standbys", "Connect as a superuser or as the role pgland.")
		return nil
	}
	getQuorum := i.pool.PredictQuorum
	if i.isInstalled {
		getQuorum = i.pool.GetQuorum
	}
	quorum, err := getQuorum(ctx)
	if err != nil {
		return err
	}
	names := make([]string, len(quorum.Standbys))
	for index, standby := range quorum.Standbys {
		names[index] = standby.Name
	}
	state := fmt.Sprintf("the cluster size is %d, synchronous_standby_names is %q, and the connected standbys are [%s]",
		quorum.ClusterSize, quorum.SynchronousStandbyNames, strings.Join(names, ", "))

	switch err := quorum.Check(); {
	case errors.Is(err, primary.ErrUnsafeSettings):
		i.addFinding("quorum", LevelError, err.Error(),
			"Give each standby its own application_name and list them, as in synchronous_standby_names = 'ANY 1 (node2, node3)'. "+
				"With Patroni, set synchronous_mode and synchronous_mode_strict.")
	case err != nil:
		i.addFinding("quorum", LevelError, err.Error(),
			"Start the missing standbys, each with its own application_name, and list every node in the connection string. If nodes were removed for good, run pgland init --cluster-size N.")
	case 1+len(names) > quorum.ClusterSize:
		i.addFinding("quorum", LevelWarning, state,
			fmt.Sprintf("If all of these standbys can be promoted, run pgland init --cluster-size %d.", 1+len(names)))
	case quorum.ClusterSize == 1:
		i.addFinding("quorum", LevelWarning, state, "Verdicts are lost with this node's disk. Add two synchronous standbys, then run pgland init.")
	default:
		i.addResult("quorum", 1+len(names) == quorum.ClusterSize, LevelWarning, state, "Start the missing standbys.")
	}
	return nil
}
