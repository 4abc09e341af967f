package scheduler

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/model"
)

const (
	// maxSampledKeys is per table.
	maxSampledKeys  = 200
	samplingTimeout = 500 * time.Millisecond
)

// listOverwriteRisks puts first the columns that customers have written since the branch point, then those of the busiest tables.
// It reads rows on the primary only if that can change the order, and if a login there writes nothing.
func (s *rehearser) listOverwriteRisks(ctx context.Context, role string, rehearsed *rehearsal.Rehearsal, hasLoginTrigger bool) []model.OverwriteRisk {
	risks := rehearsed.Evidence.Baseline.ListRisks()
	busyCount := 0
	for index, risk := range risks {
		for _, leaf := range rehearsed.Program.Catalog.ListLeaves(rehearsed.Evidence.Baseline[risk.Table].OID) {
			risks[index].TableWriteRate += s.clock.GetUpdateRate(leaf.OID)
		}
		if risks[index].TableWriteRate > 0 {
			busyCount++
		}
	}
	if busyCount > 1 && !hasLoginTrigger && !rehearsed.Result.HasWideRow {
		err := s.markChangedColumns(ctx, role, rehearsed, risks)
		if err != nil {
			s.Logger.DebugContext(ctx, "cannot sample the rehearsed rows on the primary", "error", sqlstate.RemoveMessage(err))
		}
	}
	ranks := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(risks, func(left, right model.OverwriteRisk) int {
		return cmp.Or(ranks[left.HasChanged]-ranks[right.HasChanged], cmp.Compare(right.TableWriteRate, left.TableWriteRate))
	})
	return risks
}

// markChangedColumns sets HasChanged in risks.
func (s *rehearser) markChangedColumns(ctx context.Context, role string, rehearsed *rehearsal.Rehearsal, risks []model.OverwriteRisk) error {
	ctx, cancel := context.WithTimeout(ctx, samplingTimeout)
	defer cancel()
	config, err := s.Pool.GetConnConfig()
	if err != nil {
		return err
	}
	config.User = install.RunnerPrefix + role
	session, err := execution.Connect(ctx, config, role, "pgland_scan")
	if err != nil {
		return err
	}
	defer session.Close()
	rule := rehearsed.Program.Overwrites
	rule.Baseline = rehearsed.Evidence.Baseline
	keysByOID := map[uint32][][]string{}
	for _, updated := range rehearsed.Evidence.UpdatedKeys {
		keys := keysByOID[updated.TableOID]
		keysByOID[updated.TableOID] = append(keys, updated.Keys[:min(len(updated.Keys), maxSampledKeys-len(keys))]...)
	}
	for oid, keys := range keysByOID {
		root := rehearsed.Program.Catalog.GetTable(oid)
		isBusy := slices.ContainsFunc(risks, func(risk model.OverwriteRisk) bool {
			return risk.Table == root.QualifiedName && risk.TableWriteRate > 0
		})
		if !isBusy || !slices.Contains(rehearsed.Evidence.ReadableTables, root.QualifiedName) {
			continue
		}
		isChanged, err := rule.FindChangedColumns(ctx, session.GetConnection(), root, keys)
		if err != nil {
			return err
		}
		for index, risk := range risks {
			if risk.Table == root.QualifiedName {
				risks[index].HasChanged = isChanged[risk.Column] || risk.Column == "" && len(isChanged) > 0
			}
		}
	}
	return nil
}
