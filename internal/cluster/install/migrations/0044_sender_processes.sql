-- The server process that may still send an email's final dot. It is NULL once that process has ended the attempt, or has exited.
ALTER TABLE pgland.effects DROP submission_pid, DROP submitted_at, ADD sender_id text;

-- The label of the base backup from which the primary was started before the installation or the last adoption.
ALTER TABLE pgland.origin ADD backup_label text;
UPDATE pgland.origin SET backup_label = encode(sha256(pg_read_binary_file('backup_label.old', true)), 'hex');
