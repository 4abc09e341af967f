package report

import (
	"fmt"
	"io"
	"strings"

	"github.com/pgland/pgland/model"
)

// maxMarkdownBytes keeps a report below the 65,536 characters of a comment on GitHub.
const maxMarkdownBytes = 60_000

// WriteMarkdown writes a comment for a pull request: a heading with the outcome of proposal, and then text, which
// is output of this package. No content can end an indented code block, so users' text never becomes markup or a mention.
func WriteMarkdown(output io.Writer, proposal *model.Proposal, text string) {
	outcome := string(proposal.State)
	if proposal.NeedsApproval() {
		outcome = "needs approval"
	} else if proposal.Reason != "" {
		outcome += " (`" + string(proposal.Reason) + "`)"
	}
	fmt.Fprintf(output, "### pgland proposal `%s`: %s\n\n", Escape(proposal.ID), Escape(outcome))
	const indent = "    "
	byteCount := 0
	for line := range strings.Lines(text) {
		byteCount += len(indent) + len(line)
		if byteCount > maxMarkdownBytes {
			fmt.Fprintf(output, "\nThe report is truncated. `pgland show %s` prints all of it.\n", Escape(proposal.ID))
			return
		}
		fmt.Fprint(output, indent, line)
	}
}
