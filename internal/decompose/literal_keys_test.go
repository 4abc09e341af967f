package decompose_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyCertainConstantsExcludeAKey(t *testing.T) {
	t.Parallel()
	schema, _ := loadSchema(t)
	for condition, expected := range map[string]bool{
		`id = 8`: false, `a.id IN (6, '8', 5000000000) AND balance > 0`: false,
		`id = 7`: true, `id = '07'`: true, `id = 7.0`: true, `id = 0x7`: true, `id IN (8, 3 + 4)`: true,
		`id NOT IN (8)`: true, `id = 8 OR true`: true, `id < 8`: true, `balance = 8`: true,
	} {
		unit, err := schema.Analyze(`UPDATE accounts a SET status = '' WHERE `+condition, isAccounts)
		require.NoError(t, err)
		assert.Equal(t, expected, unit.CanAffect([]string{"7"}), condition)
	}
	unit, err := schema.Analyze(`MERGE INTO accounts USING (SELECT) s ON id = 8 WHEN NOT MATCHED BY SOURCE THEN DELETE`, isAccounts)
	require.NoError(t, err)
	assert.True(t, unit.CanAffect([]string{"7"}))
	unit, err = schema.Analyze(`UPDATE limits SET amount = 0 WHERE period = 'day'`, isAccounts)
	require.NoError(t, err)
	assert.True(t, unit.CanAffect([]string{"1", "day"}))
	assert.False(t, unit.CanAffect([]string{"1", "week"}))
}
