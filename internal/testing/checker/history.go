package checker

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pgland/pgland/model"
)

const serializationFailure = "40001"

// history is what clients sent and got back.
type history struct {
	mutex     sync.Mutex
	proposals map[string]proposalRecord
	series    map[string]*seriesRecord
	// acknowledgedTags identifies the customers' acknowledged synchronous commits.
	acknowledgedTags []int64
	// interruptions are the calls that paused or ended a database node.
	interruptions []interval
}

type proposalRecord struct {
	source   string
	role     string
	isSeries bool
	// isSchemaStep is true for a part of a migration whose source is DDL.
	isSchemaStep bool
	// part is nil unless pgland generated the proposal for a series.
	part *model.Part
	// rehearsed is nil until a client has seen the rehearsal.
	rehearsed *rehearsedCounts
	// verdict is the first that a client received, at reportedAt.
	verdict    verdict
	reportedAt time.Time
}

// verdict is the part of a verdict that must never change.
type verdict struct {
	state         model.State
	reason        model.Reason
	transactionID uint64
}

func (v verdict) String() string {
	switch v.state {
	case model.StateLanded:
		return fmt.Sprintf("landed in transaction %d", v.transactionID)
	case model.StateRefused:
		return fmt.Sprintf("refused with %s", v.reason)
	default:
		return "without a verdict"
	}
}

func getVerdict(proposal *model.Proposal) verdict {
	result := verdict{state: proposal.State, reason: proposal.Reason}
	if proposal.Verdict != nil && proposal.State == model.StateLanded {
		result.transactionID = proposal.Verdict.TransactionID
	}
	return result
}

func newHistory() history {
	return history{proposals: map[string]proposalRecord{}, series: map[string]*seriesRecord{}}
}

func (h *history) getProposal(id string) (proposalRecord, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	record, isKnown := h.proposals[id]
	return record, isKnown
}

// RecordProposal records a response about the file source. Call it as soon as
// the response arrives. A nil response, from a failed call, is ignored.
func (c *Checker) RecordProposal(source string, response *model.Proposal) {
	if response == nil {
		return
	}
	receivedAt := time.Now()
	c.history.mutex.Lock()
	defer c.history.mutex.Unlock()
	record := c.history.proposals[response.ID]
	record.source, record.role = source, response.Role
	record.isSeries = response.Series != nil
	record.isSchemaStep = response.Strategy == model.StrategySchema
	record.part = response.Part
	if c.config.ChecksDrift && record.rehearsed == nil && response.Rehearsal != nil && response.State != model.StateRefused {
		record.rehearsed = newRehearsedCounts(response)
	}
	if received := getVerdict(response); response.State.IsFinal() && record.reportedAt.IsZero() {
		record.verdict, record.reportedAt = received, receivedAt
	} else if response.State.IsFinal() && received != record.verdict {
		c.violations.addf(PromiseOneVerdict, "proposal %s was reported as %s and later as %s", response.ID, record.verdict, received)
	}
	c.history.proposals[response.ID] = record
}

// RecordCustomerCommit records an acknowledged synchronous commit of a
// transaction that inserted tag into Config.TagColumn.
func (c *Checker) RecordCustomerCommit(tag int64) {
	c.history.mutex.Lock()
	defer c.history.mutex.Unlock()
	c.history.acknowledgedTags = append(c.history.acknowledgedTags, tag)
}

// RecordCustomerError records the SQLSTATE of a customer's failed transaction. A
// landing may cause only a serialization failure, so a deadlock, a cancellation
// or any other error outside Config.ExpectedErrorCodes violates P5.
func (c *Checker) RecordCustomerError(code string) {
	if code != serializationFailure && !slices.Contains(c.config.ExpectedErrorCodes, code) {
		c.violations.addf(PromiseCustomerWait, "a customer's transaction failed with %q at %s", code, formatTime(time.Now()))
	}
}

func formatTime(moment time.Time) string { return moment.UTC().Format("15:04:05.000") }
