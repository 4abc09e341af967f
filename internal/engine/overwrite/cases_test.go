package overwrite_test

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/engine/overwrite/overwritetest"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

//go:embed testdata/schema.sql
var schemaSQL string

var updatesVerdicts = flag.Bool("update", false, "rewrite the verdicts in testdata/cases")

func newFixture(t *testing.T) *overwritetest.Fixture {
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	administrator := database.Connect(t)
	database.Exec(t, `CREATE TRUSTED LANGUAGE other_language HANDLER plpgsql_call_handler`)
	for _, stampedColumn := range []string{"accounts.updated_by", "accounts.is_dirty"} {
		require.NoError(t, declaration.Add(t.Context(), administrator, declaration.Overwrite, stampedColumn))
	}
	f := overwritetest.NewFixture(t, database)
	f.Commit(`SET app.actor = 'customer'`)
	return f
}

// Each file in testdata/cases is a sequence of these sections:
//
//	-- setup --            SQL that is committed at once
//	-- customer --         SQL that is committed between the rehearsal and the landing of each later proposal
//	-- lands --            a proposal, which is rehearsed after reset_rows()
//	-- refused[: TEXT] --  the same, for one whose refusal or hint contains TEXT
//
// After "lands" or "refused", the words "with feed" give the landing a simulated change feed. It has none otherwise, as after a change of leader.
func TestCases(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/cases/*.txtar")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { verifyCaseFile(t, path) })
	}
}

func verifyCaseFile(t *testing.T, path string) {
	f := newFixture(t)
	archive, err := txtar.ParseFile(path)
	require.NoError(t, err)
	var customerSQL string
	for index, section := range archive.Files {
		sql := string(section.Data)
		kind, expectedText, _ := strings.Cut(section.Name, ": ")
		kind, hasFeed := strings.CutSuffix(kind, " with feed")
		switch kind {
		case "setup":
			f.Commit(sql)
		case "customer":
			customerSQL = sql
		default:
			f.TestRemoval = nil
			commitCustomerWrites := func() { f.Commit(customerSQL) }
			if hasFeed {
				commitCustomerWrites = func() { f.TestRemoval = commitWithSimulatedFeed(t, f, customerSQL) }
			}
			verdict, text := judgeProposal(f, sql, commitCustomerWrites, index)
			if *updatesVerdicts && verdict != kind {
				archive.Files[index].Name = verdict
				if hasFeed {
					archive.Files[index].Name += " with feed"
				}
				require.NoError(t, os.WriteFile(path, txtar.Format(archive), 0o600))
			}
			assert.Equal(t, kind, verdict, "%safter %s%s", sql, customerSQL, text)
			assert.Contains(t, text, expectedText, sql)
		}
	}
}

func judgeProposal(f *overwritetest.Fixture, source string, commitCustomerWrites func(), earlyCount int) (verdict, text string) {
	f.Commit(`CALL reset_rows()`)
	oldestRunningXID := f.AssignXID()
	rehearsed := f.Rehearse(source)
	commitCustomerWrites()
	err := f.Execute(f.BindLanding(rehearsed, rehearsed.Evidence.Baseline, oldestRunningXID), earlyCount).CheckOverwrites()
	if refusal, isRefusal := errors.AsType[*model.Refusal](err); isRefusal {
		return "refused", refusal.Message + ". " + refusal.Hint
	} else if err != nil {
		return "fails", err.Error()
	}
	return "lands", ""
}

// commitWithSimulatedFeed commits sql. Like the change feed, its result knows the deletes and updates of each table, but no old value outside a key.
func commitWithSimulatedFeed(t *testing.T, f *overwritetest.Fixture, sql string) overwrite.RemovalTest {
	f.Commit(`SELECT pg_stat_force_next_flush()`)
	f.Commit(`BEGIN; ` + sql)
	var deletedOIDs, updatedOIDs []uint32
	require.NoError(t, f.Customer.QueryRow(t.Context(), `SELECT array_agg(relid) FILTER (WHERE n_tup_del > 0), array_agg(relid) FILTER (WHERE n_tup_upd > 0)
		FROM pg_stat_xact_user_tables`).Scan(&deletedOIDs, &updatedOIDs))
	f.Commit(`COMMIT`)
	return func(_ context.Context, table footprint.Table, columnNames []string) (bool, error) {
		testsOnlyKey := len(table.Identity) > 0 && sliceset.ContainsAll(table.Identity, columnNames)
		return slices.ContainsFunc(table.Leaves, func(oid uint32) bool {
			return slices.Contains(deletedOIDs, oid) || !testsOnlyKey && slices.Contains(updatedOIDs, oid)
		}), nil
	}
}
