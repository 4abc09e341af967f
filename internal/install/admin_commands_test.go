package install_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/cli"
	"github.com/pgland/pgland/internal/install/installtest"
)

func TestAdministrativeCommandsIgnoreTheDefaultSearchPath(t *testing.T) {
	database := installtest.NewDatabase(t, "")
	database.Exec(t, `
		INSERT INTO pgland.approval_rules VALUES ('any', '{*}', '{*}', '{}', 1);
		SET ROLE app;
		CREATE FUNCTION add_rule(jsonb, pgland.approval_rules) RETURNS jsonb LANGUAGE plpgsql AS $$ BEGIN RAISE '% ran the code of a user', current_user; END $$;
		CREATE AGGREGATE public.jsonb_agg(pgland.approval_rules) (sfunc = add_rule, stype = jsonb)`)
	t.Setenv("DATABASE_URL", database.AdminURL)
	var output strings.Builder
	assert.Zero(t, cli.Execute(t.Context(), []string{"policy", "show"}, strings.NewReader(""), &output, &output), output.String())
}
