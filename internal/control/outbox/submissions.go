package outbox

// Why a resend cannot race with the attempt that it replaces:
//
//  1. The record of a submission names the process that will send the final dot, and
//     a resend is refused while that name is set and no result is recorded.
//  2. The name is cleared only on proof that the attempt has ended: the process itself
//     no longer runs it, or the kernel has released the process's lock on its file.
//
// No timeout and no database session is such a proof, because a process or a whole
// machine can pause for any time between its last check and its write.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/base/clock"
)

const (
	senderDirectoryName = "senders"
	releaseInterval     = time.Second
	// senderFileRetention is how long the file of an exited process is kept. Its last statement can commit after its exit.
	senderFileRetention = 10 * time.Minute
)

// hasOpenSubmissionCondition holds for an effect whose final dot may still be sent.
const hasOpenSubmissionCondition = `(state IN ('submitting', 'in_doubt') AND claim_token IS NOT NULL AND sender_id IS NOT NULL)`

// senderProcess identifies this process in the submissions that it records.
type senderProcess struct {
	id string
	// directory has a file for each process that has used this state_directory. It is empty without one.
	directory string
	// lock stays open until the process exits.
	lock *os.File
	// openTokens has the claim token of each submission whose result is not recorded yet.
	openTokens sync.Map
	// exitTimes belongs to releaseEndedSubmissions. It has the time at which each exit was first seen.
	exitTimes map[string]time.Time
}

func newSenderProcess(stateDirectory string) (*senderProcess, error) {
	hostname, _ := os.Hostname()
	process := &senderProcess{id: fmt.Sprintf("%s-%d-%s", hostname, os.Getpid(), rand.Text()), exitTimes: map[string]time.Time{}}
	if stateDirectory == "" {
		return process, nil
	}
	process.directory = filepath.Join(stateDirectory, senderDirectoryName)
	err := os.MkdirAll(process.directory, 0o700)
	if err == nil {
		process.lock, err = os.CreateTemp(stateDirectory, "sender-*")
	}
	if err == nil {
		err = syscall.Flock(int(process.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	if err == nil { // Other processes must never see the file unlocked.
		err = os.Rename(process.lock.Name(), filepath.Join(process.directory, process.id))
	}
	if err != nil {
		return nil, fmt.Errorf("create a lock file in state_directory: %w", err)
	}
	return process, nil
}

// updateExitTimes adds the processes whose files are unlocked.
func (p *senderProcess) updateExitTimes() {
	entries, _ := os.ReadDir(p.directory) // Without the directory there is no proof of an exit.
	for _, entry := range entries {
		if _, isKnown := p.exitTimes[entry.Name()]; isKnown || entry.Name() == p.id {
			continue
		}
		file, err := os.Open(filepath.Join(p.directory, entry.Name()))
		if err != nil {
			continue
		}
		if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
			p.exitTimes[entry.Name()] = time.Now()
		}
		_ = file.Close()
	}
}

// removeExpiredFiles deletes the files of the processes that exited senderFileRetention before releasedAt.
func (p *senderProcess) removeExpiredFiles(releasedAt time.Time) {
	for id, exitTime := range p.exitTimes {
		if releasedAt.Sub(exitTime) > senderFileRetention {
			_ = os.Remove(filepath.Join(p.directory, id)) // After a failure, updateExitTimes finds it again.
			delete(p.exitTimes, id)
		}
	}
}

// releasePeriodically runs until ctx ends. The dispatchers log a failing database.
func (o *Outbox) releasePeriodically(ctx context.Context) {
	for {
		_ = o.releaseEndedSubmissions(ctx)
		if clock.Sleep(ctx, releaseInterval) != nil {
			return
		}
	}
}

// releaseEndedSubmissions allows a resend of each submission whose end this process can prove.
func (o *Outbox) releaseEndedSubmissions(ctx context.Context) error {
	startedAt := time.Now()
	o.process.updateExitTimes()
	var senderID string
	var token pgtype.UUID
	var endedTokens []pgtype.UUID
	rows, _ := o.pool.Query(ctx, `SELECT sender_id, claim_token FROM pgland.effects WHERE `+hasOpenSubmissionCondition)
	_, err := pgx.ForEachRow(rows, []any{&senderID, &token}, func() error {
		_, hasExited := o.process.exitTimes[senderID]
		_, isOpen := o.process.openTokens.Load(token)
		if hasExited || senderID == o.process.id && !isOpen {
			endedTokens = append(endedTokens, token)
		}
		return nil
	})
	if len(endedTokens) > 0 {
		_, updateError := executeConfirmed(ctx, o.pool, `UPDATE pgland.effects SET sender_id = NULL WHERE claim_token = ANY ($1) AND `+hasOpenSubmissionCondition, endedTokens)
		err = errors.Join(err, updateError)
	}
	if err == nil {
		o.process.removeExpiredFiles(startedAt)
	}
	return err
}
