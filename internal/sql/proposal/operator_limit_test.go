package proposal_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/proposal"
)

// fillFile repeats element until the file is almost as large as the limit.
func fillFile(prefix, element, suffix string) string {
	return prefix + strings.Repeat(element, (proposal.MaxSQLBytes-len(prefix+suffix))/len(element)) + suffix
}

func TestFileWithTooManyOperatorsIsRejected(t *testing.T) {
	t.Parallel()
	expression := strings.Repeat("+-", 150) + "1"
	for _, source := range []string{
		fillFile("SELECT ", expression+",", "1"),
		fillFile("SELECT ", "1*1*1*1,", "1"),
		fillFile("", "SELECT "+expression+";", ""),
		fillFile("", "DO $$ BEGIN PERFORM "+expression+"; END $$;", ""),
		fillFile("", "DO LANGUAGE plpgsql 'BEGIN PERFORM "+expression+"; END';", ""),
		fillFile("", "DO $$ BEGIN EXECUTE 'SELECT "+expression+"'; END $$;", ""),
		fillFile("CREATE FUNCTION pg_temp.f() RETURNS void LANGUAGE sql AS $a$", "SELECT "+expression+";", "$a$"),
	} {
		requireError(t, source, 0, "more than 250000 operators")
	}
}

func TestLargeFileWithOrdinaryOperatorsIsAccepted(t *testing.T) {
	t.Parallel()
	for _, source := range []string{
		fillFile("INSERT INTO t VALUES ", "(-1,-2),", "(1,2)"),
		fillFile("UPDATE t SET a = CASE ", "WHEN id=1 THEN a+1 ", "END"),
		fillFile("UPDATE t SET a = '", "-+", "'"),
		fillFile("UPDATE t SET a = $$", "<a/>", "$$"),
		fillFile("DO $$ BEGIN UPDATE t SET a = '", "-+", "'; END $$"),
		fillFile("DELETE FROM t;\n", "-- -+-+-+\n/* +-+-+- */\n", ""),
	} {
		_, err := proposal.Parse([]byte(source))
		require.NoError(t, err, "%.100s", source)
	}
}
