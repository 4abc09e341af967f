#!/usr/bin/env bash
# Severity 3, regression of 8ed47e25. Promise: C6 (contention after 2 minutes of failed attempts; false refusal with a false cause).
# A proposal that draws no sequence value (UPDATE by EXECUTE) waits 6 s for a customer's row lock. Other customers insert meanwhile
# into the table, whose key is smallserial. It is refused: "failed attempts have used N values of sequence".
# Cause: sequence_budget.go measureSequences counts customers' draws, for each sequence of every accessed table of an opaque proposal.
# CONTROL=1 omits the customers' inserts.
source "$(dirname "$0")/lib.sh"
start_cluster --servers 1
create_schema <<'SQL'
CREATE TABLE queues (name text PRIMARY KEY); INSERT INTO queues VALUES ('tickets');
CREATE TABLE tickets (id smallserial PRIMARY KEY, priority int NOT NULL DEFAULT 0); INSERT INTO tickets (priority) SELECT 0 FROM generate_series(1, 28000);
SQL
python3 - <<'PYTHON'
from lib import *
proposal_id = submit_proposal("DO $$ BEGIN EXECUTE format('UPDATE %I SET priority = priority + 1 WHERE id = 1', (SELECT name FROM queues)); END $$;")
if not IS_CONTROL:
    writer = Writer(lambda: "INSERT INTO tickets DEFAULT VALUES", 0.005)
holder = Connection()
landing = None
holder.query("BEGIN; SELECT FROM tickets WHERE id = 1 FOR UPDATE")
landing = start_landing(proposal_id)
for _ in range(20):
    time.sleep(0.3)
    holder.query("COMMIT; BEGIN; SELECT FROM tickets WHERE id = 1 FOR UPDATE")
holder.query("COMMIT")
wait_for_exit(landing, 30)
print("expected: landed")
print("actual:  ", describe_proposal(proposal_id))
sys.exit(get_proposal(proposal_id)["state"] != "landed")
PYTHON
