package install

// AlteredTriggersSQL lists the triggers on pgland's tables that fire in fewer sessions than the function files define,
// as after pg_restore --disable-triggers. pgland.defer_gate_trigger repairs the gate's.
const AlteredTriggersSQL = `(
	SELECT tgrelid::regclass AS table_name, tgname AS trigger_name, expected_mode
	FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid, LATERAL (
	  SELECT CASE WHEN relname = 'logins' OR tgname IN ('append_only', 'check_writer', 'reject_write', 'pgland_probe', 'pgland_round', 'pgland_require_original_functions')
	              THEN 'ALWAYS' ELSE '' END) modes (expected_mode)
	WHERE pgland.is_installed_object(relnamespace, relname) AND relkind = 'r' AND tgname <> 'pgland_pass_gate'
	  AND tgenabled <> 'A' AND (tgenabled <> 'O' OR expected_mode <> '')) altered_triggers`

const enableOwnTriggersSQL = `SELECT format('ALTER TABLE %s ENABLE %s TRIGGER %I', table_name, expected_mode, trigger_name) FROM ` + AlteredTriggersSQL
