package changefeed_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestTextWithoutAUTF8FormDoesNotEndTheFeed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ encoding, validText, invalidHex string }{
		{"SQL_ASCII", "café", "e9"},
		{"WIN1252", "5 €", "81"},
		{"EUC_JP", "日本語ｱé", "f5a1"},
		// This character converts to one that converts back to a2e2.
		{"EUC_JP", "≒", "adf0"},
	} {
		t.Run(test.encoding, func(t *testing.T) {
			database := installtest.InstallInto(t, pgtest.NewEncodedDatabase(t, test.encoding), `CREATE TABLE items (name text PRIMARY KEY, note text)`)
			f := &fixture{recorder: newRecorder()}
			f.feed = runFeed(t, database.ServiceURL, f.recorder, changefeed.Config{})
			waitForCoverage(t, f.feed)
			customer := database.Connect(t)
			pgtest.Execute(t, customer, `SET client_encoding = 'UTF8'`)
			invalidText := fmt.Sprintf(`convert_from('\x61%s', '%s')`, test.invalidHex, test.encoding)
			pgtest.Execute(t, customer, fmt.Sprintf(`INSERT INTO items VALUES ('%[1]s', %[2]s), (%[2]s, NULL), ('last', '%[1]s')`, test.validText, invalidText))
			assert.Equal(t, []string{
				"insert items new(*name=" + test.validText + " note=<absent>)",
				"keyless " + pgtest.QueryValue[string](t, customer, `SELECT 'items'::regclass::oid::text`),
				"insert items new(*name=last note=" + test.validText + ")",
			}, f.syncChanges(t))
		})
	}
}
