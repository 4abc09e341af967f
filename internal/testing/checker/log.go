package checker

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pglogrepl"

	"github.com/pgland/pgland/internal/testing/checker/commitlog"
	"github.com/pgland/pgland/internal/testing/checker/replay"
	"github.com/pgland/pgland/model"
)

const (
	productTablePrefix = "pgland."
	verdictTable       = "pgland.verdicts"
)

// logFacts is what the commit log and the model say happened.
type logFacts struct {
	verdicts map[string]loggedVerdict
	// effects holds each key with the first landing that released it.
	effects map[effectKey]expectedEffect
	tags    []int64
}

type loggedVerdict struct {
	verdict
	commit pglogrepl.LSN
}

// logReplayer feeds the commit log to the model.
type logReplayer struct {
	*Checker
	model  *replay.Database
	facts  logFacts
	report *Report
}

// replayLog checks P2, and the parts of P1 and P3 that the log alone decides.
func (c *Checker) replayLog(ctx context.Context, log *commitlog.Log, database *replay.Database, report *Report) (*logFacts, error) {
	replayer := &logReplayer{c, database, logFacts{verdicts: map[string]loggedVerdict{}, effects: map[effectKey]expectedEffect{}}, report}
	if err := log.Read(ctx, func(transaction commitlog.Transaction) error { return replayer.replayTransaction(ctx, transaction) }); err != nil {
		return nil, err
	}
	differing, err := database.ListDifferingTables(ctx)
	if err != nil {
		return nil, err
	}
	if len(differing) > 0 {
		return nil, fmt.Errorf("the commit log has a gap: its replay differs from the primary in %s", strings.Join(differing, ", "))
	}
	slices.Sort(replayer.facts.tags)
	c.history.mutex.Lock()
	defer c.history.mutex.Unlock()
	report.AcknowledgedCommitCount = len(c.history.acknowledgedTags)
	for _, tag := range c.history.acknowledgedTags {
		if _, isPresent := slices.BinarySearch(replayer.facts.tags, tag); !isPresent {
			c.violations.addf(PromiseSerialResult, "the acknowledged customer commit with %s=%d is lost", c.config.TagColumn, tag)
		}
	}
	return &replayer.facts, nil
}

func (r *logReplayer) replayTransaction(ctx context.Context, transaction commitlog.Transaction) error {
	changes, err := r.model.ResolveSwaps(ctx, transaction.Changes)
	if err != nil {
		return err
	}
	var landedRows []commitlog.Row
	userChanges := slices.DeleteFunc(changes, func(change commitlog.Change) bool {
		if change.Table == verdictTable && r.addVerdictChange(change, transaction.EndLSN) {
			landedRows = append(landedRows, change.New)
		} else if change.Table == verdictTable && len(landedRows) == 1 {
			// A shadow landing then sets the time that its staged rows saw.
			landedRows[0] = change.New
		}
		return strings.HasPrefix(change.Table, productTablePrefix)
	})
	switch len(landedRows) {
	case 0:
		r.addCustomerChanges(userChanges, transaction.EndLSN)
	case 1:
		if err := r.checkLanding(ctx, landedRows[0], userChanges, transaction.EndLSN); err != nil {
			return err
		}
	default:
		return fmt.Errorf("%d proposals landed in one transaction, which the checker does not model", len(landedRows))
	}
	return r.model.Apply(ctx, userChanges)
}

// addVerdictChange reports whether the change inserted a landed verdict.
func (r *logReplayer) addVerdictChange(change commitlog.Change, commit pglogrepl.LSN) bool {
	id := change.New.GetColumn("proposal_id").Value
	written := verdict{state: model.State(change.New.GetColumn("state").Value)}
	if written.state == model.StateLanded {
		written.transactionID, _ = strconv.ParseUint(change.New.GetColumn("transaction_id").Value, 10, 64)
	} else {
		var refusal model.Refusal
		_ = json.Unmarshal([]byte(change.New.GetColumn("refusal").Value), &refusal)
		written.reason = refusal.Reason
	}
	earlier, hasEarlier := r.facts.verdicts[id]
	switch {
	case change.Operation == commitlog.Insert && !hasEarlier:
		r.facts.verdicts[id] = loggedVerdict{written, commit}
		if written.state == model.StateRefused {
			r.report.RefusedCount++
		}
		return written.state == model.StateLanded
	case change.Operation != commitlog.Update || (hasEarlier && written.state != earlier.state):
		r.violations.addf(PromiseOneVerdict, "the commit at %s replaced a verdict with %s %v%v", commit, change.Operation, change.OldKey, change.New)
	}
	return false
}

func (r *logReplayer) addCustomerChanges(changes []commitlog.Change, commit pglogrepl.LSN) {
	for _, change := range changes {
		if strings.HasPrefix(change.Table, probeTablePrefix) {
			if strings.HasSuffix(change.Table, tokenTableSuffix) {
				r.violations.addf(PromiseAtomicity, "the commit at %s wrote a probe's row in %s without its verdict", commit, change.Table)
			}
			continue
		}
		r.report.CustomerWriteCount++
		if column := change.New.GetColumn(r.config.TagColumn); change.Operation == commitlog.Insert && !column.IsNull {
			if tag, err := strconv.ParseInt(column.Value, 10, 64); err == nil {
				r.facts.tags = append(r.facts.tags, tag)
			}
		}
	}
}

func (r *logReplayer) checkLanding(ctx context.Context, verdictRow commitlog.Row, changes []commitlog.Change, commit pglogrepl.LSN) error {
	id := verdictRow.GetColumn("proposal_id").Value
	record, isKnown := r.history.getProposal(id)
	if !isKnown {
		// The response to its submission never arrived.
		proposal, err := r.api.GetProposal(ctx, id)
		if err != nil {
			return fmt.Errorf("get the source of proposal %s: %w", id, err)
		}
		record.source, record.role = proposal.Source, proposal.Role
		record.isSeries = proposal.Series != nil
		record.isSchemaStep = proposal.Strategy == model.StrategySchema
		record.part = proposal.Part
	}
	if record.isSeries || verdictRow.GetColumn("transaction_id").IsNull {
		hasDirective := strings.Contains(record.source, "pgland:batch") || strings.Contains(record.source, "pgland:migration")
		r.checkSeriesVerdict(id, record.isSeries && hasDirective, changes)
		return nil
	} else if record.part != nil {
		r.checkPart(record.part, changes)
	}
	landing := replay.Landing{Source: record.source, Role: record.role, ExecutedAt: verdictRow.GetColumn("executed_at").Value, Changes: changes}
	if record.isSchemaStep {
		if len(changes) > 0 {
			r.violations.addf(PromiseSerialResult, "the schema step %s committed with %d writes", id, len(changes))
		}
		return r.model.ApplySchemaStep(ctx, landing)
	}
	outcome, err := r.model.CheckLanding(ctx, landing)
	if err != nil {
		return fmt.Errorf("re-execute proposal %s: %w", id, err)
	}
	if outcome.Mismatch != "" {
		r.violations.addf(PromiseSerialResult, "proposal %s, committed at %s: %s\n%.1000s", id, commit, outcome.Mismatch, record.source)
	}
	if record.rehearsed != nil {
		r.report.DriftCheckedCount++
		if outcome.SwappedCounts != nil {
			changes = omitWithdrawnInserts(changes)
		}
		counts := countLanded(changes, outcome.Effects, r.model.GetRoot)
		for kind, count := range outcome.SwappedCounts {
			counts[string(kind.Operation)+" "+kind.Root] += count
		}
		if drift := record.rehearsed.describeDrift(counts); drift != "" {
			r.violations.addf(PromiseSerialResult, "proposal %s landed beyond its drift limit: %s", id, drift)
		}
	}
	if strings.HasPrefix(record.source, probeTitle) {
		r.report.ProbeLandedCount++
	} else {
		r.report.LandedCount++
	}
	if outcome.HasGeneratedValues {
		r.report.GeneratedValueCount++
	}
	for _, effect := range outcome.Effects {
		key, payload := effectKey{effect.Destination, effect.IdempotencyKey}, normalizePayload(effect.Destination, []byte(effect.Payload))
		if earlier, isReused := r.facts.effects[key]; !isReused {
			r.facts.effects[key] = expectedEffect{proposalID: id, commit: commit, payload: payload}
		} else if earlier.payload != payload {
			r.violations.addf(PromiseEffects, "proposals %s and %s both landed, with different payloads for %s", earlier.proposalID, id, key)
		}
	}
	return nil
}
