#!/bin/sh
# Rehearses a proposal file on each push to a pull request, and lands it on the merge.
#
#   pull_request.sh push|merge FILE PULL_REQUEST_URL > comment.md
#
# The path of FILE is the change key, so one file lands at most once. The exit code is pgland's.
set -eu
event=$1
file=$2
ticket_url=$3

read_first_id() { grep -o '"id":"[a-z0-9]*"' | head -n 1 | cut -d '"' -f 4; }

# wait_for_rehearsal ends as `pgland submit` would. A cancelled job can have left proposal_id in its rehearsal.
wait_for_rehearsal() {
  while report=$(pgland show "$proposal_id" --json) || return; do
    case $(printf %s "$report" | grep -o '"state":"[a-z]*"' | head -n 1) in
      *queued* | *rehearsing*) sleep 1 ;;
      *refused*) return 3 ;;
      *) return 0 ;;
    esac
  done
}

pgland lint "$file" >&2
# proposal_id is the revision that is not refused, if it has exactly this file.
revisions=$(pgland list --json --change "$file" --state queued,rehearsing,rehearsed,sealing,landing,landed)
proposal_id=$(printf %s "$revisions" | read_first_id)
if [ -n "$proposal_id" ]; then
  difference=$(pgland diff "$proposal_id" "$file")
  [ -z "$difference" ] || proposal_id=
fi

exit_code=0
case $event:$proposal_id in
  push:)
    result=$(pgland submit "$file" --json --change "$file" --ticket "$ticket_url") || exit_code=$?
    proposal_id=$(printf %s "$result" | read_first_id) ;;
  push:*) wait_for_rehearsal || exit_code=$? ;;
  merge:) echo "no open revision has the content of $file: run the push job on it first" >&2; exit 1 ;;
  merge:*) pgland land "$proposal_id" > /dev/null || exit_code=$? ;;
  *) echo "the event is $event, expected push or merge" >&2; exit 2 ;;
esac
if [ -n "$proposal_id" ]; then
  pgland show "$proposal_id" --format markdown
fi
exit "$exit_code"
