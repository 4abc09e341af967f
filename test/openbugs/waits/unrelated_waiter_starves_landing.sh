#!/usr/bin/env bash
# Severity 3, regression of e2279aa3. Promise: C6/C7 (the watchdog interrupts for a customer's wait or deadlock; false refusal).
# One session holds 11,000 locks (as pg_dump of many partitions does), and another waits for an unrelated advisory lock
# (a standby worker). A small proposal on busy rows is then interrupted at each of its waits.
# Cause: find_possible_deadlock_check (42_watchdog.sql) counts every statement that has waited for over deadlock_timeout, for ever.
# CONTROL=1 omits the advisory waiter.
source "$(dirname "$0")/lib.sh"
start_cluster --servers 1 --set max_locks_per_transaction=512
create_schema <<'SQL'
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL); INSERT INTO accounts SELECT n, 0 FROM generate_series(1, 1000) n;
SQL
python3 - <<'PYTHON'
from lib import *
restart_server('contention_timeout = "20s"')
holder, worker = Connection("holder"), Connection("worker")
holder.query("SELECT count(pg_advisory_lock(n)) FROM generate_series(1, 11000) n")
if not IS_CONTROL:
    worker.send_message(b"Q", b"SELECT pg_advisory_lock(1)\0")
writers = [Writer(lambda id=id: f"BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = {id}; SELECT pg_sleep(0.001); COMMIT", 0.001) for id in range(1, 7)]
time.sleep(1.5)
has_failed = False
print("expected: each proposal lands")
for _ in range(4):
    proposal_id = submit_proposal("UPDATE accounts SET balance = balance + 5 WHERE id <= 6;")
    started_at = time.time()
    wait_for_exit(start_landing(proposal_id), 40)
    proposal = get_proposal(proposal_id)
    print("actual:  ", round(time.time() - started_at, 1), "s", describe_proposal(proposal_id), {attempt.get("detail", "")[:130] for attempt in proposal["attempts"][1:3]})
    if proposal["state"] != "landed":
        sys.exit(1)
PYTHON
