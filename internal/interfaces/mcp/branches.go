package mcp

import (
	"context"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/pgland/pgland/model"
)

const maxListedBranches = 50

type openInput struct {
	Name string `json:"name,omitempty" jsonschema:"A name for the branch. If you have an open branch with this name, it is returned. The default is a new name."`
}

type branchInput struct {
	Branch string `json:"branch" jsonschema:"The name from open_branch."`
}

type draftInput struct {
	Title      string   `json:"title,omitempty" jsonschema:"The proposal's title. Everyone can read it."`
	Omit       []int    `json:"omit,omitempty" jsonschema:"Numbers of recorded statements to leave out. Omit a read only if no written value depends on it."`
	Literal    []int    `json:"literal,omitempty" jsonschema:"Numbers of recorded statements that are correct as written. Use it only where a problem names --literal and that is true."`
	Unasserted []string `json:"unasserted,omitempty" jsonschema:"Each is TABLE.COLUMN, or a statement's number as a string, on whose returned values no write depends. Use it only where a problem or a stale_read refusal names --unasserted and that is true. The reviewer sees it."`
	Unordered  []string `json:"unordered,omitempty" jsonschema:"Each is the TABLE.COLUMN of a key by which no consumer polls for new rows. Use it only where a problem or a stale_read refusal names --unordered and that is true. The reviewer sees it."`
}

type proposeInput struct {
	branchInput
	draftInput
}

type proposeOutput struct {
	Source      string `json:"source"`
	IsTruncated bool   `json:"truncated,omitempty"`
	NextStep    string `json:"next_step"`
}

func (s *Server) addBranchTools(protocol *sdk.Server) {
	addTool(protocol, "open_branch", impactAdditive,
		"Open a branch: a private, writable copy of the database as of now. Nothing done on it reaches the live database.",
		func(ctx context.Context, input openInput) (*model.RecordedBranch, error) {
			branch, err := s.api.CreateBranch(ctx, input.Name, nil)
			if err == nil {
				branch.URL = "" // The password stays out of the model's context.
			}
			return branch, err
		})
	addTool(protocol, "list_branches", impactNone, "List your newest branches.",
		func(ctx context.Context, _ struct{}) (*model.RecordedBranchList, error) {
			list, err := s.api.ListBranches(ctx)
			if err == nil {
				list.Branches = list.Branches[:min(len(list.Branches), maxListedBranches)]
			}
			return list, err
		})
	addTool(protocol, "query_branch", impactAdditive,
		"Run SQL on a branch, as your database role. Calls share one session, so a transaction can span several. "+
			"Committed writes and all reads of tables are recorded for propose_branch, so explore on one branch and make the change on another.",
		s.sessions.runQuery)
	addTool(protocol, "propose_branch", impactNone,
		"Return a proposal file with the committed writes of a branch. Each result that you read becomes an assertion, "+
			"and the proposal is refused with stale_read if the live data gives another. This submits nothing.",
		func(ctx context.Context, input proposeInput) (*proposeOutput, error) {
			source, err := s.getDraft(ctx, input.Branch, input.draftInput)
			output := &proposeOutput{
				Source:   source,
				NextStep: "Call submit_proposal with this branch and, in source, only your checks and effects. To edit the change, pass the whole file and no branch.",
			}
			for length := maxOutputBytes; measureJSON(output) > maxOutputBytes; length /= 2 {
				output.Source, output.IsTruncated = truncateText(source, length), true
			}
			return output, err
		})
	addTool(protocol, "drop_branch", impactDestructive, "Delete a branch and its record. Submitted proposals are unaffected.",
		func(ctx context.Context, input branchInput) (*model.DroppedBranch, error) {
			dropped, err := s.api.DropBranch(ctx, input.Branch)
			s.sessions.closeSession(input.Branch)
			return dropped, err
		})
}

func (s *Server) getDraft(ctx context.Context, branch string, input draftInput) (string, error) {
	if s.sessions.hasOpenTransaction(branch) {
		return "", newToolError(model.ErrorInvalidState, "your session on the branch has an open transaction", "Run COMMIT or ROLLBACK with query_branch.")
	}
	draft, err := s.api.GetDraft(ctx, branch, model.DraftOptions(input))
	if err != nil {
		return "", err
	}
	if len(draft.Problems) > 0 {
		failure := newToolError(model.ErrorInvalidFile, "the record cannot be replayed faithfully",
			"Pass the option that a problem names (unasserted, unordered, literal or omit) if its condition is true, or repeat the work on a new branch.")
		failure.Problems = draft.Problems
		return "", failure
	}
	return draft.Source, nil
}
