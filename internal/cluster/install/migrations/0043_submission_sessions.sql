-- The session that recorded an email's last submission. While it is connected, its server may still send the final dot.
ALTER TABLE pgland.effects ADD submission_pid integer, ADD submitted_at timestamptz;
