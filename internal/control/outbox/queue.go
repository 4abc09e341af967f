package outbox

// Invariants of pgland.effects:
//
//  1. An effect is claimed only if its verdict is confirmed, so no failover can
//     remove an effect that has been sent.
//  2. A claim is a lease with a random token. After it expires any server can
//     claim the effect again, so a claim alone never permits a final dot.
//  3. The final dot of an email is sent only by the holder of the token that
//     moved the row from 'pending' to 'submitting', after that was confirmed on
//     a majority. So every later primary knows of the attempt.
//  4. A row returns from 'submitting' or 'in_doubt' to 'pending' only through
//     that token, when the email is known not to be accepted, or an operator.
//     The operator must wait until the token's holder has disconnected.
//  5. A delivery is a fact, and is recorded whoever holds the lease.
//  6. All commits are asynchronous, so no row lock is held during a wait for
//     standbys: a landing that reuses a key would wait on it. If a failover
//     loses one, a webhook is repeated or an email becomes in_doubt.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/model"
)

// maxErrorCharacters limits the column last_error.
const maxErrorCharacters = 1000

var errClaimLost = errors.New("the lease on the effect was lost")

// transactionSettingsQuery starts each write. The table goes from empty to
// 100,000 pending rows in one commit, so its statistics mislead the planner,
// and index scans are forced. The timeout frees the rows of a paused server.
const transactionSettingsQuery = `
SELECT set_config('synchronous_commit', 'off', true), set_config('transaction_timeout', '10s', true),
       set_config('enable_seqscan', 'off', true), set_config('enable_bitmapscan', 'off', true),
       set_config('enable_sort', 'off', true), set_config('enable_hashjoin', 'off', true),
       set_config('enable_mergejoin', 'off', true), set_config('plan_cache_mode', 'force_generic_plan', true)`

// isConfirmedCondition holds for a row e of pgland.effects whose proposal is
// durably landed, and for a notification.
const isConfirmedCondition = `coalesce((SELECT v.confirmed AND v.state = 'landed' FROM pgland.verdicts v WHERE v.proposal_id = e.proposal_id), e.proposal_id = '')`

// Each due effect is in one of three ranges. Their queries take the condition for a
// released row e, and a limit.
const (
	pendingRange = `SELECT sequence_number FROM pgland.effects e WHERE destination = $1 AND state = 'pending' AND %[1]s AND `
	inIndexOrder = ` ORDER BY next_attempt_at, ordinal LIMIT %[2]s FOR NO KEY UPDATE SKIP LOCKED`

	priorityRange = pendingRange + `next_attempt_at = '-infinity' AND ordinal <= 100` + inIndexOrder
	retryRange    = pendingRange + `next_attempt_at > '-infinity' AND next_attempt_at <= now()` + inIndexOrder
	// Large proposals take turns at random.
	bulkRange = `
		SELECT sequence_number
		FROM unnest(array_shuffle(ARRAY(SELECT proposal_id FROM pgland.effect_backlogs e WHERE destination = $1 AND %[1]s))) backlog (proposal_id),
		     LATERAL (` + backlogQuery + ` LIMIT %[2]s FOR NO KEY UPDATE SKIP LOCKED) effect LIMIT %[2]s`
	backlogQuery = `
		SELECT sequence_number FROM pgland.effects WHERE proposal_id = backlog.proposal_id AND destination = $1
		  AND state = 'pending' AND next_attempt_at = '-infinity' AND ordinal > 100 ORDER BY ordinal - 100`
)

const deleteEmptyBacklogsQuery = `
DELETE FROM pgland.effect_backlogs WHERE destination = $1 AND proposal_id = ANY (ARRAY(
  SELECT proposal_id FROM pgland.effect_backlogs backlog WHERE destination = $1 AND (` + backlogQuery + ` LIMIT 1) IS NULL FOR UPDATE SKIP LOCKED))`

// claimQueryFormat takes the three ranges in order of preference.
const claimQueryFormat = `
WITH first_range AS MATERIALIZED (%s), second_range AS MATERIALIZED (%s), third_range AS MATERIALIZED (%s)
UPDATE pgland.effects e
SET claim_token = gen_random_uuid(), attempt_count = attempt_count + 1, next_attempt_at = now() + $3::interval
WHERE sequence_number = ANY (ARRAY(TABLE first_range UNION ALL TABLE second_range UNION ALL TABLE third_range))
RETURNING sequence_number, key_digest, claim_token, attempt_count, proposal_id, destination, content, ` + restartAgeExpression

// recordResultQuery also compares the key, because a restore reuses sequence numbers.
const recordResultQuery = `
UPDATE pgland.effects
SET state = $3, last_error = $4, next_attempt_at = now() + $5::interval, claim_token = NULL,
    delivered_at = CASE WHEN $3 = 'delivered' THEN now() END
WHERE sequence_number = $1 AND state <> 'delivered' AND (claim_token = $2 OR $3 = 'delivered' AND destination = $6 AND key_digest = $7)`

const renewLeaseQuery = `
UPDATE pgland.effects SET next_attempt_at = now() + $3::interval WHERE sequence_number = $1 AND claim_token = $2`

// expireSubmissionsQuery keeps the token, so a late result still counts.
const expireSubmissionsQuery = `
UPDATE pgland.effects
SET state = 'in_doubt', last_error = 'the pgland server stopped responding at the final dot of the email'
WHERE sequence_number = ANY (ARRAY(
  SELECT sequence_number FROM pgland.effects WHERE state = 'submitting' AND destination = $1 AND next_attempt_at <= now()
  FOR NO KEY UPDATE SKIP LOCKED))`

// The state is compared through a function so that the planner cannot choose
// the index of pending effects, which it would have to scan completely.
const markSubmittingQuery = `
UPDATE pgland.effects SET state = 'submitting', next_attempt_at = now() + $3::interval, sender_id = $4
WHERE sequence_number = $1 AND claim_token = $2 AND starts_with(state, 'pending')`

// claim is the lease on one effect for one attempt.
type claim struct {
	id           int64
	keyDigest    string
	token        pgtype.UUID
	attemptCount int
	proposalID   string
	effect       model.Effect
	// restartAge is the value of restartAgeExpression.
	restartAge *time.Duration
}

// result is a finished attempt.
type result struct {
	claim *claim
	outcome
	retryDelay time.Duration
}

// queueUpdate is the work of one transaction on one destination's effects.
type queueUpdate struct {
	destination   string
	leaseDuration time.Duration
	results       []result
	// renewals are claims whose lease is extended.
	renewals   []*claim
	cleansUp   bool
	claimLimit int
	// reservedCount is the part of claimLimit that only priority effects can use.
	reservedCount  int
	prefersRetries bool
}

// applyUpdate executes update in one round trip and returns the new claims.
func applyUpdate(ctx context.Context, pool *primary.Pool, update queueUpdate) (claims []*claim, err error) {
	cipher, err := pool.GetCipher(ctx)
	if err != nil {
		return nil, err
	}
	var batch pgx.Batch
	batch.Queue(transactionSettingsQuery)
	for _, result := range update.results {
		batch.Queue(recordResultQuery, result.claim.id, result.claim.token, result.state, cipher.EncryptText(formatError(result.err)), result.retryDelay,
			update.destination, result.claim.keyDigest)
	}
	for _, claim := range update.renewals {
		batch.Queue(renewLeaseQuery, claim.id, claim.token, update.leaseDuration)
	}
	if update.cleansUp {
		batch.Queue(expireSubmissionsQuery, update.destination)
		batch.Queue(deleteEmptyBacklogsQuery, update.destination)
	}
	if update.claimLimit > 0 {
		query := buildClaimQuery(update.prefersRetries)
		batch.Queue(query, update.destination, update.claimLimit, update.leaseDuration, update.reservedCount).Query(func(rows pgx.Rows) (err error) {
			claims, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (*claim, error) { return scanClaim(cipher, row) })
			return err
		})
	}
	if err := pool.SendBatch(ctx, &batch).Close(); err != nil {
		return nil, err
	}
	return claims, nil
}

func buildClaimQuery(prefersRetries bool) string {
	isReleased := isConfirmedCondition
	if failpoint.IsEnabled("defect_early_effect") {
		isReleased = "true"
	}
	second, third := bulkRange, retryRange
	if prefersRetries {
		second, third = third, second
	}
	// The first range can use $2 slots, and the others leave $4 of them free.
	const remainder = `$2 - $4 - (SELECT count(*) FROM first_range)`
	return fmt.Sprintf(claimQueryFormat, fmt.Sprintf(priorityRange, isReleased, `$2`), fmt.Sprintf(second, isReleased, `greatest(0, `+remainder+`)`),
		fmt.Sprintf(third, isReleased, `greatest(0, `+remainder+` - (SELECT count(*) FROM second_range))`))
}

func scanClaim(cipher *encryption.Cipher, row pgx.CollectableRow) (*claim, error) {
	var c claim
	var content []byte
	err := row.Scan(&c.id, &c.keyDigest, &c.token, &c.attemptCount, &c.proposalID, &c.effect.Destination, &content, &c.restartAge)
	if err != nil {
		return nil, err
	}
	return &c, cipher.DecryptEffect(content, &c.effect)
}

// executeConfirmed runs an UPDATE and returns nil only when
// the change is durable on a majority.
func executeConfirmed(ctx context.Context, pool *primary.Pool, query string, arguments ...any) (isChanged bool, err error) {
	conn, err := pool.Acquire(ctx)
	if err != nil {
		return false, err
	}
	defer conn.Release()
	var batch pgx.Batch
	batch.Queue("BEGIN")
	batch.Queue(transactionSettingsQuery)
	batch.Queue(query, arguments...).Exec(func(tag pgconn.CommandTag) error {
		isChanged = tag.RowsAffected() > 0
		return nil
	})
	batch.Queue("COMMIT") // It releases the row before the wait for standbys.
	err = pool.Confirm(ctx, conn.Conn(), batch.QueuedQueries...)
	return isChanged, err
}

// formatError returns bounded text without control characters or invalid UTF-8,
// which a destination's reply can contain and a text column cannot.
func formatError(err error) string {
	if err == nil {
		return ""
	}
	return strings.Map(func(character rune) rune {
		if unicode.IsGraphic(character) {
			return character
		}
		return ' '
	}, fmt.Sprintf("%.*s", maxErrorCharacters, err.Error()))
}
