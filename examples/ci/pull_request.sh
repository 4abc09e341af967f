#!/bin/sh
# Rehearses a proposal file on each push to a pull request, and lands it on the merge.
#
#   pull_request.sh push|merge FILE HEAD_COMMIT PULL_REQUEST_URL > comment.md
#
# HEAD_COMMIT is the last commit of the pull request, also on the merge. The exit code is pgland's.
set -eu
event=$1
file=$2
head_commit=$3
ticket_url=$4

case $event in
  push) command=submit ;;
  merge) command=run ;;
  *) echo "the event is $event, expected push or merge" >&2; exit 2 ;;
esac
pgland lint "$file" >&2

# The path is the change key, so one file lands at most once. The idempotency key selects the reviewed revision on the merge.
exit_code=0
result=$(pgland "$command" "$file" --json --change "$file" --ticket "$ticket_url" --idempotency-key "$head_commit:$file") || exit_code=$?
proposal_id=$(printf '%s\n' "$result" | sed -n 's/^{"id":"\([a-z0-9]*\)".*/\1/p')
if [ -n "$proposal_id" ]; then
  pgland show "$proposal_id" --format markdown
fi
exit "$exit_code"
