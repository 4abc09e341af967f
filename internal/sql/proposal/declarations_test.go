package proposal_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/sql/proposal"
)

func TestDeclarationOrLabelIsNotTakenForAStatement(t *testing.T) {
	t.Parallel()
	for _, source := range []string{
		"DO $$ DECLARE r t%ROWTYPE; notify boolean; BEGIN r.a := 1; END $$",
		"DO $$ BEGIN <<nested>> DECLARE r t%ROWTYPE; truncate boolean; BEGIN r.a := 1; END; END $$",
		"DO $$ DECLARE a int; lock boolean; BEGIN lock := true; END $$",
		"DO $$ DECLARE r t%ROWTYPE; BEGIN <<checkpoint>> LOOP r.a := 1; EXIT; END LOOP checkpoint; END $$",
	} {
		file, err := proposal.Parse([]byte(source))
		if assert.NoError(t, err, source) {
			assert.Equal(t, source, file.Statements[0].SQL)
		}
	}
	for _, source := range []string{
		"DO $$ DECLARE r t%ROWTYPE; BEGIN r.a := 1; DECLARE BEGIN LISTEN changes; END; END $$",
		"DO $$ DECLARE r t%ROWTYPE; BEGIN r.a := 1; PERFORM declare, CASE WHEN a THEN declare END FROM t; LISTEN changes; END $$",
	} {
		_, err := proposal.Parse([]byte(source))
		assert.ErrorContains(t, err, "UNLISTEN are not allowed", source)
	}
}
