package encryption

import (
	"encoding/json"

	"github.com/pgland/pgland/model"
)

// removedMessage replaces a refusal's message, which can quote row values.
const removedMessage = "the details were removed with the proposal's row values"

// RedactResult returns a copy of result without row values. Like the other Redact
// functions it lists the public fields, so a new field is private until it is listed.
func RedactResult(result *model.Result) *model.Result {
	if result == nil {
		return nil
	}
	redacted := &model.Result{
		Tables: []model.TableResult{}, Checks: []model.CheckResult{}, Effects: []model.EffectResult{},
		DurationMilliseconds: result.DurationMilliseconds, HasAllRows: result.HasAllRows, HasWideRow: result.HasWideRow,
		SummedUpdateCount: result.SummedUpdateCount, MayNotify: result.MayNotify,
	}
	for _, table := range result.Tables {
		redacted.Tables = append(redacted.Tables, model.TableResult{Table: table.Table, Inserted: table.Inserted, Updated: table.Updated, Deleted: table.Deleted})
	}
	for _, check := range result.Checks {
		redacted.Checks = append(redacted.Checks, model.CheckResult{Name: check.Name, Passed: check.Passed})
	}
	for _, effects := range result.Effects {
		redacted.Effects = append(redacted.Effects, model.EffectResult{
			Destination: effects.Destination, Count: effects.Count, ReusedCount: effects.ReusedCount, ConflictCount: effects.ConflictCount,
		})
	}
	for _, change := range result.Objects {
		change.NextValue = nil
		redacted.Objects = append(redacted.Objects, change)
	}
	return redacted
}

// RedactRehearsal returns a copy of report without row values.
func RedactRehearsal(report model.Rehearsal) model.Rehearsal {
	redacted := model.Rehearsal{BranchPoint: report.BranchPoint, BranchHost: report.BranchHost, ReadTables: report.ReadTables, Result: *RedactResult(&report.Result)}
	redacted.AppliedProposalIDs = report.AppliedProposalIDs
	for _, part := range report.MigrationParts {
		redacted.MigrationParts = append(redacted.MigrationParts, model.MigrationPart{Line: part.Line, Description: part.Description, IsChange: part.IsChange, IsRefused: part.IsRefused})
	}
	if report.Plan != nil {
		redacted.Plan = &model.Plan{Strategy: report.Plan.Strategy, Chance: report.Plan.Chance, ExpectedMilliseconds: report.Plan.ExpectedMilliseconds}
	}
	return redacted
}

// RedactAttempt returns a copy of attempt without row values.
func RedactAttempt(attempt model.Attempt) model.Attempt {
	return model.Attempt{Stage: attempt.Stage, StartedAt: attempt.StartedAt, DurationMilliseconds: attempt.DurationMilliseconds, Outcome: attempt.Outcome}
}

// encryptDocument returns the fields of public, which has at least one, and the encrypted record.
func (c *Cipher) encryptDocument(public, record any) (json.RawMessage, error) {
	plaintext, err := json.Marshal(record)
	if err != nil {
		return nil, err
	}
	object, err := json.Marshal(public)
	if err != nil {
		return nil, err
	}
	object[len(object)-1] = ','
	return c.appendEncryptedField(object, plaintext), nil
}

// EncryptRehearsal returns the document for report.
func (c *Cipher) EncryptRehearsal(report model.Rehearsal) (json.RawMessage, error) {
	return c.encryptDocument(RedactRehearsal(report), report)
}

// EncryptResult returns the document for result.
func (c *Cipher) EncryptResult(result model.Result) (json.RawMessage, error) {
	return c.encryptDocument(RedactResult(&result), result)
}

// DecryptResult reverses EncryptResult. It takes the counts of reused effects from
// the public fields, because the database completes them there.
func (c *Cipher) DecryptResult(document json.RawMessage) (*model.Result, error) {
	result, err := DecryptDocument[model.Result](c, document)
	if err != nil || result == nil {
		return nil, err
	}
	var public model.Result
	if err := json.Unmarshal(document, &public); err != nil {
		return nil, err
	}
	for index := range min(len(result.Effects), len(public.Effects)) {
		result.Effects[index].ReusedCount = public.Effects[index].ReusedCount
	}
	return result, nil
}

// EncryptRefusal returns the document for refusal.
func (c *Cipher) EncryptRefusal(refusal model.Refusal) (json.RawMessage, error) {
	public := model.Refusal{Reason: refusal.Reason, Message: removedMessage, Line: refusal.Line, SQLState: refusal.SQLState}
	return c.encryptDocument(public, refusal)
}

// EncryptAttempt returns the document for attempt.
func (c *Cipher) EncryptAttempt(attempt model.Attempt) (json.RawMessage, error) {
	return c.encryptDocument(RedactAttempt(attempt), attempt)
}

// EncryptAttempts returns a JSON array of the documents for attempts.
func (c *Cipher) EncryptAttempts(attempts []model.Attempt) (json.RawMessage, error) {
	documents := []json.RawMessage{}
	for _, attempt := range attempts {
		document, err := c.EncryptAttempt(attempt)
		if err != nil {
			return nil, err
		}
		documents = append(documents, document)
	}
	return json.Marshal(documents)
}
