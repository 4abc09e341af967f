package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgland/pgland/internal/generate/recording/record"
)

// conversionBatchSize is below PostgreSQL's limit on the length of a select list.
const conversionBatchSize = 1000

// Recorder holds what the sessions of one branch share.
type Recorder struct {
	config         *pgconn.Config
	primary        Primary
	maxRecordBytes int64
	// commitSQL is the value of record.Entry.CommitSQL.
	commitSQL string
	// functionSettingNames are the custom settings that the user's stored code names.
	functionSettingNames []string

	// lifetime ends when the branch closes, which closes every session.
	lifetime context.Context
	end      context.CancelCauseFunc

	connectionCount atomic.Int64
	sessionCount    atomic.Int64
	// idleSince is when the last session ended.
	idleSince   atomic.Pointer[time.Time]
	recordBytes atomic.Int64
	// commitCount is the number of writing transactions in the record.
	commitCount atomic.Int64

	// orderMutex is held from before a commit until its entries are stored.
	orderMutex sync.Mutex
	entryCount int
	// lastKeys holds the position of each column's sequence as of the last entry.
	lastKeys map[record.Column]int64
	// logReader is the session that drains the branch's write log.
	logReader *pgx.Conn

	// helperMutex guards the remaining fields. helper is a session with the
	// settings of a landing, in which an error cannot abort a client's transaction.
	helperMutex     sync.Mutex
	helper          *backend
	typeNames       map[uint32]string
	defaultSettings map[string]string
	// reservedPositions precede the first key of each sequence's last reservation. PostgreSQL reports no position until its first draw.
	reservedPositions map[uint32]int64
}

// NewRecorder returns the recorder of the branch to which config connects.
// It lasts until ctx ends or an entry cannot be stored.
func NewRecorder(ctx context.Context, config *pgx.ConnConfig, maxRecordBytes int64, primary Primary) (*Recorder, error) {
	r := &Recorder{
		config: &config.Config, primary: primary, maxRecordBytes: maxRecordBytes,
		lastKeys: map[record.Column]int64{}, typeNames: map[uint32]string{}, defaultSettings: map[string]string{},
		reservedPositions: map[uint32]int64{},
	}
	r.idleSince.Store(new(time.Now()))
	helperConfig := config.Copy()
	maps.Copy(helperConfig.RuntimeParams, map[string]string{
		"application_name": "pgland_recorder", "client_encoding": "UTF8",
		"role": "none", "idle_session_timeout": "0", "statement_timeout": "1min", "lock_timeout": "5s",
	})
	var err error
	if r.helper, err = connectBackend(ctx, &helperConfig.Config); err != nil {
		return nil, err
	}
	r.lifetime, r.end = context.WithCancelCause(ctx)
	context.AfterFunc(r.lifetime, func() { _ = r.helper.Conn.Close() })
	rows, err := r.helper.query(`SELECT pgland.find_role_problem(session_user)`)
	if err == nil && rows[0][0] != nil {
		err = fmt.Errorf("role %q cannot use a branch: %s", config.User, *rows[0][0])
	}
	if err == nil {
		_, err = r.listDrawnKeys()
	}
	if err == nil {
		err = r.loadTransactionScope()
	}
	if err == nil {
		err = r.connectLogReader(helperConfig)
	}
	if err != nil {
		r.end(err)
		return nil, err
	}
	return r, nil
}

// Done is closed when the recorder has ended.
func (r *Recorder) Done() <-chan struct{} { return r.lifetime.Done() }

// Err returns why the recorder has ended, or nil.
func (r *Recorder) Err() error { return context.Cause(r.lifetime) }

// GetIdleTime returns how long the branch has had no client.
func (r *Recorder) GetIdleTime() time.Duration {
	if r.sessionCount.Load() > 0 {
		return 0
	}
	return time.Since(*r.idleSince.Load())
}

func (r *Recorder) countSession() (release func()) {
	r.sessionCount.Add(1)
	return func() {
		r.idleSince.Store(new(time.Now()))
		r.sessionCount.Add(-1)
	}
}

// getCommitCount includes a commit that is in progress.
func (r *Recorder) getCommitCount() int64 {
	r.orderMutex.Lock()
	defer r.orderMutex.Unlock()
	return r.commitCount.Load()
}

// store requires orderMutex. A failure ends the recorder, because the branch
// then has data that the record does not explain.
func (r *Recorder) store(entries []*record.Entry) error {
	if len(entries) == 0 || r.Err() != nil {
		return r.Err()
	}
	var err error
	if slices.ContainsFunc(entries, func(entry *record.Entry) bool { return entry.IsWrite }) {
		entries[0].DrawnKeys, err = r.listDrawnKeys()
	}
	for _, entry := range entries {
		r.entryCount++
		entry.Number = r.entryCount
		r.recordBytes.Add(measureEntry(entry))
	}
	if err == nil {
		err = r.summarizeWrites(entries)
	}
	if err == nil {
		err = r.primary.AppendEntries(r.lifetime, entries)
	}
	if err != nil {
		r.end(fmt.Errorf("a transaction could not be recorded: %w", err))
	}
	return r.Err()
}

// listDrawnKeys returns the values that sequences have produced since its last call.
func (r *Recorder) listDrawnKeys() (drawn []record.KeyRange, err error) {
	r.helperMutex.Lock()
	defer r.helperMutex.Unlock()
	positions, err := r.readPositions()
	for _, position := range positions {
		if previous, isKnown := r.lastKeys[position.Column]; isKnown && previous < position.Last {
			drawn = append(drawn, record.KeyRange{Column: position.Column, First: previous + 1, Last: position.Last})
		}
		r.lastKeys[position.Column] = position.Last
	}
	return drawn, err
}

func measureEntry(entry *record.Entry) int64 {
	encoded, _ := json.Marshal(entry) // It has no field that can fail.
	return int64(len(encoded))
}

// useHelper calls use inside a read-only transaction with the given settings.
func (r *Recorder) useHelper(settings map[string]record.Setting, use func() error) error {
	r.helperMutex.Lock()
	defer r.helperMutex.Unlock()
	_, err := r.helper.query("BEGIN READ ONLY;" + formatSettings(settings))
	if err == nil {
		err = use()
	}
	_, syncError := r.helper.runToReady(&pgproto3.Sync{})
	_, rollbackError := r.helper.query("ROLLBACK")
	if failure := errors.Join(syncError, rollbackError); failure != nil {
		r.end(fmt.Errorf("the recorder's session on the branch failed: %w", failure))
		return r.Err()
	}
	return err
}

func formatSettings(settings map[string]record.Setting) string {
	var statements strings.Builder
	for name, setting := range settings {
		fmt.Fprintf(&statements, "SELECT pg_catalog.set_config(%s, %s, true);", record.QuoteText(name), record.QuoteText(setting.Value))
	}
	return statements.String()
}

// queryCached returns cache[key], which it first fills from the query sql if necessary.
func queryCached[Key comparable](r *Recorder, cache map[Key]string, key Key, sql string) (string, error) {
	r.helperMutex.Lock()
	defer r.helperMutex.Unlock()
	if _, isCached := cache[key]; !isCached {
		rows, err := r.helper.query(sql)
		if err != nil {
			return "", err
		}
		cache[key] = *rows[0][0]
	}
	return cache[key], nil
}

func (r *Recorder) getTypeName(oid uint32) (string, error) {
	return queryCached(r, r.typeNames, oid, fmt.Sprintf("SELECT pg_catalog.format_type(%d, -1)", oid))
}

// selectChangedSettings returns those of values that differ from a landing's.
func (r *Recorder) selectChangedSettings(values map[string]string) (map[string]record.Setting, error) {
	changed := map[string]record.Setting{}
	for name, value := range values {
		defaultValue, err := queryCached(r, r.defaultSettings, name, "SELECT coalesce(pg_catalog.current_setting("+record.QuoteText(name)+", true), '')")
		if err != nil {
			return nil, err
		}
		if value != defaultValue {
			changed[name] = record.Setting{Value: value, Default: defaultValue}
		}
	}
	return changed, nil
}

// binaryValue is a parameter or a field of a result in binary format.
type binaryValue struct {
	typeOID uint32
	value   **string
}

// convertToExactText is convertToText for input, whose text must mean the same value under settings.
func (r *Recorder) convertToExactText(values []binaryValue, settings map[string]record.Setting) error {
	exact := map[string]record.Setting{}
	maps.Copy(exact, settings)
	maps.Copy(exact, map[string]record.Setting{"datestyle": {Value: "ISO"}, "extra_float_digits": {Value: "1"}, "intervalstyle": {Value: "postgres"}})
	return r.convertToText(values, exact)
}

// convertToText replaces each value by its text format. PostgreSQL converts
// them, so every type is supported and the text is what a landing produces.
func (r *Recorder) convertToText(values []binaryValue, settings map[string]record.Setting) error {
	if len(values) == 0 {
		return nil
	}
	return r.useHelper(settings, func() error {
		for batch := range slices.Chunk(values, conversionBatchSize) {
			placeholders, typeOIDs, row := make([]string, len(batch)), make([]uint32, len(batch)), make([]*string, len(batch))
			for index, binary := range batch {
				placeholders[index], typeOIDs[index], row[index] = fmt.Sprintf("$%d", index+1), binary.typeOID, *binary.value
			}
			texts, err := r.helper.queryRow("SELECT "+strings.Join(placeholders, ","), typeOIDs, []int16{pgproto3.BinaryFormat}, encodeRow(row))
			if err != nil {
				return err
			}
			for index, binary := range batch {
				*binary.value = texts[index]
			}
		}
		return nil
	})
}
