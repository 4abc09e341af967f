package nodeagent

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const testWaitLimit = 36 * time.Millisecond

// measurePriority returns how long backend 1 has priority in a minute of polls, and the
// time of the first poll that finds it overdue.
func measurePriority(getTransaction func(pollIndex int) Transaction) (priorityTime, overdueAfter time.Duration) {
	var current policy
	startedAt := time.Now()
	for pollIndex := range int(time.Minute / pollInterval) {
		transaction := getTransaction(pollIndex)
		transaction.PID = 1
		transaction.WatchdogPID = 2
		transaction.WaitLimit = testWaitLimit
		elapsed := time.Duration(pollIndex) * pollInterval
		next := current.decide([]Transaction{transaction}, startedAt.Add(elapsed))
		if next.priorities[1] != priorityNormal {
			priorityTime += pollInterval
		}
		if len(next.overduePIDs) > 0 && overdueAfter == 0 {
			overdueAfter = elapsed
		}
	}
	return priorityTime, overdueAfter
}

func TestPriorityIsBounded(t *testing.T) {
	for name, test := range map[string]struct {
		transaction  Transaction
		expectedTime time.Duration
	}{
		"preparation":           {Transaction{}, 0},
		"locks without a wait":  {Transaction{LockingID: 1}, testWaitLimit},
		"ignored interrupt":     {Transaction{LockingID: 1, IsInterrupted: true}, maxPriorityTime},
		"spinning":              {Transaction{LockingID: 1, IsSpinning: true}, testWaitLimit / 2},
		"interrupted in a spin": {Transaction{LockingID: 1, IsSpinning: true, IsInterrupted: true}, maxPriorityTime},
	} {
		priorityTime, overdueAfter := measurePriority(func(int) Transaction { return test.transaction })
		assert.InDelta(t, test.expectedTime, priorityTime, float64(pollInterval), name)
		assert.Zero(t, overdueAfter, name)
	}
}

func TestRepeatedLockingGetsOnlyItsShare(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var transaction Transaction
		priorityTime, _ := measurePriority(func(int) Transaction {
			if random.Uint64N(seed+1) == 0 {
				transaction.LockingID++
			}
			return transaction
		})
		assert.InDelta(t, preventiveShare, priorityTime.Minutes(), 0.005, seed)
	}
}

func TestOnlyOneLastingWaitIsOverdue(t *testing.T) {
	_, overdueAfter := measurePriority(func(int) Transaction { return Transaction{WaitID: "first"} })
	assert.Equal(t, testWaitLimit+deadlineGrace, overdueAfter)
	_, overdueAfter = measurePriority(func(pollIndex int) Transaction { return Transaction{WaitID: strconv.Itoa(pollIndex / 10)} })
	assert.Zero(t, overdueAfter)
}

func TestBackendOfAnotherMachineIsRejected(t *testing.T) {
	_, err := findBackends(1, "1 (postgres) S 0 1 1 0 -1 0 0 0 0 0 0 0 0 0 20 0 1 0 99999999999 0 0")
	assert.ErrorIs(t, err, errForeignProcess)
}

func TestURLMustNameOneNode(t *testing.T) {
	assert.NoError(t, Config{DatabaseURL: "postgres://pgland@localhost/app"}.Validate())
	assert.ErrorContains(t, Config{DatabaseURL: "postgres://pgland@localhost:1,localhost:2/app"}.Validate(), "several hosts")
	assert.ErrorContains(t, Config{}.Validate(), "required")
}
