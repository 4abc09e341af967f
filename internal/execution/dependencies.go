package execution

// Dependencies is what an execution takes over from the analysis of a rehearsal.
type Dependencies struct {
	// SoleWriters is the result of footprint.Analysis.ListSoleWriters.
	SoleWriters map[uint32]int `json:"sole_writers,omitempty"`
}
