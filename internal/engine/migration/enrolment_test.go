package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestTableAfterADumpHeaderIsEnrolled(t *testing.T) {
	f := newFixture(t)
	f.landMigration(`SET check_function_bodies = false; SET row_security = off; CREATE TABLE offers (id int PRIMARY KEY)`)
	require.True(t, pgtest.QueryValue[bool](t, f.admin, `SELECT is_enrolled FROM pgland.enrolment WHERE table_oid = 'offers'::regclass`))
}
