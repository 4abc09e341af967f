package mcp

import (
	"context"
	"reflect"
	"slices"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/model"
)

const (
	maxRowPageSize  = 64
	maxRowKeyLength = 1024
)

type rowsInput struct {
	proposalInput
	Table  string `json:"table,omitempty"`
	Key    string `json:"key,omitempty" jsonschema:"A row's key, such as 4, id=4 or a=1,b=x."`
	Cursor string `json:"cursor,omitempty" jsonschema:"The next_cursor of the previous page."`
}

type rowsOutput struct {
	*model.RowPage
	// IsTruncated is true if the only row has excerpts of its long values.
	IsTruncated bool `json:"truncated,omitempty"`
	// OmittedColumnCount is the number of that row's columns that do not fit even so.
	OmittedColumnCount int `json:"omitted_column_count,omitempty"`
}

type undoInput struct {
	waitingProposalInput
	IdempotencyKey string `json:"idempotency_key,omitempty" jsonschema:"As for submit_proposal."`
}

type undoOutput struct {
	*proposalReport
	Notes []string `json:"notes,omitempty"`
}

func (s *Server) addRowTools(protocol *sdk.Server) {
	addTool(protocol, "list_rows", impactNone, "List every row that a proposal's landing, or else its rehearsal, wrote, before and after.", s.listRows)
	addTool(protocol, "undo_proposal", impactAdditive,
		"Submit a new proposal that reverts a landed one, wait for its rehearsal, and return its report. This does not land it. "+
			"The notes say what it does not revert.", s.submitUndo)
}

func (s *Server) listRows(ctx context.Context, input rowsInput) (rowsOutput, error) {
	options := client.RowOptions{RowFilter: client.RowFilter{Table: input.Table, Key: input.Key}, Cursor: input.Cursor, Limit: maxRowPageSize}
	for {
		page, err := s.api.ListRows(ctx, input.ID, options)
		if err != nil || len(page.Rows) == 0 || measureJSON(page) <= maxOutputBytes {
			return rowsOutput{RowPage: page}, err
		}
		if len(page.Rows) == 1 {
			return shortenOnlyRow(page), nil
		}
		options.Limit = len(page.Rows) / 2
	}
}

// shortenOnlyRow makes a page of one row fit in maxOutputBytes. It omits unchanged columns before changed ones.
func shortenOnlyRow(page *model.RowPage) rowsOutput {
	row := &page.Rows[0]
	var changed, unchanged []string
	for _, column := range page.Columns[row.Table] {
		if reflect.DeepEqual(row.Before[column], row.After[column]) {
			unchanged = append(unchanged, column)
		} else {
			changed = append(changed, column)
		}
	}
	row.RowChange = rowlog.TruncateChange(row.RowChange)
	row.Key = truncateText(row.Key, maxRowKeyLength)
	output := rowsOutput{RowPage: page, IsTruncated: true}
	for _, column := range slices.Backward(slices.Concat(changed, unchanged)) {
		if measureJSON(output) <= maxOutputBytes {
			break
		}
		delete(row.Before, column)
		delete(row.After, column)
		page.Columns[row.Table] = slices.DeleteFunc(page.Columns[row.Table], func(name string) bool { return name == column })
		output.OmittedColumnCount++
	}
	return output
}

func (s *Server) submitUndo(ctx context.Context, input undoInput) (undoOutput, error) {
	var notes []string
	var source string
	file, err := s.api.GetUndo(ctx, input.ID)
	if err == nil {
		source = file.Source
		notes = file.Notes
	} else if input.IdempotencyKey != "" {
		// The server returns the landed undo for its own key and file, and rejects any other key.
		source = s.findLandedUndoSource(ctx, input.ID)
	}
	if source == "" {
		return undoOutput{}, err
	}
	submitted, err := s.submitProposal(ctx, submitInput{Source: source, IdempotencyKey: input.IdempotencyKey, waitInput: input.waitInput})
	return undoOutput{proposalReport: submitted, Notes: notes}, err
}

// findLandedUndoSource returns the file that has undone the proposal id, or "" if none can be read.
func (s *Server) findLandedUndoSource(ctx context.Context, id string) string {
	reverted, err := s.api.GetProposal(ctx, id)
	if err != nil || reverted.RevertedByID == "" {
		return ""
	}
	undo, err := s.api.GetProposal(ctx, reverted.RevertedByID)
	if err != nil {
		return ""
	}
	return undo.Source
}
