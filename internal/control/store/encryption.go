package store

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/model"
)

func computeSourceHash(source string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(source))) }

// encryptedUpdate holds the documents of an [Update]. A nil document is absent.
type encryptedUpdate struct {
	attempts json.RawMessage
	report   json.RawMessage
	evidence json.RawMessage
	refusal  json.RawMessage
	result   json.RawMessage
}

func encryptUpdate(cipher *encryption.Cipher, update Update) (encrypted encryptedUpdate, err error) {
	collectError := func(document json.RawMessage, documentError error) json.RawMessage {
		err = errors.Join(err, documentError)
		return document
	}
	encrypted.attempts = collectError(cipher.EncryptAttempts(update.Attempts))
	if update.Rehearsal != nil {
		encrypted.report = collectError(cipher.EncryptRehearsal(update.Rehearsal.Report))
		encrypted.evidence = cipher.EncryptJSON(update.Rehearsal.Evidence)
	}
	if update.Refusal != nil {
		encrypted.refusal = collectError(cipher.EncryptRefusal(*update.Refusal))
	}
	if update.Result != nil {
		result := *update.Result
		result.HasAllRows = false // They were rolled back.
		encrypted.result = collectError(cipher.EncryptResult(result))
	}
	return encrypted, err
}

// encryptedDetails holds the stored documents of a proposal. A nil document is absent.
type encryptedDetails struct {
	attempts []json.RawMessage
	report   []byte
	refusal  []byte
	result   []byte
}

// decryptInto completes proposal, which has its public fields and its encrypted Source.
func (d encryptedDetails) decryptInto(cipher *encryption.Cipher, proposal *model.Proposal) (err error) {
	if err := cipher.DecryptText(&proposal.Source); err != nil {
		return err
	}
	for _, document := range d.attempts {
		attempt, err := encryption.DecryptDocument[model.Attempt](cipher, document)
		if err != nil {
			return err
		}
		proposal.Attempts = append(proposal.Attempts, *attempt)
	}
	if proposal.Rehearsal != nil {
		proposal.Rehearsal, err = encryption.DecryptDocument[model.Rehearsal](cipher, d.report)
	}
	if err != nil || proposal.Verdict == nil {
		return err
	}
	proposal.Verdict.Refusal, err = encryption.DecryptDocument[model.Refusal](cipher, d.refusal)
	if err != nil {
		return err
	}
	proposal.Verdict.Result, err = cipher.DecryptResult(d.result)
	return err
}
