package model

import "fmt"

// FormatProposalTag returns the value of If-None-Match for a caller that has a proposal with this version and state.
func FormatProposalTag(version int64, state State) string {
	return fmt.Sprintf(`"%d-%s"`, version, state)
}
