-- grant_admin --
SET LOCAL app.actor = 'support';
UPDATE users SET is_admin = true WHERE lower(username) = 'user2';
-- pgland:check audited
SELECT 1 WHERE NOT EXISTS (SELECT FROM pgland_new.audit_log WHERE actor = 'support');
-- revoke_inactive_admins --
SELECT set_config('app.actor', 'security', true);
UPDATE users SET is_admin = false WHERE is_admin AND last_active_on < current_date - interval '1 year';
-- pgland:check an_admin_remains
SELECT 1 WHERE NOT EXISTS (SELECT FROM users WHERE is_admin);
-- delete_one_user --
DELETE FROM users WHERE id = 19001;
-- delete_spam_users --
DELETE FROM notes WHERE author_id IN (SELECT id FROM users WHERE email LIKE '%@spam.example');
DELETE FROM users WHERE email LIKE '%@spam.example';
-- transfer_to_ghost_then_delete --
UPDATE issues SET author_id = 18001 WHERE author_id = 19002;
UPDATE notes SET author_id = 18001 WHERE author_id = 19002;
DELETE FROM users WHERE id = 19002;
-- pgland:effect webhook
SELECT 'deleted-' || id AS idempotency_key, jsonb_build_object('username', username) AS payload FROM pgland_old.users;
-- merge_users_through_catalog --
DO $$
DECLARE reference record;
BEGIN
  FOR reference IN
    SELECT conrelid::regclass AS child, attname FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = conkey[1]
    WHERE confrelid = 'users'::regclass AND contype = 'f' ORDER BY conname
  LOOP
    BEGIN
      EXECUTE format('UPDATE %s SET %I = $1 WHERE %I = $2', reference.child, reference.attname, reference.attname) USING 5, 19005;
    EXCEPTION WHEN unique_violation THEN
      RAISE NOTICE 'kept the existing row in %', reference.child;
    END;
  END LOOP;
  DELETE FROM users WHERE id = 19005;
END $$;
-- deactivate_dormant_users --
UPDATE users SET state = 'deactivated' WHERE state = 'active' AND last_active_on < now() - interval '180 days';
-- change_email_domain --
UPDATE users SET email = split_part(email, '@', 1) || '@new.example' WHERE split_part(email, '@', 2) = 'old.example';
-- pgland:check unique_emails
SELECT a.id FROM users a JOIN users b ON lower(a.email) = lower(b.email) AND a.id < b.id;
-- swap_usernames --
UPDATE users SET username = 'swapping' WHERE id = 3;
UPDATE users SET username = 'user3' WHERE id = 4;
UPDATE users SET username = 'user4' WHERE id = 3;
-- rename_user_and_mentions --
UPDATE users SET username = 'maintainer77' WHERE username = 'user77';
UPDATE notes SET body = regexp_replace(body, '@user77\M', '@maintainer77', 'g'), cached_html = NULL WHERE body ~ '@user77\M';
-- backfill_time_zones --
UPDATE users u SET time_zone = coalesce((SELECT time_zone FROM countries WHERE code = u.country), 'UTC') WHERE time_zone IS NULL;
-- clear_flag_bit --
UPDATE users SET flags = flags & ~4 WHERE flags & 4 <> 0;
-- enrol_ten_percent --
UPDATE users SET preferences = coalesce(preferences, '{}') || '{"beta": true}' WHERE abs(hashtext(username)) % 10 = 0;
-- convert_json_strings --
UPDATE users SET preferences = jsonb_set(preferences, '{digest}', to_jsonb((preferences ->> 'digest')::boolean)) WHERE jsonb_typeof(preferences -> 'digest') = 'string';
-- set_json_by_subscript --
UPDATE users SET preferences['theme'] = '"system"' WHERE id BETWEEN 1 AND 80;
-- reset_every_setting_table --
DO $$
BEGIN
  FOR number IN 1..80 LOOP
    EXECUTE 'UPDATE user_setting_' || number || ' SET value = ''off'' WHERE user_id IN (SELECT id FROM users WHERE state = ''blocked'')';
  END LOOP;
END $$;
-- block_user_completely --
UPDATE users SET state = 'blocked' WHERE id = 2;
UPDATE access_tokens SET is_revoked = true WHERE user_id = 2;
DELETE FROM members WHERE user_id = 2;
UPDATE issues SET assignee_id = NULL WHERE assignee_id = 2 AND state = 'open';
-- compute_ancestors --
WITH RECURSIVE tree (id, ancestor_ids) AS (
  SELECT id, ARRAY[id] FROM namespaces WHERE parent_id IS NULL UNION ALL SELECT n.id, t.ancestor_ids || n.id FROM namespaces n JOIN tree t ON t.id = n.parent_id)
UPDATE namespaces n SET ancestor_ids = t.ancestor_ids FROM tree t WHERE t.id = n.id;
-- move_namespace --
UPDATE namespaces SET parent_id = 3 WHERE id = 120;
-- pgland:check no_cycle
WITH RECURSIVE chain AS (SELECT id, parent_id FROM namespaces UNION ALL SELECT n.id, n.parent_id FROM namespaces n JOIN chain c ON n.id = c.parent_id) CYCLE id SET is_cycle USING visited
SELECT id FROM chain WHERE is_cycle;
-- recompute_storage --
UPDATE namespaces n SET storage_bytes = s.total FROM (SELECT p.namespace_id, sum(u.size) AS total FROM uploads u JOIN projects p ON p.id = u.project_id GROUP BY 1) s WHERE s.namespace_id = n.id;
-- restrict_visibility --
UPDATE projects p SET visibility = n.visibility FROM namespaces n WHERE n.id = p.namespace_id AND p.visibility > n.visibility;
-- pgland:check consistent
SELECT p.id FROM projects p WHERE visibility > ALL (SELECT visibility FROM namespaces WHERE id = p.namespace_id);
-- archive_idle_projects --
UPDATE projects p SET is_archived = true WHERE last_activity_at < now() - interval '2 years' AND NOT EXISTS (SELECT FROM issues WHERE project_id = p.id AND created_at > now() - interval '2 hours');
-- delete_one_project --
DELETE FROM projects WHERE name = 'project-1900';
-- delete_many_projects --
DELETE FROM projects WHERE id BETWEEN 1850 AND 1879;
-- pgland:check recorded
SELECT id FROM pgland_old.projects WHERE id NOT IN (SELECT record_id FROM deleted_records WHERE table_name = 'projects');
-- repair_open_issue_counts --
UPDATE projects p SET open_issue_count = c.total FROM (SELECT project_id, count(*) FILTER (WHERE state = 'open') AS total FROM issues GROUP BY 1) c WHERE c.project_id = p.id AND c.total <> p.open_issue_count;
-- rename_all_projects --
UPDATE projects SET name = initcap(replace(name, '-', ' ')) WHERE id <> 1900;
-- create_project_from_template --
WITH project AS (INSERT INTO projects (namespace_id, creator_id, name) VALUES (1, 1, 'from-template') RETURNING id),
copied_labels AS (INSERT INTO labels (project_id, title, color) SELECT project.id, title, color FROM labels, project WHERE project_id = 1)
INSERT INTO milestones (project_id, title, position) SELECT project.id, title, position FROM milestones, project WHERE project_id = 1;
-- remove_expired_members --
DELETE FROM members WHERE expires_on < current_date;
-- add_auditor_to_all_projects --
INSERT INTO members (project_id, user_id, access_level) SELECT id, 1, 20 FROM projects WHERE NOT is_archived
ON CONFLICT (project_id, user_id) DO UPDATE SET access_level = greatest(members.access_level, excluded.access_level);
-- demote_blocked_owners --
UPDATE members m SET access_level = 10 FROM users u WHERE u.id = m.user_id AND u.state = 'blocked' AND m.access_level > 10;
-- promote_one_owner_each --
UPDATE members SET access_level = 60 WHERE (project_id, user_id) IN (
  SELECT DISTINCT ON (project_id) project_id, user_id FROM members WHERE project_id <= 300 ORDER BY project_id, access_level DESC, user_id);
-- pgland:check every_project_has_owner
SELECT id FROM projects WHERE id <= 300 EXCEPT SELECT project_id FROM members WHERE access_level = 60;
-- add_participants_as_members --
INSERT INTO members (project_id, user_id, access_level)
SELECT 700, user_id, 10 FROM (
  SELECT author_id AS user_id FROM issues WHERE project_id = 700 UNION SELECT n.author_id FROM notes n JOIN issues i ON i.id = n.issue_id WHERE i.project_id = 700
  EXCEPT SELECT user_id FROM members WHERE project_id = 700) participants WHERE user_id IS NOT NULL;
-- synchronize_members --
MERGE INTO members m USING (VALUES (10, 50), (11, 30), (12, 30)) s (user_id, access_level) ON m.project_id = 900 AND m.user_id = s.user_id
WHEN MATCHED THEN UPDATE SET access_level = s.access_level
WHEN NOT MATCHED THEN INSERT VALUES (900, s.user_id, s.access_level)
WHEN NOT MATCHED BY SOURCE AND m.project_id = 900 THEN DELETE;
-- insert_first_milestone --
UPDATE milestones SET position = position + 1 WHERE project_id <= 500;
INSERT INTO milestones (project_id, title, position) SELECT id, 'Backlog', 1 FROM projects WHERE id <= 500;
-- swap_milestones --
SET CONSTRAINTS ALL DEFERRED;
UPDATE milestones SET position = 2 WHERE project_id = 600 AND title = 'v1';
UPDATE milestones SET position = 1 WHERE project_id = 600 AND title = 'v2';
-- roll_over_milestone --
UPDATE issues i SET milestone_id = later.id FROM milestones earlier JOIN milestones later ON later.project_id = earlier.project_id AND later.title = 'v2'
WHERE earlier.title = 'v1' AND i.milestone_id = earlier.id AND i.state = 'open' AND i.project_id <= 200;
UPDATE milestones m SET is_closed = true WHERE title = 'v1' AND NOT EXISTS (SELECT FROM issues WHERE milestone_id = m.id AND state = 'open');
-- close_stale_issues_with_todo --
WITH closed AS (UPDATE issues SET state = 'closed', closed_at = now() WHERE state = 'open' AND created_at < now() - interval '970 days' RETURNING id)
INSERT INTO todos (user_id, target_type, target_id) SELECT 18001, 'Issue', id FROM closed;
-- reopen_issues_of_busy_project --
UPDATE issues SET state = 'open', closed_at = NULL WHERE project_id = 2 AND state = 'closed';
-- pgland:check counter_matches
SELECT id FROM projects p WHERE id = 2 AND open_issue_count <> (SELECT count(*) FROM issues WHERE project_id = p.id AND state = 'open');
-- backfill_closing_time --
UPDATE issues i SET closed_at = coalesce((SELECT max(created_at) FROM notes WHERE issue_id = i.id), created_at) WHERE state = 'closed' AND closed_at IS NULL;
-- pgland:check complete
SELECT id FROM issues WHERE (state = 'closed') <> (closed_at IS NOT NULL);
-- backfill_namespace --
UPDATE issues i SET namespace_id = p.namespace_id FROM projects p WHERE p.id = i.project_id AND i.namespace_id IS NULL;
-- backfill_search_in_ranges --
DO $$
BEGIN
  FOR first_id IN 1..20000 BY 2000 LOOP
    UPDATE issues SET search = to_tsvector('english', title) WHERE id >= first_id AND id < first_id + 2000 AND search IS NULL;
  END LOOP;
END $$;
-- replace_title_prefix --
UPDATE issues SET title = 'Draft: ' || substr(title, 7) WHERE starts_with(title, '[WIP] ');
-- repair_note_counts --
UPDATE issues i SET note_count = (SELECT count(*) FROM notes WHERE issue_id = i.id) WHERE note_count <> (SELECT count(*) FROM notes WHERE issue_id = i.id);
-- pgland:check totals_match
SELECT * FROM (SELECT sum(note_count) AS cached FROM issues) i, (SELECT count(*) AS actual FROM notes) n WHERE cached <> actual;
-- mark_duplicate_issues --
UPDATE issues i SET duplicate_of_id = d.first_id FROM (SELECT project_id, title, min(id) AS first_id FROM issues GROUP BY 1, 2 HAVING count(*) > 1) d
WHERE (i.project_id, i.title) = (d.project_id, d.title) AND i.id > d.first_id;
-- rebalance_positions --
UPDATE issues i SET position = 1000 * r.position FROM (SELECT id, row_number() OVER (PARTITION BY project_id ORDER BY created_at, id) AS position FROM issues WHERE project_id <= 50) r WHERE r.id = i.id;
-- order_by_votes --
UPDATE issues i SET position = r.position FROM (SELECT id, row_number() OVER (ORDER BY vote_count DESC, id) AS position FROM issues WHERE project_id = 60) r WHERE r.id = i.id;
-- prioritize_most_voted --
UPDATE issues SET priority = 0 WHERE id IN (SELECT id FROM issues WHERE state = 'open' ORDER BY vote_count DESC, id LIMIT 20);
-- set_priority_from_labels --
UPDATE issues i SET priority = CASE lower(l.title) WHEN 'bug' THEN 1 WHEN 'feature' THEN 2 ELSE 3 END
FROM label_links k JOIN labels l ON l.id = k.label_id WHERE k.issue_id = i.id AND i.state = 'open' AND i.priority IS NULL;
-- unassign_non_members --
UPDATE issues i SET assignee_id = NULL WHERE project_id BETWEEN 100 AND 400 AND state = 'open' AND assignee_id IS NOT NULL
  AND NOT EXISTS (SELECT FROM members m WHERE m.project_id = i.project_id AND m.user_id = i.assignee_id);
-- assign_round_robin --
WITH team AS (SELECT user_id, row_number() OVER (ORDER BY user_id) - 1 AS position, count(*) OVER () AS size FROM members WHERE project_id = 800),
backlog AS (SELECT id, row_number() OVER (ORDER BY id) AS position FROM issues WHERE project_id = 800 AND assignee_id IS NULL)
UPDATE issues i SET assignee_id = team.user_id FROM backlog JOIN team ON team.position = backlog.position % team.size WHERE i.id = backlog.id;
-- remove_fraudulent_votes --
UPDATE issues SET vote_count = greatest(vote_count - 25, 0) WHERE id BETWEEN 98001 AND 98040;
-- move_one_issue --
CALL move_issue(98001, 1);
-- move_all_issues --
DO $$
DECLARE moved_id bigint;
BEGIN
  FOR moved_id IN SELECT id FROM issues WHERE project_id = 1950 ORDER BY number LOOP
    CALL move_issue(moved_id, 3);
  END LOOP;
END $$;
-- import_issues --
INSERT INTO issues (project_id, number, title, priority)
SELECT 1960, 5000 + position, item ->> 'title', (item ->> 'priority')::int
FROM jsonb_array_elements('[{"title": "Slow search", "priority": 1}, {"title": "Café menu; broken", "priority": 2}, {"title": "It''s down"}]') WITH ORDINALITY i (item, position);
-- merge_issue_notes --
UPDATE notes SET issue_id = 98002 WHERE issue_id = 40002;
UPDATE issues SET state = 'closed', closed_at = now(), duplicate_of_id = 98002 WHERE id = 40002;
-- redact_leaked_tokens --
UPDATE notes SET body = regexp_replace(body, 'tok_[0-9a-f]{32}', '[redacted]', 'g'), cached_html = NULL WHERE body ~ 'tok_[0-9a-f]{32}';
-- pgland:check none_left
SELECT 'note', id FROM notes WHERE body LIKE '%tok\_%' UNION SELECT 'issue', id FROM issues WHERE title LIKE '%tok\_%';
-- clear_html_cache --
UPDATE notes SET cached_html = NULL WHERE cached_html IS NOT NULL;
-- delete_old_system_notes --
DELETE FROM notes WHERE is_system AND created_at < now() - interval '2 years';
-- announce_on_open_issues --
INSERT INTO notes (issue_id, author_id, body, is_system) SELECT id, 18001, 'This project moves next week.', true FROM issues WHERE project_id BETWEEN 2 AND 40 AND state = 'open' ORDER BY id;
-- merge_labels_by_case --
CREATE TEMP TABLE label_merges AS SELECT a.id AS old_id, min(b.id) AS new_id FROM labels a JOIN labels b ON a.project_id = b.project_id AND lower(a.title) = lower(b.title) AND b.id < a.id GROUP BY a.id;
CREATE INDEX ON label_merges (old_id);
INSERT INTO label_links SELECT new_id, issue_id FROM label_links JOIN label_merges ON old_id = label_id ON CONFLICT DO NOTHING;
DELETE FROM labels USING label_merges WHERE id = old_id;
DROP TABLE label_merges;
-- delete_unused_labels --
DELETE FROM labels WHERE id IN (SELECT l.id FROM labels l LEFT JOIN label_links k ON k.label_id = l.id WHERE k.label_id IS NULL);
-- expand_colors --
UPDATE labels SET color = regexp_replace(color, '^#(.)(.)(.)$', '#\1\1\2\2\3\3') WHERE length(color) = 4;
-- label_by_title --
INSERT INTO label_links SELECT l.id, i.id FROM issues i JOIN labels l ON l.project_id = i.project_id AND l.title = 'bug' WHERE i.title ILIKE '%module 12%' ON CONFLICT DO NOTHING;
-- delete_orphaned_todos --
DELETE FROM todos t WHERE target_type = 'Issue' AND NOT EXISTS (SELECT FROM issues WHERE id = t.target_id);
-- finish_todos_of_closed_issues --
UPDATE todos t SET state = 'done' FROM issues i WHERE t.target_type = 'Issue' AND i.id = t.target_id AND i.state = 'closed' AND t.state = 'pending';
-- purge_todos_with_cursor --
DO $$
DECLARE finished CURSOR FOR SELECT id FROM todos WHERE state = 'done' AND created_at < now() - interval '380 days' FOR UPDATE;
BEGIN
  FOR todo IN finished LOOP
    DELETE FROM todos WHERE CURRENT OF finished;
  END LOOP;
END $$;
-- revoke_leaked_token --
UPDATE access_tokens SET is_revoked = true WHERE digest = sha256('\x00000001');
-- pgland:effect email
SELECT 'revoked-' || encode(digest, 'hex') AS idempotency_key, jsonb_build_object('to', email, 'subject', 'Token revoked', 'body', 'Create a new one.') AS payload
FROM pgland_new.access_tokens JOIN users ON id = user_id;
-- limit_token_lifetime --
UPDATE access_tokens SET expires_on = current_date + 365 WHERE expires_on IS NULL;
-- split_token_scope --
UPDATE access_tokens SET scopes = array_remove(scopes, 'api') || '{read,write}' WHERE 'api' = ANY (scopes);
-- delete_expired_tokens --
DELETE FROM access_tokens WHERE expires_on < current_date - 7 OR user_id IN (SELECT id FROM users WHERE state = 'blocked');
-- migrate_upload_paths --
UPDATE uploads SET (path, store) = ('objects/' || right(path, 32), 2) WHERE store = 1 AND size > 1000000;
-- queue_orphaned_uploads --
WITH orphans AS (DELETE FROM uploads u WHERE NOT EXISTS (SELECT FROM projects WHERE id = u.project_id) RETURNING project_id, path)
INSERT INTO jobs (queue, arguments) SELECT 'cleanup', jsonb_build_object('project', project_id, 'paths', array_agg(path ORDER BY path)) FROM orphans GROUP BY project_id;
-- retry_dead_jobs_with_jitter --
UPDATE jobs SET queue = 'retries', attempt_count = 0, run_at = now() + random() * interval '1 hour' WHERE queue = 'dead' AND attempt_count < 25;
-- delete_duplicate_jobs --
DELETE FROM jobs j WHERE queue = 'mailers' AND EXISTS (SELECT FROM jobs earlier WHERE earlier.queue = j.queue AND earlier.arguments = j.arguments AND earlier.id < j.id);
-- queue_reindexing --
INSERT INTO jobs (queue, arguments) SELECT 'reindex', jsonb_build_object('from', min(id), 'to', max(id)) FROM issues GROUP BY id / 1000 ORDER BY min(id);
