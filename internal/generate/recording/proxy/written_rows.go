package proxy

import (
	"context"
	"maps"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/generate/recording/record"
	"github.com/pgland/pgland/internal/generate/recording/writelog"
)

// connectLogReader sets r.logReader, whose work grows with a transaction's rows and so has no timeout.
func (r *Recorder) connectLogReader(helperConfig *pgx.ConnConfig) (err error) {
	config := helperConfig.Copy()
	maps.Copy(config.RuntimeParams, map[string]string{
		"statement_timeout": "0", "transaction_timeout": "0", "default_transaction_read_only": "off", "default_transaction_isolation": "read committed",
	})
	r.logReader, err = pgx.ConnectConfig(r.lifetime, config)
	if err != nil {
		return err
	}
	socket := r.logReader.PgConn().Conn()
	context.AfterFunc(r.lifetime, func() { _ = socket.Close() })
	return nil
}

// summarizeWrites sets Entry.Writes for each committed write in entries. It requires orderMutex,
// so the write log has the rows of no later transaction.
func (r *Recorder) summarizeWrites(entries []*record.Entry) error {
	var writes []*record.Entry
	var startTimes []int64
	for _, entry := range entries {
		if entry.IsCommittedWrite() {
			writes = append(writes, entry)
			startTimes = append(startTimes, entry.StartedAt)
		}
	}
	if len(writes) == 0 {
		return nil
	}
	summaries, err := writelog.Drain(r.lifetime, r.logReader, startTimes)
	for index, summary := range summaries {
		writes[index].Writes = summary
	}
	return err
}
